"""Publish templates and revoke boxes with the operator's commands during a workload, and record the results.

Changes follow a fixed schedule, and do not wait for each other. A restart skips those that were due.
Each publication has its own name, because a later version would hide the loss of an earlier one.
"""

import itertools
import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bench.machines.recorder import ID_LENGTH, Recorder, create_parser
from bench.machines.workload_file import WorkloadFile

RETRY_INTERVAL_S = 1


def submit_change(recorder: Recorder, url: str, kind: str, name: str, *arguments: str | Path) -> bool:
    """Return whether the change was confirmed."""
    fields = {"kind": kind, "name": name, "url": url, "started_at_s": recorder.get_time_s()}
    recorder.write_record("attempt", **fields)
    try:
        result = recorder.run_kvmesh(*arguments, "--yes", "--url", url, "--operator-key", recorder.args.operator_key)
    except OSError as error:
        recorder.write_record("unconfirmed", **fields, error=str(error))
        print(f"{kind} of {name} through {url} was not confirmed: {error}", file=sys.stderr)
        return False
    recorder.write_record("confirmed", **fields, version=result.get("version"), id=result.get("id", "")[:ID_LENGTH])
    return True


def publish_template(recorder: Recorder, url: str, name: str, text: str) -> bool:
    path = recorder.args.output_directory / f"{name}.txt"
    path.write_text(text)
    is_confirmed = submit_change(recorder, url, "publication", name, "template", "publish", path)
    path.unlink()
    return is_confirmed


def close_invitation(recorder: Recorder, url: str, invitation_path: Path, box_count: int) -> None:
    """Wait until all boxes have joined. Their signatures count only afterwards."""
    marker_path = recorder.args.output_directory / f"{invitation_path.name}.closed"
    while not marker_path.exists():
        time.sleep(RETRY_INTERVAL_S)
        with suppress(OSError):
            has_all_boxes = len(recorder.run_kvmesh("members", "--url", url)) >= box_count
            if has_all_boxes and submit_change(recorder, url, "closure", "", "invite", "--close", invitation_path):
                marker_path.touch()


def publish_workload_templates(recorder: Recorder, workload: WorkloadFile, url: str) -> None:
    """Retry until each is confirmed. A marker file keeps a restart from publishing it again."""
    for record in workload.publications:
        marker_path = recorder.args.output_directory / f"{record['name']}.confirmed"
        while not marker_path.exists():
            if publish_template(recorder, url, record["name"], workload.join_texts(record)):
                marker_path.touch()
            else:
                time.sleep(RETRY_INTERVAL_S)


def build_schedule(
    from_s: float, to_s: float, publication_interval_s: float, revoked_boxes: list[int]
) -> list[tuple[float, str, int]]:
    """Return the time, the kind and the index of the publication or box of each change, by time."""
    duration_s = to_s - from_s
    publication_count = math.ceil(duration_s / publication_interval_s)
    schedule = [(from_s + index * publication_interval_s, "publication", index) for index in range(publication_count)]
    for rank, box in enumerate(revoked_boxes):
        schedule.append((from_s + (rank + 0.5) * duration_s / len(revoked_boxes), "revocation", box))
    return sorted(schedule)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--operator-key", type=Path, required=True)
    parser.add_argument(
        "--urls", nargs="+", required=True, help="the boxes that take the changes in turn, by IP address"
    )
    parser.add_argument("--invitation", type=Path, nargs="+", required=True, help="closed once all boxes have joined")
    parser.add_argument("--publication-interval-s", type=float, default=1.5)
    parser.add_argument("--revoke", type=int, nargs="*", default=[], metavar="INDEX", help="evenly spaced in time")
    parser.add_argument("--changes-from-s", type=float, default=0, help="when publications and revocations begin")
    args = parser.parse_args()
    recorder, workload = Recorder(args, "operator"), WorkloadFile(args.workload)
    start_s, urls = recorder.get_time_s(), itertools.cycle(args.urls)
    box_count = len({*range(workload.scenario["nodes"]), *args.revoke})
    for invitation_path in args.invitation:
        close_invitation(recorder, args.urls[0], invitation_path, box_count)
    publish_workload_templates(recorder, workload, args.urls[0])
    schedule = build_schedule(
        args.changes_from_s, workload.scenario["duration_s"], args.publication_interval_s, args.revoke
    )
    with ThreadPoolExecutor(len(schedule) or 1) as executor:
        for at_s, kind, index in (change for change in schedule if change[0] >= start_s):
            recorder.sleep_until(at_s)
            if kind == "publication":
                text = f"Notice {index}: the laundry room is closed today."
                executor.submit(publish_template, recorder, next(urls), f"notice-{index}", text)
            else:
                executor.submit(submit_change, recorder, next(urls), kind, f"box-{index}", "revoke", f"box-{index}")
