"""The mutants must keep matching the source."""

import pytest
from check_mutants import BUG_VARIABLE, BUGS, REPOSITORY, Bug, mutate_source


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_bug_applies_to_the_source(bug: Bug) -> None:
    source = (REPOSITORY / "crates" / bug.path).read_text()
    assert BUG_VARIABLE not in source
    assert BUG_VARIABLE in mutate_source(bug, source)
