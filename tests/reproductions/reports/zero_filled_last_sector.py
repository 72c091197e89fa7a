"""A model file whose last, partial sector is zero-filled must be refused. With --control, the copy is intact."""

import shutil

from model_harness import GRANITE_PATH, Box, StartError, run_check

SECTOR_BYTES = 512
QUESTIONS = ["What is the capital of France? Then name three fruits.", "How do I boil an egg?", "Describe a cat."]


def list_answers(path):
    with Box(path) as box:
        responses = [box.send_chat(text, options={"num_predict": 40, "temperature": 0})[1] for text in QUESTIONS]
    return [response["message"]["content"] for response in responses]


def check_last_sector(directory, is_control):
    path, file_bytes = shutil.copy(GRANITE_PATH, directory / "model.gguf"), GRANITE_PATH.stat().st_size
    zero_bytes = 0 if is_control else file_bytes % SECTOR_BYTES
    with path.open("r+b") as file:
        file.seek(file_bytes - zero_bytes)
        file.write(bytes(zero_bytes))
    try:
        answers = list_answers(path)
    except StartError as error:
        if is_control or "zero-filled" not in error.log_text:
            raise
        return None
    changed_count = sum(left != right for left, right in zip(answers, list_answers(GRANITE_PATH)))
    return f"{zero_bytes} zero bytes changed {changed_count} of {len(QUESTIONS)} answers" if changed_count else None


run_check(check_last_sector)
