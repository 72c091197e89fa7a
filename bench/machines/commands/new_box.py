"""The measurement of `bench measure new-box` on separate machines with synchronized clocks.

Run `prepare` once, and copy its directory to each machine. Then start `run` once per box, with equal
--start-unix-s. The last box is the new one: cap its machine's link, for example with tc.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from bench.harness.lab_mesh import MODEL_PATH, run_process, send_chat
from bench.harness.real_model import create_request

TEMPLATE_TOKENS = 1200
BOX_COUNT = 4
FIRST_PORT = 12400
# The schedule of one measurement. The new box starts late, so that it is no verifier.
CLOSE_INVITATION_AT_S, HOLDER_PROMPT_AT_S, NEW_BOX_START_AT_S, NEW_BOX_PROMPT_AT_S, END_AT_S = 20, 25, 70, 85, 110

# Without replication, which would copy the template to the new box while it is idle. Each build ignores the
# fields that it does not have.
POLICY_SETTINGS = [
    'lab.policy.fetch_mode = "Overlapped"',
    *(f"lab.policy.{name} = false" for name in ("precomputes_published", "replicates", "audits")),
    *(
        f"lab.policy.{name} = true"
        for name in ("uses_peers", "uses_partial_blocks", "uses_rendezvous", "evicts_by_value")
    ),
]


def run_kvmesh(binary: Path, *arguments: str | Path) -> None:
    subprocess.run([binary, *arguments], check=True, stdout=subprocess.DEVNULL)


def prepare_measurements(arguments: argparse.Namespace) -> None:
    # The other machines do not need the tokenizer's packages.
    from bench.harness.real_words import WordSource

    source = WordSource(MODEL_PATH)
    for index, build in enumerate(arguments.builds * arguments.rounds):
        binary_name, _, profile_path = build.partition(",")
        directory = arguments.directory / f"measurement-{index:03}"
        directory.mkdir()
        binary, key_option = arguments.directory / binary_name, f"--operator-key={directory / 'operator.key'}"
        run_kvmesh(binary, "init", key_option)
        join_option = f"--join-address={arguments.first_host}:{FIRST_PORT}"
        for name in ("invitation", "later-invitation"):
            run_kvmesh(binary, "invite", directory / name, join_option, key_option)
        if profile_path:
            profile = json.loads(Path(profile_path).read_text())
            settings = [f"lab.engine_profile.{name} = {json.dumps(value)}" for name, value in profile.items()]
        else:
            settings = ["lab.throttle_tokens_per_s = 43.0"]
        text = " ".join(source.select_words(f"template-{index // len(arguments.builds)}", TEMPLATE_TOKENS))
        (directory / "plan.json").write_text(json.dumps({"binary": binary_name, "settings": settings, "text": text}))


def run_box(directory: Path, data_directory: Path, start_unix_s: float, box: int, model_path: Path) -> None:
    def sleep_until(offset_s: float) -> None:
        time.sleep(max(0, start_unix_s + offset_s - time.time()))

    plan = json.loads((directory / "plan.json").read_text())
    binary, port, config_path = directory.parent / plan["binary"], FIRST_PORT + box, data_directory / "kvmesh.toml"
    settings = [
        f'data_directory = "{data_directory}/data"',
        f'model.path = "{model_path}"',
        "model.thread_count = 1",
        f'http.listen_address = "127.0.0.1:{port}"',
        f'mesh.listen_address = "0.0.0.0:{port}"',
    ]
    config_path.write_text("\n".join(settings + POLICY_SETTINGS + plan["settings"]))
    config_option = f"--config={config_path}"
    is_new = box == BOX_COUNT - 1
    sleep_until(NEW_BOX_START_AT_S if is_new else 0)
    invitation_path = directory / ("later-invitation" if is_new else "invitation")
    run_kvmesh(binary, "join", invitation_path, "--keep-invitation", config_option)
    with run_process([str(binary), "serve", config_option]):
        if box == 0:
            sleep_until(CLOSE_INVITATION_AT_S)
            key_option = f"--operator-key={directory / 'operator.key'}"
            run_kvmesh(binary, "invite", "--close", invitation_path, "--yes", key_option, config_option)
        sleep_until(NEW_BOX_PROMPT_AT_S if is_new else HOLDER_PROMPT_AT_S)
        request = create_request(plan["text"], "What is this text about?") | {"max_tokens": 8}
        answer = send_chat(f"http://127.0.0.1:{port}", request, is_marked=True)
        result = {"binary": plan["binary"], "box": box, "ttft_s": round(answer.first_token_s, 2), "text": answer.text}
        print(json.dumps(result | answer.usage_chunk["kvmesh"]), flush=True)
        sleep_until(END_AT_S)


def run_measurements(arguments: argparse.Namespace) -> None:
    for index, directory in enumerate(sorted(arguments.directory.glob("measurement-*"))):
        with tempfile.TemporaryDirectory() as data_directory:
            start_unix_s = arguments.start_unix_s + index * END_AT_S
            run_box(directory, Path(data_directory), start_unix_s, arguments.box, arguments.model.resolve())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda path: Path(path).resolve(), help="contains the kvmesh binaries")
    commands = parser.add_subparsers(required=True)
    prepare_parser = commands.add_parser("prepare")
    prepare_parser.set_defaults(run_command=prepare_measurements)
    prepare_parser.add_argument("builds", nargs="+", metavar="BINARY_NAME[,ENGINE_PROFILE]")
    prepare_parser.add_argument("--first-host", required=True, help="the machine of box 0")
    prepare_parser.add_argument("--rounds", type=int, default=3)
    run_parser = commands.add_parser("run")
    run_parser.set_defaults(run_command=run_measurements)
    run_parser.add_argument("--box", type=int, choices=range(BOX_COUNT), required=True)
    run_parser.add_argument("--start-unix-s", type=float, required=True)
    run_parser.add_argument("--model", type=Path, default=MODEL_PATH)
    arguments = parser.parse_args()
    arguments.run_command(arguments)
