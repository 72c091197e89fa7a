#!/usr/bin/env python3
"""Write a workload for a run on separate machines. Prompts before time 0 fill the caches in real time."""

import argparse
import json
from pathlib import Path

from audit.record import CANARY, Messages
from audit.stand_in import run_stand_in
from workload.generator import PEAK_PROMPTS_PER_HOUR, Workload
from workload.records import Record, load_records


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--boxes", type=int, required=True, help="the number of boxes that receive prompts")
    parser.add_argument("--templates", type=int, default=200)
    parser.add_argument("--flash-mb", type=int, default=48)
    parser.add_argument("--duration-s", type=int, default=600)
    parser.add_argument("--prompts-per-hour", type=int, default=PEAK_PROMPTS_PER_HOUR)
    parser.add_argument("--warm-up-s", type=int, default=0)
    parser.add_argument("--warm-up-prompts-per-hour", type=int, default=15_000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    workload = Workload(
        "machines",
        args.seed,
        "flat",
        node_count=args.boxes,
        template_count=args.templates,
        flash_mb=args.flash_mb,
        duration_s=args.duration_s,
        history_per_node=0,
    )
    for _ in range(args.warm_up_s * args.warm_up_prompts_per_hour // 3600):
        workload.add_typical_prompt(workload.rng.uniform(-args.warm_up_s, 0))
    workload.add_traffic(args.prompts_per_hour)
    args.output_file.write_text("".join(json.dumps(record) + "\n" for record in workload.iter_records()))


if __name__ == "__main__":
    main()
