"""A model file with a zero-filled page in its norms, at its end or in its token types must be refused.

With --control, the copies are intact.
"""

import shutil

from model_harness import GRANITE_PATH, Box, GgufFile, StartError, run_check

PAGE_BYTES = 4096


def ask_model(path):
    with Box(path) as box:
        _, response = box.send_chat(
            "What is the capital of France? Then name three fruits.", options={"num_predict": 25, "temperature": 0}
        )
    return response["message"]["content"]


def check_pages(directory, is_control):
    model, path, violations = GgufFile(GRANITE_PATH), directory / "model.gguf", []
    with GRANITE_PATH.open("rb") as file:
        types_offset = file.read(model.data_offset).index(b"tokenizer.ggml.token_type")
    norm_offset = model.data_offset + next(
        tensor[3] for tensor in model.tensors if tensor[0] == "blk.0.attn_norm.weight"
    )
    file_bytes, expected_answer = GRANITE_PATH.stat().st_size, ask_model(GRANITE_PATH)
    for label, offset in [
        ("token types", types_offset + PAGE_BYTES),
        ("norms", norm_offset + PAGE_BYTES),
        ("last page", file_bytes - 1),
    ]:
        shutil.copyfile(GRANITE_PATH, path)
        with path.open("r+b") as file:
            start = file.seek(offset - offset % PAGE_BYTES)
            file.write(bytes(0 if is_control else min(PAGE_BYTES, file_bytes - start)))
        try:
            if (answer := ask_model(path)) != expected_answer:
                violations.append(f"{label}: {answer!r}")
        except StartError as error:
            if is_control or "zero-filled" not in error.log_text:
                raise
    return "; ".join(violations)


run_check(check_pages)
