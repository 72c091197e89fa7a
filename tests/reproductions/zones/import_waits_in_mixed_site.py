"""An import from two computers must wait and say why, also through and among boxes of 0.8.0."""

import random
import string
import time
from concurrent.futures import ThreadPoolExecutor

from release_harness import use_old_release
from site_harness import run_scenario, wait_for_text

TEXT_COUNT = 9
WAIT_MESSAGE = "Waiting until the mesh can carry this change"


def import_texts(computer, box, text_count, word_count):
    """Return the results of a loop of commands, and its last name and text."""
    results = []
    for index in range(text_count):
        name = f"{box.name}-{index}"
        text = " ".join("".join(random.choices(string.ascii_letters, k=30)) for _ in range(word_count))
        results.append(computer.publish_text(box, name, text, check=False))
    return results, name, text


def check_import(site, is_control):
    with use_old_release():
        main_boxes = site.start_mesh(5)
        east_boxes = site.start_zone(main_boxes[0], "east", 5)
    # One gateway and one other box of each zone stay on 0.8.0.
    for box in (*main_boxes[1:4], *east_boxes[1:4]):
        box.restart_process()
    site.laptop.publish_text(main_boxes[2], "pool", "first")
    loops = [(site.laptop, main_boxes[2]), (site.restore_computer("desktop"), east_boxes[2])]
    for selected_loops, text_count in ((loops, TEXT_COUNT), ([(site.laptop, main_boxes[4])], 4)):
        start_time, text_count = time.monotonic(), 1 if is_control else text_count
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(import_texts, *loop, text_count, 2000) for loop in selected_loops]
        results = [result for future in futures for result in future.result()[0]]
        wait_count = sum(WAIT_MESSAGE in result.stderr for result in results)
        print(f"# {wait_count} of {len(results)} commands waited, in {time.monotonic() - start_time:.0f} s")
        if any(result.returncode for result in results):
            return "a command failed although all boxes were running"
        if wait_count == 0 and not is_control:
            return f"none of {len(results)} commands with 62 KB each waited"
        for future in futures:
            wait_for_text(main_boxes + east_boxes, *future.result()[1:])
    return None


if __name__ == "__main__":
    run_scenario(check_import)
