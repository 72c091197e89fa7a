"""Enrol and run this machine's boxes, send them their prompts of a workload, and record what happens.

After a power loss, run the same command again: it first verifies the blocks that were reported as saved.
"""

import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.machines.box import Box
from bench.machines.recorder import Recorder, create_parser
from bench.machines.workload_file import WorkloadFile

HEARTBEAT_INTERVAL_S = 0.25


def start_thread(function: Callable[..., None], *arguments: Any) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def record_heartbeats(recorder: Recorder) -> None:
    """The last heartbeat dates a power loss, and a gap shows a pause."""
    while True:
        time.sleep(HEARTBEAT_INTERVAL_S)
        recorder.write_record("heartbeat")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, nargs="+", required=True, metavar="INDEX")
    parser.add_argument("--invitation", type=Path, required=True)
    parser.add_argument("--zone", help="that of the invitation, if the site has several")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--trace-directory", type=Path, required=True, help="must survive a power loss")
    parser.add_argument("--listen-ip", default="0.0.0.0")
    parser.add_argument("--first-port", type=int, default=11436, help="for UDP and HTTP; each further box adds 1")
    parser.add_argument("--poll-interval-s", type=float, default=0.5)
    parser.add_argument("--settle-s", type=float, default=60, help="from the workload's end to the final state")
    parser.add_argument("--linger-s", type=float, default=10, help="from the final state until the boxes stop")
    parser.add_argument("--stand-in", default="", metavar="TOML", help="keys of lab.stand_in [default: calibrated]")
    args = parser.parse_args()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {args.api_key}")]
    urllib.request.install_opener(opener)
    args.trace_directory.mkdir(parents=True, exist_ok=True)
    recorder, workload = Recorder(args, "host"), WorkloadFile(args.workload)
    boxes = {index: Box(recorder, workload, index) for index in args.boxes}
    start_s = recorder.get_time_s()
    recorder.write_record("start", boxes=args.boxes, zone=args.zone)
    start_thread(record_heartbeats, recorder)
    with ThreadPoolExecutor(len(boxes)) as executor:
        futures = [executor.submit(box.run_until_finished) for box in boxes.values()]
        try:
            for index, prompt in workload.prompts.items():
                if prompt["node"] in boxes and prompt["at_s"] >= start_s:
                    recorder.sleep_until(prompt["at_s"])
                    start_thread(boxes[prompt["node"]].send_prompt, index)
            recorder.sleep_until(workload.scenario["duration_s"] + args.settle_s)
            recorder.write_record("end")
        finally:
            for box in boxes.values():
                box.is_finished.set()
        for future in futures:
            future.result()
