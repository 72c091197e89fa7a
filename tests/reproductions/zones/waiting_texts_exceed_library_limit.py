"""Publications that wait for their slots must not take the library past its limit of 6 MiB."""

import time
from concurrent.futures import ThreadPoolExecutor

from site_harness import InvalidRun, run_scenario
from waiting_edit_beats_later_command import WAIT_MESSAGE, create_long_text

MAX_PUBLISHED_BYTES = 6 << 20


def check_limit(site, is_control):
    office, laptop = site.start_mesh(12)[0], site.laptop
    text_bytes = len(create_long_text())
    max_count = MAX_PUBLISHED_BYTES // text_bytes
    # These compress well, so their slots are short.
    for index in range(max_count - 2):
        laptop.publish_text(office, f"old{index}", ("x" * 30 + " ") * 2000, is_quiet=True)
    for _ in range(30):
        result = laptop.publish_text(office, "old0", create_long_text(), is_quiet=True)
        if WAIT_MESSAGE in result.stderr:
            break
    else:
        raise InvalidRun("no command waited")
    with ThreadPoolExecutor(1 if is_control else 8) as executor:
        futures = []
        for index in range(8):
            futures.append(executor.submit(laptop.publish_text, office, f"new{index}", create_long_text(), check=False))
            time.sleep(1)
    count = max_count - 2 + sum(future.result().returncode == 0 for future in futures)
    if count > max_count:
        return f"{count} texts with {count * text_bytes} bytes are published, but the limit is {MAX_PUBLISHED_BYTES}"
    return None


if __name__ == "__main__":
    run_scenario(check_limit)
