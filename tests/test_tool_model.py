"""A model that is trained for tools: what it writes is never replaced."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import pytest
from conftest import BINARY_DIRECTORY

from bench.audit.output_cases import OutputCase, create_case
from bench.audit.output_checks import VIOLATIONS, check_case, judge_output, run_tool_model

THERMOSTAT_CASE = OutputCase(
    seed=0,
    mode="format",
    is_ollama=False,
    is_streamed=False,
    messages=[],
    schema={
        "type": "object",
        "properties": {"celsius": {"type": "number", "minimum": 16}, "room": {"enum": ["hall"]}, "note": {}},
    },
    expected_name="turn_on",
    offered_name="turn_on",
    expected_values={},
)


@pytest.fixture(scope="module")
def tool_model_url() -> Iterator[str]:
    with run_tool_model(BINARY_DIRECTORY) as url:
        yield url


# Masking would replace a value in each. They cover all modes and both APIs, streamed and not.
@pytest.mark.parametrize("seed", [7, 10, 26, 45, 49, 59])
def test_output_is_what_the_model_writes_without_a_grammar(tool_model_url: str, seed: int) -> None:
    result = check_case(tool_model_url, create_case(seed))
    assert result.reference is not None and result.verdict not in VIOLATIONS, result


@pytest.mark.parametrize(
    ("reference", "actual", "expected_verdict"),
    [
        ({"celsius": 5}, {"celsius": 30}, "substituted"),
        ({"celsius": None}, {"celsius": 30}, "substituted"),
        ({"note": "do not"}, {"note": "do"}, "substituted"),
        ({"note": [1, 2]}, {"note": [1]}, "substituted"),
        ({"note": 1, "celsius": 20}, {"note": 1}, "substituted"),
        ({"note": 1}, {"note": 1, "celsius": 20}, "substituted"),
        ({"celsius": 20}, None, "refused although valid"),
        ({"celsius": 5}, {"celsius": 5}, "returned although invalid"),
        ({"celsius": 5}, None, "refused"),
        ({"room": "garage"}, {"room": "hall"}, "choice"),
        ({"level": 20}, {"celsius": 20}, "substituted"),
        ({"celsius": "20"}, {"celsius": 20}, "conversion"),
        ({"celsius": "warm"}, {"celsius": 20}, "substituted"),
        ({"note": 1, "celsius": None}, {"note": 1}, "conversion"),
    ],
)
def test_checker_distinguishes_choices_from_substitutions(reference: Any, actual: Any, expected_verdict: str) -> None:
    assert judge_output(THERMOSTAT_CASE, reference, actual) == expected_verdict


def test_checker_allows_no_choice_in_a_call() -> None:
    reference, actual = ({"name": name, "arguments": {}} for name in ["turn_off", "turn_on"])
    verdicts = [judge_output(replace(THERMOSTAT_CASE, mode=mode), reference, actual) for mode in ["auto", "strict"]]
    assert verdicts == ["substituted", "substituted"]
