"""What `tideover verify` learns about one job."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from tideover.protocol.records import Outcome
from tideover.rank.verification.messages import Observation


class Position(NamedTuple):
    """A rank's position in the program. Set-up is step -1, and None is the code after `job.run`."""

    rank: int
    step: int | None

    def describe(self) -> str:
        """Return a text such as "rank 1, in step 7"."""
        if self.step is None:
            return f"rank {self.rank}, after job.run"
        return f"rank {self.rank}, in " + ("set-up" if self.step < 0 else f"step {self.step}")


class Sample(NamedTuple):
    """An observation after `fault_count` faults. `is_restored` if no step led to it."""

    fault_count: int
    rank: int
    is_restored: bool
    observation: Observation


@dataclass
class JobRecord:
    """One job, through all of its launches.

    Attributes:
        samples: In the order of their arrival.
        final_observations: By rank, the one at which `job.run` returns.
        lines: By rank and step, the lines as the user would have seen them.
        files: The digests of the published output files.
        writer_positions: Where each output file was last opened for writing.
        outside_writes: A description of each change outside the output directories.
        faults: A description of each fault that was injected.
        schedule_problem: Why a fault did not have its effect, or why the job had another one.
    """

    outcome: Outcome = field(default_factory=lambda: Outcome("stopped"))
    samples: list[Sample] = field(default_factory=list)
    final_observations: dict[int, Observation] = field(default_factory=dict)
    lines: dict[tuple[int, int], list[bytes]] = field(default_factory=dict)
    files: dict[str, str] = field(default_factory=dict)
    writer_positions: dict[str, Position] = field(default_factory=dict)
    outside_writes: list[str] = field(default_factory=list)
    faults: list[str] = field(default_factory=list)
    schedule_problem: str | None = None

    @property
    def step_count(self) -> int:
        """The number of steps after which `job.run` returned, or 0 if it did not."""
        return min((item.step for item in self.final_observations.values()), default=0)

    @property
    def is_truncated(self) -> bool:
        """Whether `job.run` returned before the program's own end."""
        return any(not item.is_ended for item in self.final_observations.values())


class IgnoredNames:
    """The values of `--ignore`. `*` matches any text, and a name covers its items or files."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self.patterns = list(patterns)
        self._expressions = [
            re.compile(re.escape(text.replace('"', "'")).replace(r"\*", ".*") + r"(?:$|[\[/'])")
            for text in self.patterns
        ]

    def __contains__(self, name: str) -> bool:
        return any(expression.match(name) for expression in self._expressions)
