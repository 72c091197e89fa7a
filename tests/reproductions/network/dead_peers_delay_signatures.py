"""Two of 14 boxes lose power, so ARP requests for them get no response. Marked texts then stay unsigned.

With --control, only their processes end, and their hosts still answer ARP.
"""

import json
import time

from mesh_harness import InvalidRun, log_message, run_command, run_scenario

CATALOG_DEADLINE_S = 30
PROMPT_INTERVAL_S = 6


def measure_signature_delay(box, prompt_time):
    """Return the seconds from saving the first block after prompt_time until its signatures, or until now."""
    events = [json.loads(line) for line in (box.directory / "trace.jsonl").read_text().split("\n")[:-1]]
    is_saved = lambda event: event["event"] == "block_saved" and event["id"]["scope"].lower() == "shared"
    saved = next((event for event in events if is_saved(event) and event["unix_time_s"] >= prompt_time), None)
    if not saved:
        raise InvalidRun(f"{box} has saved no block")
    is_signed = lambda event: event["event"] == "block_servable" and event["key"] == saved["id"]["key"]
    end_time = next((event["unix_time_s"] for event in events if is_signed(event)), time.time())
    return round(end_time - saved["unix_time_s"], 1)


def check_signatures(mesh, is_control):
    for box in mesh.create_boxes(14):
        box.settings["lab.trace_file"] = str(box.directory / "trace.jsonl")
        box.settings |= {"lab.stand_in.is_compact": True, "cache.budget_bytes": 200_000_000}
    mesh.form_mesh()
    time.sleep(10)
    live_boxes, prompt_times = mesh.boxes[:-2], {}
    for box in mesh.boxes[-2:]:
        box.stop_process()
        if not is_control:
            run_command("ip", "link", "set", f"v{box.index}", "nomaster")
    for box in live_boxes:
        # Linux would expire the entries within a minute.
        box.run_ip("neigh", "flush", "dev", "eth0")
    for box in live_boxes:
        text = " ".join(f"{box.label}word{index}" for index in range(300)) + "\n"
        messages = [{"role": "system", "content": text}, {"role": "user", "content": "When?"}]
        body, headers = {"messages": messages, "max_tokens": 3}, {"Kvmesh-Shared-Prefix-Bytes": str(len(text))}
        prompt_times[box] = time.time()
        status, _ = box.send_request("/v1/chat/completions", body, headers=headers)
        if status != 200:
            raise InvalidRun(f"the prompt on {box} got status {status}")
        time.sleep(PROMPT_INTERVAL_S)
    log_message("all prompts are answered")
    time.sleep(CATALOG_DEADLINE_S)
    delays_s = [measure_signature_delay(box, prompt_times[box]) for box in live_boxes]
    return max(delays_s) > CATALOG_DEADLINE_S, f"the signatures took at least {delays_s} s"


run_scenario(check_signatures, separate_hosts=True)
