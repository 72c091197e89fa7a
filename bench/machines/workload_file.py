"""Reads a workload, and builds its requests."""

from pathlib import Path

from bench.audit.record import CANARY, Messages
from bench.audit.stand_in import run_stand_in
from bench.workloads.records import Record, load_records


class WorkloadFile:
    """Derives the text of each request from the file alone, so that records need to hold only its index."""

    def __init__(self, path: Path) -> None:
        self.records = load_records(path)
        self.scenario = self.records[0]
        self.texts = {
            record["id"]: " ".join(f"{record['id']}.{index}" for index in range(record["tokens"]))
            for record in self.list_records("text").values()
        }
        self.prompts = self.list_records("prompt")
        self.publications = list(self.list_records("publish").values())

    def list_records(self, record_type: str) -> dict[int, Record]:
        return {index: record for index, record in enumerate(self.records) if record["type"] == record_type}

    def join_texts(self, record: Record) -> str:
        return "\n".join(self.texts[text_id] for text_id in record["instructions"])

    def is_marked(self, prompt: Record) -> bool:
        return prompt["instructions"] not in [[], *(record["instructions"] for record in self.publications)]

    def build_messages(self, prompt_index: int) -> Messages:
        prompt = self.prompts[prompt_index]
        messages = [{"role": "system", "content": self.join_texts(prompt)}] if prompt["instructions"] else []
        for index, turn in self.prompts.items():
            is_earlier_turn = "conversation" in prompt and turn.get("conversation") == prompt["conversation"]
            if index == prompt_index or is_earlier_turn:
                words = (f"{CANARY}{index}.{position}" for position in range(turn["user_tokens"]))
                messages.append({"role": "user", "content": " ".join(words)})
                if index == prompt_index:
                    break
                messages.append({"role": "assistant", "content": run_stand_in(messages, turn["max_tokens"])[0]})
        return messages
