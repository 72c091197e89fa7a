"""A greedy answer must depend only on the request and on the `template_version` that its response reports.

Clients send one request with a tool to the model `house`, while the operator edits that template and other clients
send prompts that exceed the context. `--control` makes no edit during the load.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rollout_harness import InvalidRun, print_event, run_scenario

LOAD_DURATION_S = 30
TOOL = {"type": "function", "function": {"name": "get_time", "parameters": {"type": "object", "properties": {}}}}
MESSAGES = [{"role": "system", "content": "Private notes."}, {"role": "user", "content": "Hi"}]


def check_answers(building, is_control):
    box = building.enrol_boxes([building.create_box({"http.queue_capacity": 16}) for _ in range(3)])[1]
    generator = random.Random(1)
    texts = ["".join(generator.choices("abcdefgh  ", k=300)).strip() + "." for _ in range(3)]

    def request_answer():
        """Return the index of the reported version's text, and the answer."""
        status, body = box.send_chat("house", max_tokens=12, temperature=0, messages=MESSAGES, tools=[TOOL])
        if status != 200:
            raise InvalidRun(f"status {status}: {body}")
        return (body["kvmesh"]["template_version"] - 1) % len(texts), body["choices"][0]["message"]["content"]

    expected_answers = {}
    for text in texts:
        building.publish_text("house", text, is_quiet=True)
        time.sleep(2)
        expected_answers.update([request_answer()])
    if len(expected_answers) != len(texts):
        raise InvalidRun("the box did not serve each version")
    has_ended = threading.Event()

    def repeat_request(send_request):
        return [send_request() for _ in iter(has_ended.is_set, True)]

    with ThreadPoolExecutor(7) as executor:
        futures = [executor.submit(repeat_request, request_answer) for _ in range(3)]
        for _ in range(4):
            executor.submit(repeat_request, lambda: box.send_chat("own", "a b " * 8000)[0])
        deadline, edit_count = time.monotonic() + LOAD_DURATION_S, 0
        try:
            while time.monotonic() < deadline:
                if not is_control:
                    building.publish_text("house", texts[edit_count % len(texts)], is_quiet=True)
                    edit_count += 1
                time.sleep(0.5)
        finally:
            has_ended.set()
    answers = [answer for future in futures for answer in future.result()]
    wrong_count = sum(answer != expected_answers[index] for index, answer in answers)
    description = f"{wrong_count} of {len(answers)} answers differ from their version's, during {edit_count} edits"
    print_event(description)
    return description if wrong_count else None


run_scenario(check_answers)
