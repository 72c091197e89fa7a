"""The dashboard in headless Chromium, on a mesh that the operator's commands set up."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from conftest import API_KEY, BINARY_DIRECTORY, REPOSITORY, run_box, wait_until
from playwright.sync_api import Page, expect

from bench.audit.mesh import reserve_port
from bench.harness.lab_mesh import MODEL_PATH, Node, read_url, run_mesh

MARKUP_LABEL = "<img src=x onerror=alert(1)>"
LABELS = ["1A", MARKUP_LABEL, "2B"]
# About 700 tokens of the real model.
HOUSE_TEXT = " ".join(f"Rule {index}: the laundry room closes at ten." for index in range(60))
# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30
PHONE_WIDTH_PX = 390
OPERATOR_KEY_OPTION = "--operator-key=operator.key"
LONGEST_LABEL = "W" * 64


def run_command(directory: Path, *arguments: str) -> str:
    """Run kvmesh in directory, by default on its first box."""
    environment = {"HOME": str(directory), "KVMESH_DATA_DIRECTORY": "box0"}
    command = [str(BINARY_DIRECTORY / "kvmesh"), *arguments]
    return subprocess.check_output(command, cwd=directory, env=environment, text=True).strip()


@pytest.fixture(scope="module")
def mesh_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Three boxes with the template "house". The last has another model version."""
    directory = tmp_path_factory.mktemp("mesh")
    key_option = "--operator-key=operator.key"
    run_command(directory, "init", key_option)
    with ExitStack() as stack:
        port = reserve_port(stack, socket.SOCK_DGRAM)
        addresses = [f"127.79.0.{index + 1}:{port}" for index in range(len(LABELS))]
        run_command(directory, "invite", "invitation", key_option, "--join-address", addresses[0])
        for index, label in enumerate(LABELS):
            run_command(
                directory, "join", "invitation", "--keep-invitation", f"--label={label}", f"--data-directory=box{index}"
            )
            settings = (
                f'mesh.listen_address = "{addresses[index]}"\n'
                f"lab.stand_in = {{ prefill_tokens_per_s = 2000.0, decode_time_s = 0.0, model_version = {index // 2} }}"
            )
            stack.enter_context(run_box(directory / f"box{index}", settings))
        wait_until(lambda: json.loads(run_command(directory, "status", "--json"))["membership"]["member_count"] == 3)
        (directory / "house.txt").write_text(" ".join(f"rule{index}" for index in range(600)))
        run_command(directory, "template", "publish", "house.txt", "--yes", key_option)
        yield directory


