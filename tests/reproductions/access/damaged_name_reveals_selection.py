"""With mesh.sharing=false, a request for a named template with a damaged file makes the box download that text at once."""

import time

from privacy_harness import InvalidRun, create_chat, create_text, get_metric, run_scenario, wait_until

TRIAL_COUNT, WINDOW_S = 6, 0.5


def check_prompt_traffic(building, is_control):
    _, author, *_, resident = building.start_mesh([{}] * 4 + [{"mesh.sharing": False}])
    text = create_text("advice", 3000)
    name = author.send_request("/admin/named-templates", {"title": "advice", "text": text})[1]["name"]

    def find_blob_path():
        paths = (resident.data_directory / "records").glob("blob-*")
        return next((path for path in paths if text.encode() in path.read_bytes()), None)

    def count_received_bytes(action):
        """Return what the other boxes send during action. The resident's box is the only one that asks for anything."""

        def sum_bytes():
            return sum(
                get_metric(box, "kvmesh_control_sent_bytes_total") for box in building.boxes if box is not resident
            )

        start_bytes = sum_bytes()
        action()
        time.sleep(WINDOW_S)
        return int(sum_bytes() - start_bytes)

    def send_prompt():
        status, body = resident.send_chat(create_chat("private", model=name))
        if status not in (200, 503):
            raise InvalidRun(f"status {status}: {body}")

    time.sleep(20)
    revealing_count = 0
    for _ in range(TRIAL_COUNT):
        path = wait_until(find_blob_path, "the box has the intact text", timeout_s=60)
        if not is_control:
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        time.sleep(3)
        idle_bytes = count_received_bytes(lambda: None)
        start_time = time.monotonic()
        prompt_bytes = count_received_bytes(send_prompt)
        duration_s = time.monotonic() - start_time
        print(
            f"the other boxes send {idle_bytes} bytes while it is idle, and {prompt_bytes} within {duration_s:.1f} s of its prompt"
        )
        revealing_count += prompt_bytes > idle_bytes + 1500 and duration_s < 2
    if revealing_count >= TRIAL_COUNT - 1:
        return f"{revealing_count} of {TRIAL_COUNT} prompts made a box with mesh.sharing=false request the selected template from a member"


run_scenario(check_prompt_traffic)
