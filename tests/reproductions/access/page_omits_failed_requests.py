"""A box sends the operator the number and the cause of its failed requests, which its page does not list."""

import json
import re
import time

from privacy_harness import InvalidRun, create_chat, run_scenario, wait_until


def check_disclosures(building, is_control):
    office, _, resident = building.start_mesh([{}] * 3)
    for _ in range(3):
        status, _ = resident.send_chat(create_chat("", model=None if is_control else "my-private-assistant"))
        if status != (200 if is_control else 404):
            raise InvalidRun(f"unexpected status {status}")

    # The closure of the invitation has polled the boxes, and the view reuses results for 5 s.
    time.sleep(8)

    def get_usage():
        view = json.loads(building.run_operator_command("status", "--building", "--json").stdout)
        entry = next(entry for entry in view["boxes"] if entry["label"] == resident.name)
        return (entry["report"] or {}).get("usage") and entry

    entry = wait_until(get_usage, "the operator sees the usage")
    failures = entry["report"]["usage"].get("recent_failures")
    print("the operator receives:", failures, [problem["summary"] for problem in entry["problems"]])
    script = resident.session.get(resident.url + "/box.js").text
    match = re.search(r"function listDisclosures.*?\n}\n", script, re.DOTALL)
    if not match:
        raise InvalidRun("box.js has no function listDisclosures")
    rows = re.findall(r'^\s*\[["`](.*?)["`], "(.*)"\],$', match[0], re.MULTILINE)
    for row in rows:
        print("the page lists:", row)
    is_listed = any(
        re.search(r"(request|prompt)[^,]*(fail|refus|error)|(fail|refus)\w* (request|prompt)", text, re.I)
        for text, _ in rows
    )
    if failures and not is_listed:
        return (
            f"the operator receives {failures}, and none of the page's {len(rows)} disclosures mentions failed requests"
        )


run_scenario(check_disclosures)
