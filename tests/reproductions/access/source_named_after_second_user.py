"""A marked text's advertisement still names its first user after another box has used it."""

import re
import time

from privacy_harness import InvalidRun, create_chat, create_text, run_scenario

# A changed count waits for other records, so the operator publishes some.
NOTICE_COUNT = 3


def check_source(building, is_control):
    _, first_user, second_user, *other_boxes, observer = building.start_mesh([{}] * 6 + [{"mesh.sharing": False}])
    observer.stop_process()
    text = create_text("assistant", 700)
    first_user_id = bytes.fromhex(first_user.send_request("/status")[1]["membership"]["id"])
    # The control has two further users, whose count exceeds 2.4 times the advertised one.
    for box in [first_user, second_user, *(other_boxes[:2] if is_control else [])]:
        status, body = box.send_chat(create_chat(text + " private"), {"Kvmesh-Shared-Prefix-Bytes": str(len(text))})
        if status != 200:
            raise InvalidRun(f"status {status}: {body}")
        time.sleep(20)
    time.sleep(0 if is_control else 40)
    for index in range(NOTICE_COUNT):
        building.publish_template(f"notice{index}", create_text(index, 300))
    time.sleep(30)

    # The observer was off until now, and so receives only the current version of each record.
    observer.start_process()
    time.sleep(30)
    observer.stop_process()
    first_user.stop_process()
    content = b"".join(path.read_bytes() for path in (observer.data_directory / "records").iterdir())
    template_id = next(
        bytes.fromhex(path.name)
        for path in (first_user.data_directory / "templates").iterdir()
        if text.encode() in path.read_bytes()
    )
    if template_id not in content:
        raise InvalidRun("the observer has no advertisement of the text")
    if re.search(re.escape(template_id) + b".{8,32}\x01" + re.escape(first_user_id), content, re.DOTALL):
        return f"after {second_user.name} has used the text, a returning box still receives a record that names {first_user.name}"


run_scenario(check_source)
