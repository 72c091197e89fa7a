"""A config rollout must keep `--wave-time`, although it sets the state format that the boxes already use.

Eight boxes use `coded`. The operator rolls out that format with a context size and a `--wave-time` of 600 s.
`--control` rolls out only the context size.
"""

import time

from rollout_harness import poll_until, run_scenario, wait_until

BOX_COUNT = 8


def check_wave_time(building, is_control):
    boxes = building.start_mesh(BOX_COUNT)
    settings = ["model.context_tokens=2048", *([] if is_control else ["model.state_format=coded"])]
    building.run_command("rollout", "config", *settings, "--wave-time", 600, "--yes")

    def count_switches():
        return sum("trying the config rollout" in box.log_path.read_text() for box in boxes)

    wait_until(count_switches, "a box has switched")
    start_time = time.monotonic()
    poll_until(lambda: count_switches() == BOX_COUNT, 45)
    building.run_command("rollout", "status")
    if count_switches() > BOX_COUNT // 2:
        return f"{count_switches()} of {BOX_COUNT} boxes switched within {time.monotonic() - start_time:.0f} s"


run_scenario(check_wave_time)
