"""A box that was off must catch up with a finished rollout, although it restarts more often than `--wave-time`.

A box of the second wave is off until all others have switched. It then runs four times for 30 s, with a `--wave-time` of 40 s.
`--control` lets it run without a restart.
"""

import time

from rollout_harness import InvalidRun, poll_until, print_event, run_scenario, wait_until

WAVE_TIME_S, UPTIME_S, START_COUNT = 40, 30, 4


def check_catch_up(building, is_control):
    boxes = building.start_mesh(6)

    def list_waiting_boxes():
        return [box for box in boxes if box.get_model_name() != "next"]

    building.roll_out_model("next", "--wave-time", WAVE_TIME_S)
    wait_until(lambda: len(list_waiting_boxes()) <= 4, "the first wave has switched")
    time.sleep(5)
    box = list_waiting_boxes()[-1]
    if box is boxes[0]:
        raise InvalidRun("only the office box waits")
    box.stop_process()
    wait_until(lambda: list_waiting_boxes() == [box], "all other boxes have switched")
    print_event(f"all boxes but {box.name} have switched")
    for _ in range(1 if is_control else START_COUNT):
        box.stop_process()
        box.start_process()
        if poll_until(lambda: box.get_model_name() == "next", UPTIME_S * (START_COUNT if is_control else 1), 1):
            return None
    building.run_command("rollout", "status")
    return f"{box.name} has not caught up with a finished rollout in {START_COUNT} runs of {UPTIME_S} s"


run_scenario(check_catch_up)
