"""A second implementation of the stand-in model, without a cache."""

from functools import cache

from bench.audit.record import Messages

STATE_BYTES_PER_TOKEN = 4096
MASK = 2**64 - 1
ROLE_TOKENS = {"system": 4, "user": 5, "assistant": 6}
END_TOKEN = 1
TOOL_TOKEN = 2
FIRST_WORD_TOKEN = 8


def mix_hash(seed: int, value: int) -> int:
    result = (seed + (value + 1) * 0x9E3779B97F4A7C15) & MASK
    result = ((result ^ result >> 30) * 0xBF58476D1CE4E5B9) & MASK
    result = ((result ^ result >> 27) * 0x94D049BB133111EB) & MASK
    return result ^ result >> 31


@cache
def encode_word(word: str) -> int:
    data = word.encode()
    result = mix_hash(0, len(data))
    for offset in range(0, len(data), 8):
        result = mix_hash(result, int.from_bytes(data[offset : offset + 8], "little"))
    return max(result & 0xFFFFFFFF, FIRST_WORD_TOKEN)


def compute_seeds(tokens: list[int]) -> list[int]:
    """Return the first 8 bytes of each token's stand-in state, which identify the whole prefix."""
    seed = mix_hash(0, 0)
    return [seed := mix_hash(seed, token) for token in tokens]


def compute_template_seeds(text: str) -> list[int]:
    """The last word is excluded unless whitespace follows it, because private text may extend it."""
    return compute_seeds([ROLE_TOKENS["system"], *map(encode_word, (text + "x").split()[:-1])])


def encode_text(marker: int, text: str) -> list[int]:
    return [marker, *map(encode_word, text.split())]


def encode_messages(messages: Messages) -> list[int]:
    tokens = []
    for message in messages:
        tokens += [*encode_text(ROLE_TOKENS[message["role"]], message["content"]), END_TOKEN]
    return tokens


def run_stand_in(messages: Messages, max_tokens: int) -> tuple[str, list[int]]:
    """Reimplement the stand-in model without a cache. Return its answer and the seeds of prompt and answer."""
    return generate_answer(encode_messages(messages), max_tokens)


def generate_answer(chat_tokens: list[int], max_tokens: int) -> tuple[str, list[int]]:
    seeds, words = compute_seeds([*chat_tokens, ROLE_TOKENS["assistant"]]), []
    for _ in range(max_tokens):
        words.append("".join(chr(ord("a") + mix_hash(seeds[-1], 0) // 26**index % 26) for index in range(5)))
        seeds.append(mix_hash(seeds[-1], encode_word(words[-1])))
    return " ".join(words), seeds
