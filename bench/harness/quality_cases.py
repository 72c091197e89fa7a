"""Texts for comparing state formats. They need the Debian packages gnupg-l10n, perl and vim-runtime."""

import json
import random
import sysconfig
from dataclasses import dataclass
from pathlib import Path

TUTOR = "/usr/share/vim/vim90/tutor/tutor"
PERL = "/usr/share/perl/5.36.0"
PYTHON = sysconfig.get_path("stdlib")
# Category, characters per token, the file of the tuning set, and the file of the held-out set.
FILES = [
    ("English", 4.2, "/usr/share/common-licenses/MPL-2.0", "/usr/share/common-licenses/GFDL-1.3"),
    ("English", 3.3, "/usr/share/vim/vim90/doc/usr_03.txt", "/usr/share/vim/vim90/doc/usr_24.txt"),
    ("English", 3.3, f"{TUTOR}.utf-8", f"{PERL}/CPAN/Meta/Spec.pm"),
    ("code", 3.6, f"{PYTHON}/difflib.py", f"{PYTHON}/configparser.py"),
    ("other Latin", 2.2, f"{TUTOR}.it.utf-8", f"{TUTOR}.nl.utf-8"),
    ("non-Latin", 1.5, f"{TUTOR}.bg.utf-8", "/usr/share/gnupg/help.ru.txt"),
    ("non-Latin", 0.8, f"{TUTOR}.zh_cn.utf-8", "/usr/share/gnupg/help.ja.txt"),
    ("non-Latin", 0.8, f"{TUTOR}.el.utf-8", f"{TUTOR}.ko.utf-8"),
]
PREFIX_TOKEN_COUNTS = [1200, 4000]
ANSWER_TOKENS = 160
SKIPPED_CHARACTERS = 1500
SYSTEM_START = "<|im_start|>system\n"
ROOMS = ["attic", "cellar", "kitchen", "nursery", "garage", "studio", "library", "greenhouse"]
DEVICES = ["lamp", "heater", "blind", "speaker", "fan"]
CODES = [
    "safe combination",
    "locker PIN",
    "meter reading",
    "policy number",
    "gate code",
    "badge ID",
    "room rate",
    "postcode",
]
EVENTS = ["fire drill", "choir rehearsal", "last ferry", "bread delivery", "sunset", "quiz", "inspection", "curfew"]
ROLES = ["dentist", "librarian", "beekeeper", "mayor", "chef", "pilot", "tailor", "referee"]
GIVEN_NAMES = ["Ingrid", "Mateo", "Farah", "Declan", "Yuki", "Zofia", "Emeka", "Beatriz"]
FAMILY_NAMES = ["Halvorsen", "Quintero", "Rahman", "Whitlock", "Morimoto", "Novak", "Adeyemi", "Carvalho"]


@dataclass
class Case:
    category: str
    prefix: str
    # Pairs of a question and its expected answer.
    questions: list[tuple[str, str]]
    tests_recall: bool


def format_question(question: str, answer_start: str) -> str:
    return f"<|im_end|>\n<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n{answer_start}"


def create_text_case(category: str, text: str, characters_per_token: float, token_count: int) -> Case:
    """The answer is the text's own continuation."""
    prefix_end, answer_start, answer_end = (
        int((token_count + offset) * characters_per_token) for offset in (0, 16, 16 + ANSWER_TOKENS)
    )
    question = (text[prefix_end:answer_start], text[answer_start:answer_end])
    return Case(category, SYSTEM_START + text[:prefix_end], [question], tests_recall=False)


def create_fact_case(rng: random.Random, filler_text: str, token_count: int) -> Case:
    """Eight codes, times and names each, at random positions in unrelated prose."""
    facts = []
    names = zip(rng.sample(GIVEN_NAMES, 8), rng.sample(FAMILY_NAMES, 8), strict=True)
    for code, event, role, name in zip(CODES, EVENTS, ROLES, names, strict=True):
        facts += [
            (f"What is the {code}?", f"The {code} is", str(rng.randint(1000, 9999))),
            (f"When is the {event}?", f"The {event} is at", f"{rng.randint(13, 23)}:{rng.randint(10, 59)}"),
            (f"Who is the {role}?", f"The {role} is", " ".join(name)),
        ]
    word_count = (token_count - 12 * len(facts)) * 4 // 5
    start = rng.randrange(len(filler_text.split()) - word_count)
    sentences = " ".join(filler_text.split()[start : start + word_count]).split(". ")
    for _, statement, answer in facts:
        sentences.insert(rng.randrange(len(sentences)), f"{statement} {answer}")
    questions = [(format_question(question, statement), f" {answer}") for question, statement, answer in facts]
    return Case("facts", SYSTEM_START + ". ".join(sentences), questions, tests_recall=True)


def create_tool_case(rng: random.Random, token_count: int) -> Case:
    """Each tool definition has an ID, of which 12 are asked for."""
    tools, questions = [], []
    for room, device in rng.sample([(room, device) for room in ROOMS for device in DEVICES], token_count // 100):
        statement, device_id = f"The ID of the {room} {device} is", rng.randint(1000, 9999)
        level = {"type": "integer", "minimum": 0, "maximum": rng.randint(2, 100)}
        function = {
            "name": f"set_{room}_{device}",
            "description": f"Sets the level. {statement} {device_id}.",
            "parameters": {"type": "object", "properties": {"level": level}, "required": ["level"]},
        }
        tools.append(json.dumps({"type": "function", "function": function}))
        questions.append((format_question(f"What is the ID of the {room} {device}?", statement), f" {device_id}"))
    prefix = SYSTEM_START + "You can call these tools:\n" + "\n".join(tools)
    return Case("tools", prefix, rng.sample(questions, 12), tests_recall=True)


def create_cases(is_held_out: bool, recall_case_count: int) -> list[Case]:
    """`recall_case_count` applies to each prefix length. Half as many cases have tools."""
    rng = random.Random(is_held_out)
    texts = [Path(paths[is_held_out]).read_text(encoding="utf-8")[SKIPPED_CHARACTERS:] for _, _, *paths in FILES]
    cases = []
    for token_count in PREFIX_TOKEN_COUNTS:
        for (category, characters_per_token, *_), text in zip(FILES, texts, strict=True):
            max_token_count = int(len(text) / characters_per_token) - 2 * ANSWER_TOKENS
            cases.append(create_text_case(category, text, characters_per_token, min(token_count, max_token_count)))
        cases += [create_fact_case(rng, texts[0] + texts[1], token_count) for _ in range(recall_case_count)]
        cases += [create_tool_case(rng, token_count) for _ in range(recall_case_count // 2)]
    return cases
