"""Texts for comparing state formats. They need the Debian packages gnupg-l10n, perl and vim-runtime."""

import json
import random
import sysconfig
from dataclasses import dataclass
from pathlib import Path

VIM = "/usr/share/vim/vim90"
TUTOR = f"{VIM}/tutor/tutor"
GNUPG = "/usr/share/gnupg/help"
LICENSES = "/usr/share/common-licenses"
PYTHON = sysconfig.get_path("stdlib")
# The category, the characters per token and the file. The first two files also surround the facts.
TUNING_TEXTS = [
    ("English", 4.2, f"{LICENSES}/MPL-2.0"),
    ("English", 3.3, f"{VIM}/doc/usr_03.txt"),
    ("English", 3.3, f"{TUTOR}.utf-8"),
    ("code", 3.6, f"{PYTHON}/difflib.py"),
    *(("other Latin", 2.2, f"{TUTOR}.{language}.utf-8") for language in ("it", "nl", "sv")),
    *(("other Latin", 1.8, f"{TUTOR}.{language}.utf-8") for language in ("pl", "tr")),
    ("non-Latin", 1.5, f"{TUTOR}.bg.utf-8"),
    *(("non-Latin", 0.8, f"{TUTOR}.{language}.utf-8") for language in ("zh_cn", "el")),
]
HELD_OUT_TEXTS = [
    ("English", 4.2, f"{LICENSES}/GFDL-1.3"),
    ("English", 3.3, f"{VIM}/doc/usr_24.txt"),
    ("English", 3.3, "/usr/share/perl/5.36.0/CPAN/Meta/Spec.pm"),
    ("code", 3.6, f"{PYTHON}/configparser.py"),
    *(("other Latin", 2.2, f"{TUTOR}.{language}.utf-8") for language in ("da", "de", "es", "pt")),
    *(("other Latin", 1.7, f"{TUTOR}.{language}.utf-8") for language in ("cs", "hu")),
    *(("other Latin", 2.2, f"{GNUPG}.{language}.txt") for language in ("fi", "fr", "id", "ro")),
    ("non-Latin", 1.5, f"{GNUPG}.ru.txt"),
    ("non-Latin", 1.5, f"{TUTOR}.uk.utf-8"),
    ("non-Latin", 0.8, f"{GNUPG}.ja.txt"),
    *(("non-Latin", 0.8, f"{TUTOR}.{language}.utf-8") for language in ("ko", "zh_tw")),
]
# The calibration tool's defaults were changed after the results on HELD_OUT_TEXTS, but before any on these.
CONFIRMATION_TEXTS = [
    ("English", 4.2, f"{LICENSES}/GPL-3"),
    ("English", 3.3, f"{VIM}/doc/usr_30.txt"),
    ("English", 4.2, f"{LICENSES}/LGPL-2.1"),
    ("English", 3.3, "/usr/share/perl/5.36.0/Test/Tutorial.pod"),
    ("other Latin", 2.0, f"{TUTOR}.hr.utf-8"),
    ("non-Latin", 1.5, f"{TUTOR}.ru.utf-8"),
    ("non-Latin", 0.8, f"{TUTOR}.ja.utf-8"),
]
# The texts, and the seed of the facts and tools.
TEXT_SETS = {
    "tuning": (TUNING_TEXTS, "held out: False"),
    "held-out": (HELD_OUT_TEXTS, "held out: True"),
    "confirmation": (CONFIRMATION_TEXTS, "confirmation"),
    "other-facts": (CONFIRMATION_TEXTS, "other facts"),
}
RECALL_PREFIX_TOKEN_COUNTS = [1200, 4000]
TEXT_PREFIX_TOKEN_COUNTS = range(1200, 4801, 600)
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
# Rounding errors repeat with the tokens, so the set "other-facts" shares no wording with the rest.
GERMAN_NUMBERS = ["Rechnung", "Bestellung", "Wohnung", "Karte", "Garage", "Akte", "Sendung", "Kasse"]
SPANISH_PRICES = ["abono", "armario", "curso", "viaje", "menú", "reloj", "billete", "colchón"]
OBJECTS = ["ladder", "trumpet", "telescope", "canoe", "drill", "projector", "tent", "microscope"]
CITIES = ["Tallinn", "Valparaiso", "Mombasa", "Winnipeg", "Brisbane", "Salzburg", "Chiang Mai", "Aberdeen"]

