"""The mutants must keep matching the source."""

import pytest

from bench.audit.commands.mutants import BUG_VARIABLE, BUGS, Bug, mutate_source
from bench.harness.lab_mesh import REPOSITORY


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_bug_applies_to_the_source(bug: Bug) -> None:
    source = (REPOSITORY / "crates" / bug.path).read_text()
    assert BUG_VARIABLE not in source
    assert BUG_VARIABLE in mutate_source(bug, source)
