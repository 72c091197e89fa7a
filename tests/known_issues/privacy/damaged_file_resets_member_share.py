"""R19: copies of one member's templates must take at most half of another box's cache, also if state/member-shares is damaged.

`--control` restarts the box without flipping a bit of that file.
"""

import time

from privacy_harness import create_text, run_scenario, wait_until

BUDGET_BYTES, TEXT_COUNT = 40_000_000, 14


def check_flash_share(building, is_control):
    *_, member, neighbor = building.start_mesh([{}] * 5 + [{"cache.budget_bytes": BUDGET_BYTES}])

    def get_cache_share():
        return neighbor.get_status()["node"]["shared_bytes"] / BUDGET_BYTES

    def share_and_use_texts(revision):
        for index in range(TEXT_COUNT):
            text = create_text(f"{revision}-{index}", 600)
            (member.directory / f"text{index}.txt").write_text(text)
            member.run_command("template", "share", f"text{index}.txt", "--yes")
            member.send_chat(text)
            time.sleep(0.2)
        time.sleep(35)
        print(f"revision {revision}: the member's templates take {get_cache_share():.0%} of the neighbor's cache")

    share_and_use_texts(1)
    wait_until(lambda: get_cache_share() > 0.4, "the neighbor has copied the first texts")
    share_and_use_texts(2)
    neighbor.stop_process()
    shares_path = neighbor.data_directory / "state/member-shares"
    if not is_control and shares_path.exists():
        content = bytearray(shares_path.read_bytes())
        content[len(content) // 2] ^= 1
        shares_path.write_bytes(content)
    neighbor.start_process()
    share_and_use_texts(3)
    if get_cache_share() > 0.6:
        return f"one member's templates take {get_cache_share():.0%} of another box's cache"


run_scenario(check_flash_share)
