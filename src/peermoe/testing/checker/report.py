"""The result of a check."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Violation:
    rule: str  # the promise and the rule's name, such as "P2 merged_twice"
    message: str


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    # What was checked and what was undecidable, so that an empty check cannot look like a pass.
    counts: Counter[str] = field(default_factory=Counter)

    def add_violation(self, rule: str, message: str) -> None:
        self.violations.append(Violation(rule, message))
