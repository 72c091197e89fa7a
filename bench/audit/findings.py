"""Counts the trials and violations of each promise."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

MAX_PRINTED_LENGTH = 600


@dataclass
class Findings:
    trial_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    # For promises with a deadline, which shows the margin.
    max_delays_s: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    # The dishonest node's own wrong answers, which show that its forged files were valid.
    forged_answer_count: int = 0

    def add_trial(self, promise: str, is_kept: bool, description: str, delay_s: float = 0) -> None:
        self.trial_counts[promise] += 1
        self.max_delays_s[promise] = max(self.max_delays_s[promise], delay_s)
        if not is_kept:
            self.violations[promise].append(description)

    def print_results(self) -> None:
        for promise, trial_count in sorted(self.trial_counts.items()):
            violations = self.violations.get(promise, [])
            heading = f"{promise}: {len(violations)} violations in {trial_count} trials"
            if delay_s := self.max_delays_s[promise]:
                heading += f", longest delay {delay_s:.1f} s"
            print(heading, *(violation[:MAX_PRINTED_LENGTH] for violation in violations[:5]), sep="\n    ")