# A question, the start of its answer, and the rest.
Fact = tuple[str, str, str]


@dataclass
class Section:
    # Appended to the prefix.
    text: str
    # Pairs of a question and its expected answer. Each continues the prefix.
    questions: list[tuple[str, str]]


@dataclass
class Case:
    category: str
    name: str
    sections: list[Section]
    tests_recall: bool


def format_question(question: str, answer_start: str) -> str:
    return f"<|im_end|>\n<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n{answer_start}"


def read_text(path: str) -> str:
    return Path(path).read_text(encoding="utf-8")[SKIPPED_CHARACTERS:]


def create_text_case(category: str, characters_per_token: float, path: str) -> Case:
    """Each answer is the text's own continuation."""
    text = SYSTEM_START + read_text(path)
    sections, start = [], 0
    for token_count in TEXT_PREFIX_TOKEN_COUNTS:
        end, answer_start, answer_end = (
            int((token_count + offset) * characters_per_token) for offset in (0, 16, 16 + ANSWER_TOKENS)
        )
        if answer_end <= len(text):
            sections.append(Section(text[start:end], [(text[end:answer_start], text[answer_start:answer_end])]))
            start = end
    return Case(category, Path(path).name, sections, tests_recall=False)


def create_facts(rng: random.Random) -> list[Fact]:
    """Eight codes, times and names each."""
    facts = []
    names = zip(rng.sample(GIVEN_NAMES, 8), rng.sample(FAMILY_NAMES, 8), strict=True)
    for code, event, role, name in zip(CODES, EVENTS, ROLES, names, strict=True):
        facts += [
            (f"What is the {code}?", f"The {code} is", str(rng.randint(1000, 9999))),
            (f"When is the {event}?", f"The {event} is at", f"{rng.randint(13, 23)}:{rng.randint(10, 59)}"),
            (f"Who is the {role}?", f"The {role} is", " ".join(name)),
        ]
    return facts


def create_other_facts(rng: random.Random) -> list[Fact]:
    """Eight each in German, Spanish and English."""
    facts = []
    for noun, product, name, city in zip(GERMAN_NUMBERS, SPANISH_PRICES, OBJECTS, rng.sample(CITIES, 8), strict=True):
        facts += [
            (f"Welche Nummer hat die {noun}?", f"Die {noun} hat die Nummer", str(rng.randint(100, 999))),
            (f"¿Cuánto cuesta el {product}?", f"El {product} cuesta", f"{rng.randint(10, 99)},{rng.randint(10, 99)}"),
            (f"Where was our {name} made?", f"Our {name} was made in", city),
        ]
    return facts


def create_fact_case(rng: random.Random, facts: list[Fact], filler_text: str, token_count: int) -> Case:
    """Puts `facts` at random positions in unrelated prose."""
    word_count = (token_count - 12 * len(facts)) * 4 // 5
    start = rng.randrange(len(filler_text.split()) - word_count)
    sentences = " ".join(filler_text.split()[start : start + word_count]).split(". ")
    for _, statement, answer in facts:
        sentences.insert(rng.randrange(len(sentences)), f"{statement} {answer}")
    questions = [(format_question(question, statement), f" {answer}") for question, statement, answer in facts]
    section = Section(SYSTEM_START + ". ".join(sentences), questions)
    return Case("facts", f"facts, {token_count} tokens", [section], tests_recall=True)


def create_tool_case(rng: random.Random, token_count: int) -> Case:
    """Each tool definition has an ID, which is asked for."""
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
    return Case("tools", f"tools, {token_count} tokens", [Section(prefix, questions)], tests_recall=True)


def create_cases(text_set: str, recall_case_count: int) -> list[Case]:
    """`recall_case_count` applies to facts and to tools, at each prefix length."""
    texts, seed = TEXT_SETS[text_set]
    rng = random.Random(seed)
    filler_text = "".join(read_text(path) for *_, path in texts[:2])
    cases = [create_text_case(*text) for text in texts]
    for _ in range(recall_case_count):
        for token_count in RECALL_PREFIX_TOKEN_COUNTS:
            facts = create_other_facts(rng) if text_set == "other-facts" else create_facts(rng)
            cases += [create_fact_case(rng, facts, filler_text, token_count), create_tool_case(rng, token_count)]
    return cases
