"""A resident names a text in the browser, and others use it through their pages and the official clients."""

import json
import re
import time
from collections.abc import Iterator

import ollama
import openai
import pytest
from conftest import BINARY_DIRECTORY, wait_until
from playwright.sync_api import Page, expect

from bench.harness.lab_mesh import Node, run_mesh

# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30
MARKUP = "<img src=x onerror=alert(1)> `code` </p> 💡\n"


@pytest.fixture(scope="module")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Node]]:
    options = ["--nodes", "4", "--link-mbps", "50", "--prefill-tokens-per-s", "200"]
    output_directory = tmp_path_factory.mktemp("mesh")
    with run_mesh(BINARY_DIRECTORY, output_directory, *options, model_path=None) as started_nodes:
        started_nodes[0].run_operator_command(output_directory, "quorum", "update")
        yield started_nodes


def submit_text(page: Page, title: str, text: str) -> None:
    page.get_by_label("Template name").fill(title)
    page.get_by_label("Template text").fill(text)
    page.get_by_label("Everyone in the building").check()
    page.get_by_role("button", name="Share").click()


def name_text(page: Page, node: Node, title: str, text: str) -> str:
    """Return the model name that the page of node reports."""
    page.goto(node.url)
    page.get_by_text("Share a text of your own").click()
    submit_text(page, title, text)
    expect(page.locator("#naming-result")).to_contain_text(re.compile(f"{title}:[0-9a-f]{{32}}$"))
    return page.locator("#naming-result").inner_text().split()[-1]


def test_neighbor_reads_and_uses_a_text_until_its_author_withdraws_it(nodes: list[Node], page: Page) -> None:
    text = MARKUP + "Answer in rhymes."
    name = name_text(page, nodes[0], "rhymes", text)

    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(nodes[1].url)
    entry = page.locator(".named-template", has_text=name)
    entry.get_by_text("from the box node-0").click()
    expect(entry.locator("p")).to_have_text(text)
    assert page.locator("main img").count() == entry.get_by_role("button").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    expect(page.locator("#model")).to_have_value("stand-in")
    page.locator("#model").select_option(name)
    page.locator("#prompt").fill("Hello")
    with page.expect_request("**/api/chat") as request_info:
        page.locator("#ask-button").click()
    assert name in (request_info.value.post_data or "")
    expected_answer = ollama.Client(nodes[1].url).generate("stand-in", "Hello", system=text, options={"num_predict": 4})
    expect(page.locator("#answers")).to_contain_text(str(expected_answer.response))

    page.goto(nodes[0].url)
    page.once("dialog", lambda dialog: dialog.accept())
    entry.get_by_role("button", name="Withdraw").click()
    expect(entry).to_have_count(0)
    client = ollama.Client(nodes[1].url)
    wait_until(lambda: name not in [model.model for model in client.list().models])
    with pytest.raises(ollama.ResponseError, match="not found"):
        client.generate(name, "Hello")


def test_refused_text_stays_in_the_form(nodes: list[Node], page: Page) -> None:
    page.goto(nodes[0].url)
    page.get_by_text("Share a text of your own").click()
    submit_text(page, "<img src=x>", "My text")
    expect(page.locator("#naming-result")).to_contain_text('"<img src=x>" must have 1 to 31')
    expect(page.get_by_label("Template text")).to_have_value("My text")


def test_page_sends_the_browsers_time_with_each_command(nodes: list[Node], page: Page) -> None:
    start_time_ms = time.time() * 1000 - 1
    with page.expect_request(lambda request: request.method == "POST" and "named" in request.url) as naming:
        name = name_text(page, nodes[2], "dated", "Name the date.")
    page.once("dialog", lambda dialog: dialog.accept())
    with page.expect_request("**/withdrawal") as withdrawal:
        page.locator(".named-template", has_text=name).get_by_role("button", name="Withdraw").click()
    expect(page.locator("#naming-result")).to_contain_text("Withdrew")
    naming_time_ms, withdrawal_time_ms = (
        json.loads(request.value.post_data or "")["issued_unix_ms"] for request in (naming, withdrawal)
    )
    assert start_time_ms <= naming_time_ms <= withdrawal_time_ms


def check_clients(node: Node, name: str, expected_answer: str | None) -> int:
    """Use the model name through both APIs of node, and return the number of fetched tokens."""
    openai_client, ollama_client = openai.OpenAI(base_url=f"{node.url}/v1", api_key="unused"), ollama.Client(node.url)
    assert name in [model.id for model in openai_client.models.list()]
    assert name in [model.model for model in ollama_client.list().models]
    assert openai_client.models.retrieve(name).id == name
    completion = openai_client.chat.completions.create(
        model=name, messages=[{"role": "user", "content": "Hello"}], max_tokens=4
    )
    response = ollama_client.chat(name, [{"role": "user", "content": "Hello"}], options={"num_predict": 4})
    assert completion.choices[0].message.content == response.message.content == expected_answer
    return int(completion.model_dump()["kvmesh"]["fetched_tokens"])


def test_clients_of_every_box_list_the_name_and_fetch_its_state(nodes: list[Node], page: Page) -> None:
    text = " ".join(f"recipe{index}" for index in range(800))
    name = name_text(page, nodes[0], "recipes", text)
    pasted = ollama.Client(nodes[0].url).generate("stand-in", "Hello", system=text, options={"num_predict": 4})
    assert check_clients(nodes[0], name, pasted.response) == 0
    time.sleep(CATALOG_DELAY_S)
    fetched_counts = [check_clients(node, name, pasted.response) for node in nodes[1:]]
    # One of the three is the verifier, which has its own copy.
    assert sum(count > 0 for count in fetched_counts) >= 2, fetched_counts
