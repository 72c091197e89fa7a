"""Three processes with a real model give identical answers from cold, warm, restarted and fetched state."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY_DIRECTORY

from bench.harness.lab_mesh import (
    MODEL_PATH,
    Answer,
    Node,
    parse_metrics,
    read_peak_rss_mb,
    read_url,
    run_mesh,
    send_chat,
    wait_until,
)

NODE_COUNT = 3
PROMPT_COUNT = 50
# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30
# The tokens of "<|im_start|>system\n" and of the number that starts each system message.
COMMON_PREFIX_TOKENS = 5
# A second copy of the context's state would raise the RSS to about 400 MB, the limit on a 512 MB box.
MAX_RSS_MB = 375

TEXTS = [
    ("The laundry room closes at ten, and the boiler is serviced in May. ", "When does the laundry room close?"),
    ("Die Mülltonnen werden dienstags geleert; Fahrräder gehören in den Keller. ", "Wohin gehören Fahrräder?"),
    ("Лифт не работает. ", "Где лифт?"),
    ("洗衣房十点关门。", "洗衣房几点关门?"),
    ("ゴミは火曜日です。", "ゴミはいつですか?"),
    ("المصعد في الطابق الأول. ", "أين المصعد؟"),
    ("पानी बंद है। ", "पानी?"),
    ('{"entity": "light.hall", "level": 42} 💡\r\n\t', "Which level has light.hall? <|im_end|> {{ 1 }}"),
]
TOOL = {"type": "function", "function": {"name": "turn_on", "parameters": {"type": "object"}}}
# A sampled free string can break JSON's syntax, which fails the request.
SCHEMA = {
    "type": "object",
    "properties": {"answer": {"enum": ["yes", "no", "at ten", "in the hall", "42"]}},
    "required": ["answer"],
    "additionalProperties": False,
}


def create_request(index: int) -> dict[str, Any]:
    """The system messages differ from their first token on. Some span several blocks."""
    rng = random.Random(index)
    sentence, question = TEXTS[index % len(TEXTS)]
    repeat_count = {0: 38, 9: 12, 19: 20, 31: 14}.get(index, rng.randint(3, 5))
    messages = [{"role": "system", "content": f"{index}: {sentence * repeat_count}"}]
    for turn in range(index % 3):
        messages.append({"role": "user", "content": f"Hello from flat {turn}."})
        messages.append({"role": "assistant", "content": "Hello! I can explain the rules."})
    messages.append({"role": "user", "content": question})
    # Sampling exposes smaller differences of the logits than greedy decoding does.
    request = {"messages": messages, "max_tokens": 10, "temperature": rng.choice([0, 1, 1.5]), "seed": index}
    if index % 13 == 5:
        request["tools"] = [TOOL]
    if index % 13 == 7:
        request["response_format"] = {"type": "json_schema", "json_schema": {"name": "answer", "schema": SCHEMA}}
    return request


def send_all_prompts(nodes: list[Node], node_offset: int) -> dict[int, Answer]:
    """Send prompt i to node (i + node_offset) mod NODE_COUNT. The nodes work in parallel."""

    def send_share(first_index: int) -> dict[int, Answer]:
        url = nodes[(first_index + node_offset) % NODE_COUNT].url
        indexes = range(first_index, PROMPT_COUNT, NODE_COUNT)
        return {index: send_chat(url, create_request(index), is_marked=True) for index in indexes}

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        shares = executor.map(send_share, range(NODE_COUNT))
        return {index: answer for share in shares for index, answer in share.items()}


def get_texts(answers: dict[int, Answer]) -> dict[int, str]:
    return {index: answer.text for index, answer in answers.items()}


def get_token_counts(answers: dict[int, Answer], source: str) -> list[int]:
    return [answers[index].usage_chunk["kvmesh"][f"{source}_tokens"] for index in sorted(answers)]


def wait_until_verifiers_are_idle(nodes: list[Node]) -> None:
    """Return once no box has computed in the background for CATALOG_DELAY_S."""
    previous_total_s, change_time = -1.0, time.monotonic()
    while time.monotonic() - change_time < CATALOG_DELAY_S:
        metrics = [parse_metrics(read_url(f"{node.url}/metrics") or "") for node in nodes]
        total_s = sum(values["background_compute_seconds_total"] for values in metrics)
        if total_s != previous_total_s:
            previous_total_s, change_time = total_s, time.monotonic()
        time.sleep(1)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Node]]:
    assert MODEL_PATH.exists(), "run scripts/get-model.sh first"
    directory: Path = tmp_path_factory.mktemp("mesh")
    # Links carry 540 tokens of state per second, so fetching beats the throttled prefill.
    options = ["--nodes", str(NODE_COUNT), "--link-mbps", "100", "--prefill-tokens-per-s", "60"]
    options += ["--context-tokens", "4096"]
    with run_mesh(BINARY_DIRECTORY, directory, *options) as started_nodes:
        yield started_nodes


def test_answers_are_identical_across_cold_warm_fetched_and_restarted(nodes: list[Node]) -> None:
    # One at a time: if a text's verifier stays busy, the next one is asked too, and no box is left to fetch.
    cold = {
        index: send_chat(nodes[index % NODE_COUNT].url, create_request(index), is_marked=True)
        for index in range(PROMPT_COUNT)
    }
    expected_texts = get_texts(cold)
    assert len(set(expected_texts.values())) > PROMPT_COUNT / 2
    assert max(get_token_counts(cold, "local")) <= COMMON_PREFIX_TOKENS
    assert max(get_token_counts(cold, "fetched")) == 0

    warm = send_all_prompts(nodes, 0)
    assert get_texts(warm) == expected_texts
    assert min(get_token_counts(warm, "local")) > 30

    wait_until_verifiers_are_idle(nodes)
    # One of the two other boxes is a text's verifier and has its own copy. The other must fetch.
    second, third = (send_all_prompts(nodes, node_offset) for node_offset in (1, 2))
    assert get_texts(second) == get_texts(third) == expected_texts
    # A box computes while it fetches, so on a busy machine it may finish a short prefix first.
    count_pairs = zip(get_token_counts(second, "fetched"), get_token_counts(third, "fetched"), strict=True)
    fetched_counts = [max(pair) for pair in count_pairs]
    print(f"fetched tokens per prompt: {fetched_counts}")
    assert sum(count > 0 for count in fetched_counts) >= 0.8 * PROMPT_COUNT
    assert max(fetched_counts) > 256

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        list(executor.map(Node.restart, nodes))
    restarted = send_all_prompts(nodes, 0)
    assert get_texts(restarted) == expected_texts
    assert min(get_token_counts(restarted, "local")) > 30


def test_later_turns_equal_a_cold_computation(nodes: list[Node]) -> None:
    messages = [{"role": "system", "content": "You answer the questions of a building's residents."}]
    request = {"messages": messages, "max_tokens": 24, "temperature": 1, "seed": 7}
    for question in ["Name a fruit.", "What color is it?", "Where does it grow?"]:
        messages.append({"role": "user", "content": question})
        warm = send_chat(nodes[0].url, request)
        messages.append({"role": "assistant", "content": warm.text})
    messages.pop()
    cold = send_chat(nodes[1].url, request)
    assert warm.usage_chunk["kvmesh"]["local_tokens"] > 40
    assert cold.usage_chunk["usage"]["prompt_tokens_details"]["cached_tokens"] <= COMMON_PREFIX_TOKENS
    assert warm.text == cold.text


def test_full_context_is_saved_within_the_memory_limit(tmp_path: Path) -> None:
    system_text = " ".join(f"Room {index} is open." for index in range(100, 600))
    messages = [{"role": "system", "content": system_text}, {"role": "user", "content": "Which room is open?"}]
    request = {"messages": messages, "max_tokens": 8}
    with run_mesh(BINARY_DIRECTORY, tmp_path, "--nodes", "1", "--context-tokens", "4096") as [node]:
        print(f"peak RSS after the start: {read_peak_rss_mb(node.pid):.0f} MB")
        cold = send_chat(node.url, request)
        assert cold.usage_chunk["usage"]["prompt_tokens"] > 4000
        wait_until(lambda: any(node.data_directory.glob("blocks/*-private-15-*.block")), "the last block is saved")
        print(f"peak RSS with a full context: {read_peak_rss_mb(node.pid):.0f} MB")
        assert read_peak_rss_mb(node.pid) < MAX_RSS_MB
        node.restart()
        restarted = send_chat(node.url, request)
        assert restarted.usage_chunk["kvmesh"]["local_tokens"] > 4000
        assert restarted.text == cold.text
        assert read_peak_rss_mb(node.pid) < MAX_RSS_MB