class RestartableMesh:
    """Four stand-in boxes, of which a test can stop, kill and reconfigure each."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory = directory
        self.port = reserve_port(stack, socket.SOCK_DGRAM)
        self.box_stacks = [stack.enter_context(ExitStack()) for _ in range(4)]
        run_command(directory, "init", OPERATOR_KEY_OPTION)
        run_command(directory, "invite", "invitation", OPERATOR_KEY_OPTION, f"--join-address=127.79.1.1:{self.port}")
        for index, label in enumerate([LONGEST_LABEL, "1B", "1C", "1D"]):
            run_command(
                directory, "join", "invitation", "--keep-invitation", f"--label={label}", f"--data-directory=box{index}"
            )
            self.restart_box(index)
        for index in range(4):
            self.wait_for_neighbors(index)
        self.publish_template("house")

    def restart_box(self, index: int, settings: str = "") -> None:
        self.stop_box(index)
        settings += (
            f'\nmesh.listen_address = "127.79.1.{index + 1}:{self.port}"\n'
            "lab.stand_in = { prefill_tokens_per_s = 2000.0, decode_time_s = 0.5 }"
        )
        self.box_stacks[index].enter_context(run_box(self.directory / f"box{index}", settings))

    def stop_box(self, index: int) -> None:
        self.box_stacks[index].close()

    def kill_box(self, index: int) -> None:
        os.kill(json.loads((self.directory / f"box{index}/endpoint.json").read_text())["pid"], signal.SIGKILL)

    def wait_for_neighbors(self, index: int) -> None:
        arguments = ["status", "--json", f"--data-directory=box{index}"]
        wait_until(lambda: len(json.loads(run_command(self.directory, *arguments))["neighbors"]) == 3)

    def publish_template(self, name: str) -> None:
        (self.directory / f"{name}.txt").write_text(" ".join(f"{name}{index}" for index in range(300)))
        run_command(self.directory, "template", "publish", f"{name}.txt", "--yes", OPERATOR_KEY_OPTION)

    def create_link(self, index: int) -> str:
        return run_command(self.directory, "dashboard", f"--data-directory=box{index}")


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[RestartableMesh]:
    with ExitStack() as stack:
        yield RestartableMesh(tmp_path, stack)


@pytest.fixture(scope="module")
def model_nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Node]]:
    """Three boxes with the real model and without replication. Fetching is faster than their prefill."""
    assert MODEL_PATH.exists(), "run scripts/get-model.sh first"
    options = ["--nodes", "3", "--link-mbps", "100", "--prefill-tokens-per-s", "60", "--context-tokens", "4096"]
    with run_mesh(BINARY_DIRECTORY, tmp_path_factory.mktemp("model-mesh"), *options) as nodes:
        yield nodes


def run_operator_command(node: Node, *arguments: str) -> str:
    directory = next(path for path in node.data_directory.parents if (path / "cluster.json").exists())
    key_path = json.loads((directory / "cluster.json").read_text())["operator_key"]
    return run_command(directory, *arguments, f"--url={node.url}", f"--operator-key={key_path}")


def has_computed_template(node: Node) -> bool:
    """HOUSE_TEXT takes 12 s, and other background work far less."""
    return bool(json.loads(read_url(f"{node.url}/status") or "")["node"]["background_compute_s"] > 8)


@contextmanager
def pause_node(node: Node) -> Iterator[None]:
    """The kernel keeps the connections of a stopped process open, and accepts new ones."""
    os.kill(node.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


def ask_question(page: Page, question: str) -> None:
    page.get_by_label("Prompt", exact=True).fill(question)
    page.get_by_role("button", name="Ask").click()


def limit_answer_length(page: Page) -> None:
    """The small model can repeat itself until its context is full."""
    page.route(
        "**/api/chat",
        lambda route: route.continue_(
            post_data={"options": {"num_predict": 16}, **json.loads(route.request.post_data or "")}
        ),
    )


def test_resident_signs_in_and_sees_where_the_state_came_from(mesh_directory: Path, page: Page) -> None:
    page.goto(json.loads((mesh_directory / "box0/endpoint.json").read_text())["url"])
    page.get_by_label("API key").fill(API_KEY)
    page.get_by_role("button", name="Sign in").click()
    page.get_by_label("Model").select_option("house")
    for answer_count, question in enumerate(["First question", MARKUP_LABEL], start=1):
        ask_question(page, question)
        expect(page.locator(".legend")).to_have_count(answer_count)
    expect(page.locator(".legend").first).to_contain_text(re.compile(r"^60\d tokens from this box"))
    expect(page.locator("#box-templates")).to_contain_text("house (version 1)")
    expect(page.locator("img")).to_have_count(0)

    page.get_by_role("link", name="Building").click()
    expect(page.get_by_role("alert")).to_contain_text("kvmesh dashboard")


def test_resident_sees_all_that_leaves_the_box(mesh_directory: Path, page: Page) -> None:
    url = json.loads((mesh_directory / "box0/endpoint.json").read_text())["url"]
    marked_text = " ".join([MARKUP_LABEL, *(f"recipe{index}" for index in range(300))])
    messages = [{"role": "system", "content": f"{marked_text} doorcode"}, {"role": "user", "content": "Hello"}]
    headers = {"Authorization": f"Bearer {API_KEY}", "Kvmesh-Shared-Prefix-Bytes": str(len(marked_text))}
    assert page.request.post(f"{url}/v1/chat/completions", headers=headers, data={"messages": messages}).ok
    page.goto(url)
    page.get_by_label("API key").fill(API_KEY)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#marked-texts")).to_contain_text("recipe250")
    expect(page.locator("#marked-texts")).not_to_contain_text("doorcode")
    expect(page.locator("#disclosures")).to_contain_text("number of prompts")
    expect(page.locator("#disclosures")).to_contain_text("Which template a prompt uses")
    expect(page.locator("img")).to_have_count(0)


def test_usage_in_the_building_view_needs_the_operator_key(mesh_directory: Path, page: Page) -> None:
    run_command(mesh_directory, "ask", "--data-directory=box1", " ".join(["word"] * 3000))
    page.goto(run_command(mesh_directory, "dashboard"))
    page.get_by_role("link", name="Building").click()
    expect(page.locator("#building-note")).to_have_text(
        "Every box has been checked. Usage figures need the operator's key."
    )
    expect(page.locator("#boxes")).not_to_contain_text("Free flash")

    page.goto(run_command(mesh_directory, "dashboard", "--operator-key=operator.key"))
    expect(page.locator("#building-note")).to_contain_text("Every box has been checked. Totals cover 3 boxes")
    assert "token" not in page.url
    expect(page.locator("#boxes td:first-child")).to_have_text(["2B", MARKUP_LABEL, "1A"])
    expect(page.locator("#boxes tr").nth(1)).to_contain_text("fingerprint")
    expect(page.locator("#boxes tr").nth(2)).to_contain_text(re.compile(r"\d s / [\d.]+ s"))
    expect(page.locator("#adoption td").nth(1)).to_have_text("3 of 3")
    expect(page.locator("img")).to_have_count(0)


def test_building_view_selects_boxes_by_problem_release_and_flat(mesh_directory: Path, page: Page) -> None:
    page.goto(run_command(mesh_directory, "dashboard", "--operator-key=operator.key"))
    labels = page.locator("#boxes td:first-child")
    expect(page.locator("#notices")).to_contain_text("kvmesh invite --close")
    page.locator(".notice", has_text="Different model: 1 box").get_by_role("button").click()
    expect(labels).to_have_text(["2B"])
    page.locator("#releases tr", has_text="2 of 3").get_by_role("button").click()
    expect(labels).to_have_count(2)
    assert set(labels.all_inner_texts()) == {"1A", MARKUP_LABEL}
    page.get_by_label("Find a flat").fill("1a")
    expect(labels).to_have_text(["1A"])
    page.get_by_label("Find a flat").fill("")
    page.get_by_role("button", name="Only:").click()
    expect(labels).to_have_count(3)

    page.route("**/admin/building*", lambda route: route.continue_(url=route.request.url.replace("=20&", "=1&")))
    expect(page.locator("#row-count")).to_have_text("Showing 1 of 3.")
    page.get_by_role("button", name="Show more").click()
    expect(labels).to_have_count(3)


def test_wrong_api_keys_are_named_and_can_be_corrected(mesh_directory: Path, page: Page) -> None:
    page.goto(json.loads((mesh_directory / "box0/endpoint.json").read_text())["url"])
    for key, expected_message in [("wrong-key", "The key is wrong"), ("key\u2013of", 'cannot contain "\u2013"')]:
        page.get_by_label("API key").fill(key)
        page.get_by_role("button", name="Sign in").click()
        expect(page.get_by_role("alert")).to_contain_text(expected_message)
    page.reload()
    page.get_by_label("API key").fill(API_KEY)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#identity")).to_contain_text("1A")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_removed_template_is_not_replaced_silently(mesh_directory: Path, page: Page) -> None:
    options = ["--yes", "--operator-key=operator.key"]
    (mesh_directory / "garden.txt").write_text("The rules of the garden")
    run_command(mesh_directory, "template", "publish", "garden.txt", *options)
    page.goto(run_command(mesh_directory, "dashboard"))
    page.get_by_label("Model").select_option("garden")
    run_command(mesh_directory, "template", "remove", "garden", *options)
    expect(page.locator("#box-view")).to_contain_text('no longer has "garden"')
    expect(page.get_by_label("Model")).to_have_value("garden")
    ask_question(page, "May I grill?")
    expect(page.locator("#answers .answer")).to_have_count(0)

    page.get_by_label("Model").select_option("house")
    page.get_by_role("button", name="Ask").click()
    expect(page.locator("#answers")).to_contain_text(re.compile("May I grill.*Answer began", re.DOTALL))
    expect(page.locator("#box-view")).not_to_contain_text("garden")


def test_staging_does_not_label_the_old_text_with_the_new_version(mesh_directory: Path, page: Page) -> None:
    options = ["--yes", "--operator-key=operator.key"]
    for text, stage_options in [("The old rules of the pool", []), ("The new rules of the pool", ["--stage"])]:
        (mesh_directory / "pool.txt").write_text(text)
        run_command(mesh_directory, "template", "publish", "pool.txt", *options, *stage_options)
    page.goto(run_command(mesh_directory, "dashboard", "--operator-key=operator.key"))
    expect(page.locator("#adoption td:first-child", has_text="pool")).to_have_text(
        ["pool (version 2, staged)", "pool (earlier text, in effect)"]
    )
    run_command(mesh_directory, "template", "remove", "pool", *options)


def test_resident_sees_progress_after_a_double_click(model_nodes: list[Node], page: Page) -> None:
    limit_answer_length(page)
    page.goto(model_nodes[1].url)
    page.get_by_label("Prompt", exact=True).fill(f"Summarize this. {HOUSE_TEXT}")
    page.get_by_role("button", name="Ask").dblclick()
    expect(page.locator(".wait")).to_contain_text(re.compile(r"\d s: Computing private text, \d+ of \d+ tokens, about"))
    first_token_count = page.locator(".wait progress").evaluate("bar => bar.value")
    wait_until(lambda: page.locator(".wait progress").evaluate("bar => bar.value") > first_token_count)
    expect(page.locator(".legend")).to_contain_text("Answer began after")
    expect(page.locator("#answers .answer")).to_have_count(1)
    expect(page.locator(".wait")).to_have_count(0)


def test_operator_sees_a_slow_flat_with_its_wait_and_cause_on_a_phone(model_nodes: list[Node], page: Page) -> None:
    page.set_viewport_size({"width": PHONE_WIDTH_PX, "height": 844})
    page.goto(model_nodes[2].url)
    ask_question(page, f"Translate this. {HOUSE_TEXT}")
    expect(page.locator(".wait")).to_contain_text("Computing private text")
    page.get_by_role("button", name="Stop").click()
    expect(page.locator("#answers")).to_contain_text("Stopped.")
    label = page.locator("#identity").inner_text().split(" · ")[0]

    page.goto(run_operator_command(model_nodes[0], "dashboard"))
    expect(page.locator("#slowest tr", has_text=label)).to_contain_text(re.compile(r"private text; 1 of \d abandoned"))
    expect(page.locator("#building-totals")).to_contain_text(re.compile(r"\d sWait: p50.*\d sWait: p99"))
    for table, cell_index in [("#slowest", 2), ("#boxes", 1)]:
        cells = page.locator(f"{table} tr", has_text=label).locator("td")
        expect(cells.nth(1)).to_have_text(re.compile(r"[\d.]+ s / [\d.]+ s"))
        assert cells.nth(cell_index).evaluate("cell => cell.getBoundingClientRect().right") <= PHONE_WIDTH_PX
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_WIDTH_PX


def test_box_that_lacks_a_template_is_listed_and_then_fetches_it(
    model_nodes: list[Node], page: Page, tmp_path: Path
) -> None:
    (tmp_path / "house.txt").write_text(HOUSE_TEXT)
    run_operator_command(model_nodes[0], "template", "publish", str(tmp_path / "house.txt"), "--yes")
    # Only the origin and its verifier compute the template.
    wait_until(lambda: sum(map(has_computed_template, model_nodes)) == 2)
    time.sleep(CATALOG_DELAY_S)
    [requester] = [node for node in model_nodes if not has_computed_template(node)]
    labels = page.locator("#boxes td:first-child")
    page.goto(run_operator_command(model_nodes[0], "dashboard"))
    page.get_by_role("button", name="Show the others").click()
    expect(labels.filter(has_text="node-0")).to_have_count(0)
    expect(labels.filter(has_text=f"node-{model_nodes.index(requester)}")).to_have_count(1)

    limit_answer_length(page)
    page.goto(requester.url)
    ask_question(page, "When does the laundry room close?")
    expect(page.locator(".legend")).to_contain_text(re.compile(r"\d{3} tokens from neighbors.*The cache saved"))
    expect(page.locator("#answers .answer-text")).not_to_be_empty()
    shown_time_s = float(re.findall(r"saved ([\d.]+) s", page.locator(".legend").inner_text())[0])
    total_time_s = page.request.get(f"{requester.url}/status").json()["node"]["saved_time_s"]
    assert shown_time_s == pytest.approx(total_time_s, abs=1)
    assert shown_time_s > 0


def test_selecting_a_template_prefills_it(mesh_directory: Path, page: Page) -> None:
    page.goto(run_command(mesh_directory, "dashboard"))
    page.get_by_label("Model").select_option("stand-in")
    with page.expect_response("**/api/chat") as response:
        page.get_by_label("Model").select_option("house")
    assert response.value.json()["prompt_eval_count"] > 600
    assert response.value.json()["eval_count"] == 0


@pytest.mark.parametrize("view", ["box", "building"])
def test_view_reports_a_box_that_hangs_and_recovers(model_nodes: list[Node], page: Page, view: str) -> None:
    node = model_nodes[0]
    page.goto(run_operator_command(node, "dashboard") if view == "building" else node.url)
    expect(page.locator(f"#{view}-view")).to_be_visible()
    with pause_node(node):
        expect(page.get_by_role("alert")).to_have_text("The box does not answer.")
        expect(page.locator(f"#{view}-view")).to_be_hidden()
    expect(page.locator(f"#{view}-view")).to_be_visible()
    expect(page.get_by_role("alert")).to_be_hidden()


def test_question_whose_connection_hangs_or_closes_is_reported_and_kept(mesh_directory: Path, page: Page) -> None:
    page.goto(run_command(mesh_directory, "dashboard"))
    page.route("**/api/chat", lambda route: None, times=1)
    ask_question(page, "Is anyone there?")
    expect(page.locator("#answers")).to_contain_text("The box has sent nothing for")
    page.get_by_role("button", name="Stop").click()
    expect(page.get_by_label("Prompt", exact=True)).to_have_value("Is anyone there?")

    page.route("**/api/chat", lambda route: route.fulfill(body='{"message": {"content": "Half an"}}\n'))
    page.get_by_role("button", name="Ask").click()
    expect(page.locator("#answers .answer").first).to_contain_text("closed before the answer was complete")


def test_truncated_answer_is_marked_and_survives_a_failed_refresh(mesh_directory: Path, page: Page) -> None:
    limit_answer_length(page)
    page.goto(run_command(mesh_directory, "dashboard"))
    ask_question(page, "Hello")
    expect(page.locator("#answers")).to_contain_text("Answer began after")
    assert "The answer is cut off" in page.locator("#answers").inner_text()
    page.route("**/status", lambda route: route.abort())
    expect(page.get_by_role("alert")).to_have_text("The box does not answer.")
    assert page.locator("#answers").is_visible()
    assert page.locator("#stop-button").is_visible()


def test_failed_refresh_hides_the_old_figures_beside_an_answer(mesh_directory: Path, page: Page) -> None:
    limit_answer_length(page)
    page.goto(run_command(mesh_directory, "dashboard"))
    ask_question(page, "Hello")
    expect(page.locator("#answers")).to_contain_text("Answer began after")
    page.route("**/status", lambda route: route.abort())
    expect(page.get_by_role("alert")).to_have_text("The box does not answer.")
    figures = ["#box-totals", "#box-templates", "#neighbors"]
    assert [selector for selector in figures if page.locator(selector).is_visible()] == []
    page.unroute("**/status")
    for selector in figures:
        expect(page.locator(selector)).to_be_visible()


def test_answer_of_a_killed_box_is_labelled_incomplete(mesh: RestartableMesh, page: Page) -> None:
    page.goto(mesh.create_link(0))
    ask_question(page, "Hello")
    expect(page.locator("#answers .answer-text")).not_to_be_empty()
    mesh.kill_box(0)
    expect(page.locator("#answers")).to_contain_text("The box does not answer.")
    assert "This answer is incomplete." in page.locator("#answers").inner_text()


def test_reload_keeps_the_selected_template(mesh: RestartableMesh, page: Page) -> None:
    page.goto(mesh.create_link(0))
    expect(page.get_by_label("Model")).to_have_value("house")
    mesh.publish_template("garden")
    for expected_name, next_name in [("house", "stand-in"), ("stand-in", "garden")]:
        page.reload()
        expect(page.locator("#model option")).to_have_count(3)
        assert page.get_by_label("Model").input_value() == expected_name
        page.get_by_label("Model").select_option(next_name)


def test_box_without_neighbors_shows_their_silence_and_the_cause_of_its_wait(mesh: RestartableMesh, page: Page) -> None:
    for index in range(4):
        mesh.stop_box(index)
    mesh.restart_box(0)
    page.goto(mesh.create_link(0))
    answers = page.locator("#neighbors td:nth-child(2)")
    expect(answers).to_have_count(3)
    assert set(answers.all_inner_texts()) <= {"Not since this box started", "No"}
    ask_question(page, "When is the laundry room open?")
    expect(page.locator(".wait")).to_contain_text("Checking for newer templates")

    for index in range(1, 4):
        mesh.restart_box(index)
    expect(answers).to_contain_text(["Yes, ", "Yes, ", "Yes, "])
    expect(page.locator("#answers .answer-text")).not_to_be_empty()


def test_revoked_box_says_that_its_neighbors_refuse_it(mesh: RestartableMesh, page: Page) -> None:
    mesh.restart_box(3, "lab.isolation_timeout_s = 1")
    page.goto(mesh.create_link(3))
    expect(page.locator("#neighbors td")).to_have_count(12)
    run_command(mesh.directory, "revoke", "1D", "--yes", OPERATOR_KEY_OPTION)
    expect(page.locator("#box-problems")).to_contain_text("Ask the operator for a new invitation")
    assert "catches up by itself" not in page.locator("#box-problems").inner_text()
    assert page.locator("#neighbors td:nth-child(2)").all_inner_texts() == ["No, it refuses this box"] * 3


def test_box_with_sharing_off_has_unknown_templates_and_model(mesh: RestartableMesh, page: Page) -> None:
    mesh.restart_box(1, "mesh.sharing = false")
    page.goto(run_command(mesh.directory, "dashboard", OPERATOR_KEY_OPTION))
    row = page.locator("#boxes tr", has_text="1B")
    expect(row).to_contain_text("OK, sharing off")
    assert row.locator("td").nth(6).inner_text() == "Unknown"
    assert "1 unknown" in page.locator("#adoption td").nth(2).inner_text()

    page.goto(mesh.create_link(0))
    expect(page.locator("#neighbors td").first).to_be_visible()
    expect(page.locator("#neighbors tr", has_text="1B")).to_have_count(0)


def test_unconfirmed_naming_shows_no_command(mesh_directory: Path, page: Page) -> None:
    """The box waits a minute for the quorum, so the test supplies its response."""
    error = {"code": "unconfirmed", "message": "Repeat the command, or run `kvmesh quorum recover`"}
    page.route(
        "**/admin/named-templates",
        lambda route: (
            route.fulfill(status=503, json={"error": error}) if route.request.method == "POST" else route.continue_()
        ),
    )
    page.goto(run_command(mesh_directory, "dashboard"))
    page.get_by_text("Share a text of your own").click()
    page.get_by_label("Template name").fill("recipes")
    page.get_by_label("Template text").fill("Suggest a recipe.")
    page.get_by_role("checkbox").check()
    page.get_by_role("button", name="Share").click()
    message = page.locator("#naming-result.problem").inner_text()
    assert "saved on this box" in message
    assert not re.search("command|kvmesh", message)
    expect(page.get_by_label("Template text")).to_have_value("Suggest a recipe.")


def list_overflowing_elements(page: Page, selector: str) -> list[str]:
    """Return the markup of the page and of each match of selector, if it is wider than its box."""
    script = "elements => elements.filter(e => e.scrollWidth > e.clientWidth).map(e => e.outerHTML.slice(0, 80))"
    return list(page.locator(f"html, {selector}").evaluate_all(script))


def test_longest_label_and_template_name_fit_a_phone(mesh: RestartableMesh, page: Page) -> None:
    name = "w" * 60
    mesh.publish_template(name)
    page.set_viewport_size({"width": PHONE_WIDTH_PX, "height": 844})
    for index, table in [(0, "#box-templates"), (1, "#neighbors")]:
        page.goto(mesh.create_link(index))
        expect(page.locator(table)).to_contain_text(re.compile(name, re.IGNORECASE))
        page.get_by_label("Model").select_option(name)
        assert list_overflowing_elements(page, "#box-view .scroll") == []

    page.goto(run_command(mesh.directory, "dashboard", OPERATOR_KEY_OPTION))
    page.locator("#adoption tr", has_text=name).get_by_role("button").click()
    expect(page.locator("#selection-button")).to_contain_text(name)
    # The table of the boxes has ten columns, and scrolls.
    assert list_overflowing_elements(page, "#building-view .scroll:not(:has(#boxes)), #selection-button") == []


def test_lab_report_fits_a_phone(page: Page, tmp_path: Path) -> None:
    workload_path = REPOSITORY / "crates/kvmesh-lab/tests/cli/faults.jsonl"
    subprocess.run(
        [BINARY_DIRECTORY / "kvmesh-lab", "simulate", workload_path, "--output-directory", tmp_path], check=True
    )
    page.set_viewport_size({"width": PHONE_WIDTH_PX, "height": 844})
    page.set_content((tmp_path / "report.html").read_text())
    expect(page.locator("table")).to_have_count(3)
    assert list_overflowing_elements(page, "pre, figure") == []
