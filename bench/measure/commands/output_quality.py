"""Count the right, wrong and failed answers to realistic requests for JSON formats and calls.

One box per core answers greedily.
"""

import argparse
import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

from bench.audit.output_checks import parse_json, run_tool_model
from bench.harness.chat_proxy import Answer, request_answer
from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH
from bench.measure.output_requests import OutputRequest, is_match, list_call_requests, list_format_requests

OUTCOMES = ("right", "wrong", "failed")


def judge_answer(request: OutputRequest, answer: Answer) -> str:
    if answer.error:
        return "failed"
    if "format" in request.body:
        actual = parse_json(answer.text)
        return "failed" if actual is None else "right" if is_match(request.expected, actual) else "wrong"
    if not answer.calls:
        return "right" if request.expected is None and "<tool_call>" not in answer.text else "wrong"
    return "right" if request.expected and is_match([request.expected], answer.calls) else "wrong"


def send_requests(binary_directory: Path, model_path: Path, requests: list[OutputRequest]) -> list[dict[str, Any]]:
    results = []
    with run_tool_model(binary_directory, model_path) as url:
        for request in requests:
            body = request.body | {"temperature": 0, "max_tokens": 160, "stream": False}
            answer = request_answer(f"{url}/api/chat", body)
            results.append(asdict(request) | asdict(answer) | {"outcome": judge_answer(request, answer)})
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    parser.add_argument("--tasks", choices=["held-out", "tuned"], default="held-out")
    parser.add_argument("--output", type=Path, help="a JSON Lines file for all requests and answers")
    args = parser.parse_args()
    requests = list_format_requests() + list_call_requests()
    requests = [request for request in requests if request.is_held_out == (args.tasks == "held-out")]
    job_count = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(job_count) as executor:
        batches = [requests[index::job_count] for index in range(job_count)]
        batch_results = executor.map(lambda batch: send_requests(args.binary_directory, args.model, batch), batches)
        results = [result for results in batch_results for result in results]
    if args.output:
        args.output.write_text("".join(json.dumps(result) + "\n" for result in results))
    counts = Counter((result["group"], result["outcome"]) for result in results)
    print("| Requests | Right | Wrong | Failed |\n| --- | --- | --- | --- |")
    for group in dict.fromkeys(request.group for request in requests):
        print(f"| {group} |", " | ".join(str(counts[group, outcome]) for outcome in OUTCOMES), "|")
