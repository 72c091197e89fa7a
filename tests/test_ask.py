"""`kvmesh ask`, with a model that echoes the question."""

import os
import subprocess

from conftest import BINARY_DIRECTORY


def test_answer_cannot_control_a_terminal(echo_url: str) -> None:
    text = "a\x1b[2Jb\tc"
    command = [str(BINARY_DIRECTORY / "kvmesh"), "ask", "--url", echo_url, text]
    assert subprocess.check_output(command, text=True).strip() == text
    reader, writer = os.openpty()
    with open(reader, encoding="utf-8") as screen, open(writer, "wb") as terminal:
        subprocess.run(command, stdout=terminal, check=True)
        assert screen.readline().strip() == "a\ufffd[2Jb\tc"


def test_json_output_escapes_all_control_characters(echo_url: str) -> None:
    text = "a\x9b1m\x7fb"
    command = [str(BINARY_DIRECTORY / "kvmesh"), "ask", "--json", "--url", echo_url, text]
    output = subprocess.check_output(command, encoding="utf-8")
    assert output.rstrip("\n").isprintable()
    assert r"a\u009b1m\u007fb" in output
