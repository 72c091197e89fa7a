"""JSON Lines files: workloads (see docs/testing.md) and a run's prompts.jsonl."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def load_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text(encoding="utf-8").splitlines()]


def format_records(records: Iterable[Record]) -> str:
    return "".join(json.dumps(record, separators=(",", ":")) + "\n" for record in records)


def load_run(directory: Path) -> tuple[list[Record], dict[int, Record]]:
    """Return a run's workload, and the result of each prompt by its index in the workload."""
    results = {row["line"] - 1: row for row in load_records(directory / "prompts.jsonl")}
    return load_records(directory / "workload.jsonl"), results
