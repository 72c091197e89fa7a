"""Write MODEL.calibration, with which boxes code the state of MODEL. Run by calibrate-codec.sh."""

import argparse
import random
from pathlib import Path

import torch
from blake3 import blake3
from safetensors.torch import save
from state_codec.fitting import fit_codec
from state_codec.statistics import collect_statistics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, metavar="MODEL", help="a GGUF file with the architecture llama")
    parser.add_argument(
        "--divergence",
        type=float,
        default=0.0016,
        help="the estimated KL that rounding may add; half of it costs about 20 %% more bytes (default: %(default)s)",
    )
    # Off by default, because state is larger at lower quality. It suits a model whose matrices would
    # not fit into a box's memory. See journal/state-codec.md.
    parser.add_argument("--per-channel", action="store_true", help="round each channel alone, without matrices")
    arguments = parser.parse_args()
    if not arguments.model.is_file():
        parser.error(f"{arguments.model} is not a file")
    if not 1e-4 <= arguments.divergence <= 1:
        parser.error(f"--divergence is {arguments.divergence}, but must be from 0.0001 to 1")
    torch.set_flush_denormal(True)
    torch.manual_seed(0)
    random.seed(0)
    model_digest = blake3().update_mmap(arguments.model).digest()
    statistics = collect_statistics(arguments.model)
    output_path = Path(f"{arguments.model}.calibration")
    output_path.write_bytes(save(fit_codec(statistics, model_digest, arguments.divergence, not arguments.per_channel)))
    print(output_path)


if __name__ == "__main__":
    main()
