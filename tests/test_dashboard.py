"""The dashboard in headless Chromium, on a mesh that the operator's commands set up."""

import json
import os
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import API_KEY, BINARY_DIRECTORY, TIMEOUT_S, run_box, wait_until
from playwright.sync_api import Page, expect, sync_playwright

MARKUP_LABEL = "<img src=x onerror=alert(1)>"
LABELS = ["1A", MARKUP_LABEL, "2B"]

expect.set_options(timeout=TIMEOUT_S * 1000)


def run_command(directory: Path, *arguments: str) -> str:
    """Run kvmesh in directory, by default on its first box."""
    environment = {"HOME": str(directory), "KVMESH_DATA_DIRECTORY": "box0"}
    command = [str(BINARY_DIRECTORY / "kvmesh"), *arguments]
    return subprocess.check_output(command, cwd=directory, env=environment, text=True).strip()


def find_free_udp_address() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{udp_socket.getsockname()[1]}"


@pytest.fixture(scope="module")
def mesh_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Three boxes with the template "house". The last has another model version."""
    directory = tmp_path_factory.mktemp("mesh")
    first_address = find_free_udp_address()
    key_option = "--operator-key=operator.key"
    run_command(directory, "init", key_option)
    run_command(directory, "invite", "invitation", key_option, "--join-address", first_address)
    with ExitStack() as stack:
        for index, label in enumerate(LABELS):
            run_command(
                directory, "join", "invitation", "--keep-invitation", f"--label={label}", f"--data-directory=box{index}"
            )
            address = find_free_udp_address() if index else first_address
            settings = (
                f'mesh.listen_address = "{address}"\n'
                f"lab.stand_in = {{ prefill_tokens_per_s = 2000.0, decode_time_s = 0.0, model_version = {index // 2} }}"
            )
            stack.enter_context(run_box(directory / f"box{index}", settings))
        wait_until(lambda: json.loads(run_command(directory, "status", "--json"))["membership"]["member_count"] == 3)
        (directory / "house.txt").write_text(" ".join(f"rule{index}" for index in range(600)))
        run_command(directory, "template", "publish", "house.txt", "--yes", key_option)
        yield directory


@pytest.fixture
def page() -> Iterator[Page]:
    """A page that fails the test on a script error or on a request to another host."""
    executable_path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert executable_path, "install chromium, or set CHROMIUM to its path"
    failures: list[str] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path).new_page()
        page.on("pageerror", lambda error: failures.append(error.message))
        page.on("request", lambda request: None if "//127.0.0.1:" in request.url else failures.append(request.url))
        yield page
    assert failures == []


def test_resident_signs_in_and_sees_where_the_state_came_from(mesh_directory: Path, page: Page) -> None:
    page.goto(json.loads((mesh_directory / "box0/endpoint.json").read_text())["url"])
    page.get_by_label("API key").fill(API_KEY)
    page.get_by_role("button", name="Sign in").click()
    page.get_by_label("Model").select_option("house")
    for answer_count, question in enumerate(["First question", MARKUP_LABEL], start=1):
        page.get_by_label("Prompt").fill(question)
        page.get_by_role("button", name="Ask").click()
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
    expect(page.locator("img")).to_have_count(0)


def test_usage_in_the_building_view_needs_the_operator_key(mesh_directory: Path, page: Page) -> None:
    run_command(mesh_directory, "ask", "--data-directory=box1", "Hello")
    page.goto(run_command(mesh_directory, "dashboard"))
    page.get_by_role("link", name="Building").click()
    expect(page.locator("#building-note")).to_have_text(
        "Every box has been checked. Usage figures need the operator's key."
    )
    expect(page.locator("#boxes")).not_to_contain_text("Free flash")

    page.goto(run_command(mesh_directory, "dashboard", "--operator-key=operator.key"))
    expect(page.locator("#building-note")).to_contain_text("Every box has been checked. Totals cover 3 boxes")
    assert "token" not in page.url
    expect(page.locator("#boxes td:first-child")).to_have_text(["2B", "1A", MARKUP_LABEL])
    expect(page.locator("#boxes tr").nth(1)).to_contain_text("fingerprint")
    expect(page.locator("#boxes tr").nth(3)).to_contain_text(re.compile(r"\d s / [\d.]+ s"))
    expect(page.locator("#adoption td").nth(1)).to_have_text("3 of 3")
    expect(page.locator("img")).to_have_count(0)


def test_building_view_selects_boxes_by_problem_release_and_flat(mesh_directory: Path, page: Page) -> None:
    page.goto(run_command(mesh_directory, "dashboard", "--operator-key=operator.key"))
    labels = page.locator("#boxes td:first-child")
    expect(page.locator("#notices")).to_contain_text("kvmesh invite --close")
    page.locator(".notice", has_text="Different model: 1 box").get_by_role("button").click()
    expect(labels).to_have_text(["2B"])
    page.locator("#releases tr", has_text="2 of 3").get_by_role("button").click()
    expect(labels).to_have_text(["1A", MARKUP_LABEL])
    page.get_by_label("Find a flat").fill("1a")
    expect(labels).to_have_text(["1A"])
    page.get_by_label("Find a flat").fill("")
    page.get_by_role("button", name="Only:").click()
    expect(labels).to_have_count(3)

    page.route("**/admin/building*", lambda route: route.continue_(url=route.request.url.replace("=20&", "=1&")))
    expect(page.locator("#row-count")).to_have_text("Showing 1 of 3.")
    page.get_by_role("button", name="Show more").click()
    expect(labels).to_have_count(3)
