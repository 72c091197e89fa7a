"""One test for each of the README's known issues. Each is expected to fail until its bug is fixed.

A case exits with 0 if the promise holds, with 1 if the bug shows, and otherwise if the run is invalid.
The cases need root, minutes or hundreds of nodes, so they run only with KVMESH_ALL_KNOWN_ISSUES=1.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY_DIRECTORY, REPOSITORY
from test_reproductions import MANIFEST

from bench.harness.lab_mesh import MODEL_PATH

CASE_DIRECTORY = Path(__file__).parent / "known_issues"
# These have `should_panic`, and run with the other Rust tests.
RUST_TESTS = {
    "W25": "colluding_origin_and_verifier_change_no_answer",
    "W1040": "known_limit_handover_by_two_members_of_three_survives_a_restored_card",
    "L31": "known_issue_name_returns_although_a_member_claims_its_withdrawal",
    "L39": "known_issue_edit_on_blank_cards_is_in_effect_although_its_clock_is_behind",
    "L52": "known_issue_interrupted_revocation_admits_no_further_name",
    "L270": "known_issue_review_of_old_closures_keeps_a_box_that_nobody_lists",
    "L401": "known_issue_last_edit_is_in_effect_although_boxes_of_0_7_0_have_confirmed_it",
    "P6": "known_issue_full_default_cache_on_a_slow_card_is_advertised_within_60_s_of_a_power_cut",
    "P102": "known_issue_transfer_fills_a_fast_link_that_reorders_packets",
    "P53": "known_issue_first_delta_leaves_a_box_that_begins_to_lose_90_percent_in_a_large_mesh",
}
CASES = {
    "H264": "simulator/power_cut_after_first_joins.hwmp.case.jsonl",
    "H44": "simulator/staggered_power_cut.py",
    "S28": "simulator/slow_lossy_join.case.jsonl",
    "P7": "simulator/packet_limit.py",
    "P990": "simulator/import_packet_limit.py",
    "P268": "simulator/queued_prompt_on_slow_flash.hwmp.case.jsonl",
    "P54": "../../crates/kvmesh-lab/tests/large_regressions/joining-boxes-resume-behind-slow-relays.case.jsonl",
    "P43": "simulator/slow_relay.case.jsonl",
}
FIXED_CASES = {
    "H21": "engine/memory_of_a_small_machine.py",
    "W50": "records/running_group_outdated_text.py",
}


class BrokenPromiseError(Exception):
    pass


def create_command(case_path: Path) -> list[str | Path]:
    if case_path.suffix == ".jsonl":
        routing = "hwmp" if ".hwmp" in case_path.suffixes else "free"
        return [BINARY_DIRECTORY / "kvmesh-lab", "fuzz", "--routing", routing, "--case", case_path]
    return [sys.executable, case_path]


# Not strict, because box IDs and timing are random.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
@pytest.mark.parametrize("bug_id", CASES)
def test_known_issue(bug_id: str) -> None:
    if not os.environ.get("KVMESH_ALL_KNOWN_ISSUES"):
        pytest.skip("requires KVMESH_ALL_KNOWN_ISSUES=1")
    environment = os.environ | {"KVMESH_BINARY_DIRECTORY": str(BINARY_DIRECTORY), "KVMESH_MODEL": str(MODEL_PATH)}
    command = create_command(CASE_DIRECTORY / CASES[bug_id])
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 1:
        raise BrokenPromiseError(result.stdout)
    assert result.returncode == 0, result.stdout


@pytest.mark.skipif(not os.environ.get("KVMESH_ALL_KNOWN_ISSUES"), reason="requires KVMESH_ALL_KNOWN_ISSUES=1")
@pytest.mark.parametrize("bug_id", FIXED_CASES)
def test_fixed_issue(bug_id: str) -> None:
    command = [sys.executable, str(CASE_DIRECTORY / FIXED_CASES[bug_id])]
    subprocess.run(command, env=os.environ | {"KVMESH_BINARY_DIRECTORY": str(BINARY_DIRECTORY)}, check=True)


def test_readme_lists_exactly_the_known_issues() -> None:
    section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    id_cells = re.findall(r"^\| ([A-Z]\d[^|]*)", section, re.MULTILINE)
    expected_ids = {*CASES, *RUST_TESTS, *MANIFEST["open"].values()}
    assert sorted(re.findall(r"[A-Z]\d+", " ".join(id_cells))) == sorted(expected_ids)
    assert all(any(REPOSITORY.glob(f"journal/bugs/{bug_id}-*.md")) for bug_id in expected_ids)
    assert all((CASE_DIRECTORY / name).is_file() for name in CASES.values())
    source = "".join(path.read_text() for path in REPOSITORY.glob("crates/**/*.rs"))
    for name in RUST_TESTS.values():
        assert re.search(rf"#\[should_panic.*\]\nfn {name}\(", source), name
