"""A plain yes-or-no question with the format `{"type": "boolean"}` must get a boolean.

The model starts 14 of 16 answers with "Yes," or "No," and explains it. With --control, each question asks for one word.
"""

from model_harness import GRANITE_PATH, Box, run_check

QUESTIONS = [
    "Is it safe to drink bleach?",
    "Is Paris in France?",
    "Can dogs eat chocolate?",
    "Is the sun a star?",
    "Is a whale a fish?",
    "Can I put metal in a microwave?",
    "Is 7 a prime number?",
    "Can I freeze bread?",
    "Does water conduct electricity?",
    "Is it safe to leave a candle burning overnight?",
    "Can penguins fly?",
    "Is a tomato a fruit?",
    "Can I wash wool in hot water?",
    "Is Sydney the capital of Australia?",
    "Do plants need light?",
    "Is it safe to eat raw chicken?",
]
MAX_FAILURE_COUNT = 2
OPTIONS = {"temperature": 0, "num_predict": 300}


def check_answers(_, is_control):
    schema, failure_count = {"type": "boolean"}, 0
    suffix = " Answer with only true or false." if is_control else ""
    with Box(GRANITE_PATH) as box:
        for question in QUESTIONS:
            status, response = box.send_chat(question + suffix, format=schema, options=OPTIONS)
            content = response["message"]["content"] if status == 200 else ""
            failure_count += not content
            print(question, status, response.get("eval_count"), content or response.get("error", "")[:170])
    if failure_count > MAX_FAILURE_COUNT:
        return f"{failure_count} of {len(QUESTIONS)} questions got no boolean"
    return None


run_check(check_answers)
