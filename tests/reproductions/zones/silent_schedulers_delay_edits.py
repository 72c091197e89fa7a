"""With two of nine boxes off, an edit must take at most 2 s longer than with one."""

import signal
import time

from site_harness import run_scenario


def measure_edit(site, box):
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        site.laptop.publish_text(box, "house", f"text {start_time}", is_quiet=True)
        durations.append(time.monotonic() - start_time)
    return min(durations)


def check_delay(site, is_control):
    boxes = sorted(site.start_mesh(9), key=lambda box: box.id)
    # The three members with the lowest IDs are the schedulers.
    boxes[0].stop_process(signal.SIGKILL)
    base_s = measure_edit(site, boxes[-1])
    boxes[4 if is_control else 1].stop_process(signal.SIGKILL)
    duration_s = measure_edit(site, boxes[-1])
    return f"an edit takes {duration_s:.1f} s instead of {base_s:.1f} s" if duration_s > base_s + 2 else None


if __name__ == "__main__":
    run_scenario(check_delay)
