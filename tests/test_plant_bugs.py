"""The planted bugs must keep matching the source."""

import pytest
from plant_bugs import BUG_VARIABLE, BUGS, REPOSITORY, Bug, plant_bug


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_bug_applies_to_the_source(bug: Bug) -> None:
    source = (REPOSITORY / "crates" / bug.path).read_text()
    assert BUG_VARIABLE not in source
    assert BUG_VARIABLE in plant_bug(bug, source)
