"""Model-written house texts: the rules of tasks/house.txt in several styles and lengths."""

import json
import random
from collections.abc import Callable
from pathlib import Path

RULES_PATH = Path(__file__).parent / "tasks/house.txt"
INTRODUCTIONS = [
    "You are the assistant of the Elm Court co-operative. Answer briefly from these rules.",
    "Du bist der Assistent der Wohngenossenschaft Am Kanal. Antworte kurz und freundlich. Die Hausordnung folgt.",
    "You are Hattie, the cheerful concierge of Harbor House. You love to help, and you never invent a rule.",
    "House rules, adopted by the members' meeting. If they do not cover a question, refer to the office.",
]
# Each formats the paragraph with this number.
STYLES: dict[str, Callable[[int, str], str]] = {
    "prose": lambda _, text: f"{text}\n",
    "bullets": lambda _, text: "- " + text.replace(". ", ".\n- "),
    "faq": lambda number, text: f"Q: What does rule {number} say?\nA: {text}\n",
    "bylaws": lambda number, text: f"§ {number}. {text}",
    "yaml": lambda number, text: f"rule_{number}:\n  text: {text}",
    "markdown": lambda number, text: f"## Section {number}\n\n{text}\n",
    "table": lambda number, text: f"| {number} | {text} |",
    "json": lambda number, text: json.dumps({"rule": number, "text": text}),
    "xml": lambda number, text: f'<rule id="{number}">{text}</rule>',
    "short": lambda number, text: f"{text}\n" if number <= 2 else "",
}


def create_house_texts(seed: str) -> dict[str, str]:
    texts, paragraphs = {}, RULES_PATH.read_text().strip().split("\n\n")[1:]
    for style, format_paragraph in STYLES.items():
        rng = random.Random(f"{seed} {style}")
        selected = rng.sample(paragraphs, rng.randint(5, len(paragraphs)))
        lines = [format_paragraph(index + 1, text) for index, text in enumerate(selected)]
        texts[style] = "\n".join([rng.choice(INTRODUCTIONS), "", *lines]).strip() + "\n"
    return texts
