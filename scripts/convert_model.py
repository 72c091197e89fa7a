"""Convert SmolLM2 or granite-4.0-350m to a GGUF file without torch. Run by get-model.sh."""

import argparse
import json
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import gguf
import numpy as np
from huggingface_hub import constants, snapshot_download
from numpy.typing import NDArray

REPOSITORY_ID = "HuggingFaceTB/SmolLM2-135M-Instruct"
# A longer HF_HUB_ETAG_TIMEOUT in the environment overflows the HTTP client's call of epoll.
MAX_TIMEOUT_S = 86_400
WEIGHT_TYPES = ["Q8_0", "Q5_0", "Q4_0"]
# llama.cpp's architecture and pre-tokenizer for each model_type. granite-4.0-350m has only dense attention layers.
MODEL_TYPES = {"llama": ("llama", "smollm"), "granitemoehybrid": ("granite", "dbrx")}


def read_json(path: Path) -> Any:
    return json.loads(path.read_bytes())


def read_tensors(path: Path) -> Iterator[tuple[str, NDArray[np.float32]]]:
    """Yield the BF16 tensors of a safetensors file as f32, ordered by name."""
    content = path.read_bytes()
    (header_length,) = struct.unpack_from("<Q", content)
    header = json.loads(content[8 : 8 + header_length])
    header.pop("__metadata__", None)
    for name, entry in sorted(header.items()):
        if entry["dtype"] != "BF16":
            raise ValueError(f"tensor {name}: expected dtype BF16, actual {entry['dtype']}")
        start, end = entry["data_offsets"]
        bits = np.frombuffer(content, "<u2", (end - start) // 2, 8 + header_length + start)
        yield name, (bits.astype(np.uint32) << 16).view(np.float32).reshape(entry["shape"])


def interleave_rope_rows(weights: NDArray[np.float32], head_count: int) -> NDArray[np.float32]:
    """Reorder rows: llama.cpp rotates adjacent pairs, transformers the two halves of a head."""
    halves = weights.reshape(head_count, 2, -1, weights.shape[1])
    return halves.swapaxes(1, 2).reshape(weights.shape)


def add_hyperparameters(writer: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_rope_dimension_count(config["hidden_size"] // config["num_attention_heads"])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])


def add_granite_hyperparameters(writer: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    add_hyperparameters(writer, config | {"intermediate_size": config["shared_intermediate_size"]})
    writer.add_vocab_size(config["vocab_size"])
    writer.add_attention_scale(config["attention_multiplier"])
    writer.add_embedding_scale(config["embedding_multiplier"])
    writer.add_residual_scale(config["residual_multiplier"])
    writer.add_logit_scale(config["logits_scaling"])


def add_tokenizer(writer: gguf.GGUFWriter, source_directory: Path, pre_tokenizer: str) -> None:
    tokenizer = read_json(source_directory / "tokenizer.json")
    added_tokens = tokenizer["added_tokens"]
    vocabulary = tokenizer["model"]["vocab"] | {token["content"]: token["id"] for token in added_tokens}
    tokens = sorted(vocabulary, key=vocabulary.get)
    added_types = {
        token["content"]: gguf.TokenType.CONTROL if token["special"] else gguf.TokenType.USER_DEFINED
        for token in added_tokens
    }
    merges = tokenizer["model"]["merges"]
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(pre_tokenizer)
    writer.add_token_list(tokens)
    writer.add_token_types([added_types.get(token, gguf.TokenType.NORMAL) for token in tokens])
    writer.add_token_merges([merge if isinstance(merge, str) else " ".join(merge) for merge in merges])
    writer.add_add_bos_token(False)
    writer.add_chat_template(
        read_json(source_directory / "tokenizer_config.json").get("chat_template")
        or (source_directory / "chat_template.jinja").read_text()
    )


def read_llama_tensors(path: Path, config: dict[str, Any]) -> Iterator[tuple[str, NDArray[np.float32]]]:
    """Yield the tensors of the configured layers, with Llama's names and llama.cpp's order of rows."""
    for name, weights in read_tensors(path):
        if name.startswith("model.layers.") and int(name.split(".")[2]) >= config["num_hidden_layers"]:
            continue
        if name.endswith("q_proj.weight"):
            yield name, interleave_rope_rows(weights, config["num_attention_heads"])
        elif name.endswith("k_proj.weight"):
            yield name, interleave_rope_rows(weights, config["num_key_value_heads"])
        elif "shared_mlp.input_linear" in name:
            for part, half in zip(["gate", "up"], np.split(weights, 2), strict=True):
                yield name.replace("shared_mlp.input_linear", f"mlp.{part}_proj"), half
        else:
            yield name.replace("shared_mlp.output_linear", "mlp.down_proj"), weights


def convert_model(repository_id: str, output_path: Path, layer_count: int | None, weight_type: str) -> None:
    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, MAX_TIMEOUT_S)
    file_patterns = ["*.json", "*.jinja", "model.safetensors"]
    source_directory = Path(snapshot_download(repository_id, allow_patterns=file_patterns))
    config = read_json(source_directory / "config.json")
    config["num_hidden_layers"] = layer_count or config["num_hidden_layers"]
    architecture, pre_tokenizer = MODEL_TYPES[config["model_type"]]
    writer = gguf.GGUFWriter(output_path, architecture)
    writer.add_name(repository_id.split("/")[1])
    writer.add_file_type(gguf.LlamaFileType[f"MOSTLY_{weight_type}"])
    if architecture == "granite":
        add_granite_hyperparameters(writer, config)
    else:
        add_hyperparameters(writer, config)
    add_tokenizer(writer, source_directory, pre_tokenizer)
    name_map = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, weights in read_llama_tensors(source_directory / "model.safetensors", config):
        gguf_name = name_map.get_name(name, try_suffixes=(".weight",))
        if gguf_name is None:
            raise ValueError(f"tensor {name} has no GGUF name")
        if weights.ndim == 2:
            tensor_type = gguf.GGMLQuantizationType[weight_type]
            writer.add_tensor(gguf_name, gguf.quants.quantize(weights, tensor_type), raw_dtype=tensor_type)
        else:
            writer.add_tensor(gguf_name, weights)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--layer-count", type=int, help="keep only the first layers, for tests on emulated CPUs")
    parser.add_argument(
        "--repository", default=REPOSITORY_ID, help="another size of SmolLM2, or ibm-granite/granite-4.0-350m"
    )
    parser.add_argument("--weight-type", choices=WEIGHT_TYPES, default=WEIGHT_TYPES[0])
    arguments = parser.parse_args()
    convert_model(arguments.repository, arguments.output_path, arguments.layer_count, arguments.weight_type)
