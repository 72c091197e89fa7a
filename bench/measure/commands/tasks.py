"""Count each model's right answers about house rules and its right tool calls, through the API at temperature 0."""

import argparse
import json
import re
import subprocess
import tempfile
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY, TIMEOUT_S, read_peak_rss_mb, run_process
from bench.measure.tasks import HOUSE_TEXT, QUESTIONS, TOOLS, list_commands

# Too few to recite the rules, which would match any pattern.
ANSWER_TOKENS = 40
CALL_TOKENS = 64


def fetch_message(url: str, system_text: str, user_text: str, **options: Any) -> dict[str, Any]:
    """Return an empty message if the box rejects the model's output."""
    messages = [{"role": "system", "content": system_text}, {"role": "user", "content": user_text}]
    body = json.dumps({"messages": messages, "temperature": 0, **options}).encode()
    request = urllib.request.Request(f"{url}/v1/chat/completions", body, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return dict(json.load(response)["choices"][0]["message"])
    except urllib.error.HTTPError as error:
        if error.code != 400:
            raise
        return {"error": json.load(error)["error"]["message"]}


def run_tasks(url: str) -> list[dict[str, Any]]:
    results = []
    for question, pattern in QUESTIONS.items():
        message = fetch_message(url, HOUSE_TEXT, question, max_tokens=ANSWER_TOKENS)
        is_right = bool(re.search(pattern, message.get("content") or "", re.IGNORECASE))
        results.append({"kind": "question", "text": question, "is_right": is_right, "message": message})
    for command, name, arguments in list_commands():
        message = fetch_message(url, "You control a home.", command, tools=TOOLS, max_tokens=CALL_TOKENS)
        functions = [call["function"] for call in message.get("tool_calls") or []]
        calls = [(function["name"], json.loads(function["arguments"].lower())) for function in functions]
        results.append(
            {"kind": "command", "text": command, "is_right": calls == [(name, arguments)], "message": message}
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_paths", type=Path, nargs="+")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--thread-count", type=int, default=4)
    parser.add_argument("--output-directory", type=Path, help="save every answer here")
    arguments = parser.parse_args()
    print("| Model | File (MB) | Peak RSS (MB) | Questions | Commands |\n| --- | --- | --- | --- | --- |")
    for path in arguments.model_paths:
        with tempfile.TemporaryDirectory() as directory:
            config_path = Path(directory) / "kvmesh.toml"
            config_path.write_text(
                f"data_directory = {json.dumps(f'{directory}/data')}\n"
                'http = { listen_address = "127.0.0.1:0" }\n'
                f"[model]\npath = {json.dumps(str(path.resolve()))}\n"
                f"thread_count = {arguments.thread_count}\ncontext_tokens = 4096\n"
            )
            command = [str(arguments.binary_directory / "kvmesh"), "serve", "--json", "--config", str(config_path)]
            with run_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
                assert process.stdout
                results = run_tasks(json.loads(process.stdout.readline())["url"])
                peak_rss_mb = read_peak_rss_mb(process.pid)
        if arguments.output_directory:
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            (arguments.output_directory / f"{path.stem}.json").write_text(json.dumps(results, indent=1))
        scores = [
            [result["is_right"] for result in results if result["kind"] == kind] for kind in ("question", "command")
        ]
        counts = " | ".join(f"{sum(score)} of {len(score)}" for score in scores)
        print(f"| {path.stem} | {path.stat().st_size / 1e6:.0f} | {peak_rss_mb:.0f} | {counts} |", flush=True)
