"""Decides whether a compiled model's restart is exact, from runs with and without restarts."""

import os
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tideover.agent.supervisor_messages import LinesPrinted
from tideover.archive.export import export_restart_files
from tideover.archive.reader import StoredJob
from tideover.errors import ConfigurationError
from tideover.launcher.cluster import Observer
from tideover.launcher.launcher import run_job
from tideover.launcher.settings import ClusterSettings
from tideover.output.comparison import compare_contents, compute_file_digest
from tideover.protocol import history
from tideover.rank.compiled.verification_schedule import BOUNDARIES_NAME, SCHEDULE_NAME, Schedule
from tideover.rank.verification import DIRECTORY_VARIABLE
from tideover.verify.comparison import join_items
from tideover.verify.record import IgnoredNames
from tideover.verify.verdict import STANDARD_OUTPUT_NAME, Verdict

_RESTART_ADVICE = (
    "The restart files must hold everything that later steps use, including the running sums of "
    "time means, and a restarted model must append to its files. --ignore accepts a difference."
)
_NUMBER = re.compile(rb"[+-]?(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eEdD][+-]?[0-9]+)?")

# The number of occurrences of each (rank, text).
_Lines = Counter[tuple[int, bytes]]


@dataclass
class _Run(Observer):
    """What one job produced. `problem` is empty if it finished without a recovery."""

    problem: str = ""
    has_failed: bool = False
    steps: list[int] = field(default_factory=list)
    files: dict[str, str] = field(default_factory=dict)
    lines: _Lines = field(default_factory=Counter)

    def handle_entry(self, entry: history.AnyEntry) -> None:
        if isinstance(entry, history.RecoveryStarted):
            self.problem = self.problem or f"the job had to recover: {entry.reason}"

    async def handle_lines(self, *batch: LinesPrinted) -> None:
        self.lines.update((item.rank, line) for item in batch for line in item.lines)


def choose_restart_steps(steps: Sequence[int], *, may_restart_at_end: bool) -> tuple[int, ...]:
    """Spread restarts over the boundaries `steps`. Of two consecutive ones, one splits a mean."""
    count = len(steps)
    indices = {0, 1, count // 3, count // 2, count // 2 + 1, 3 * count // 4, count - 2, count - 1}
    return tuple(
        steps[index] for index in sorted(indices & {*range(count - 1 + may_restart_at_end)})
    )


class ModelVerifier:
    """`settings` needs a directory store. A job that is stopped raises `KeyboardInterrupt`."""

    def __init__(
        self,
        settings: ClusterSettings,
        directory: Path,
        ignored_names: IgnoredNames,
        show_message: Callable[[str], None],
    ) -> None:
        self._settings = settings
        self._directory = directory
        self._ignored_names = ignored_names
        self._show_message = show_message

    def verify(self, end_step: int | None) -> Verdict:
        """Run the model to its exit, or to its first boundary from `end_step` on."""
        self._show_message("running without restarts" + "; --steps shortens it" * (not end_step))
        reference = self._run("reference", Schedule(end_step=end_step))
        if reference.problem:
            return Verdict("not verified", "the run without restarts failed", [reference.problem])
        if len(reference.steps) < 2:
            summary = "the model reported no step before its last, so it cannot be restarted"
            return Verdict("not verified", summary, ["Shorten its restart interval."])
        is_complete = end_step is None or reference.steps[-1] < end_step
        steps = choose_restart_steps(reference.steps, may_restart_at_end=is_complete)
        description = f"restarts at the steps {', '.join(map(str, steps))}"
        self._show_message(f"running with {description}")
        restarted = self._run("restarts", Schedule(steps, end_step))
        if restarted.has_failed:
            summary = f"the job failed with {description}"
            return Verdict("not safe", summary, [restarted.problem])
        if restarted.problem:
            return Verdict("not verified", "a run was disturbed", [restarted.problem])
        differences = self._compare_files(reference, restarted)
        missing_lines = self._list_missing_lines(reference, restarted)
        notes = ["A time mean was checked only if the model wrote it by then."]
        if differences or missing_lines:
            self._show_message("running without restarts again, to find the cause of a difference")
            repetition = self._run("repetition", Schedule(end_step=end_step))
            if repetition.problem:
                return Verdict("not verified", "the repeated run failed", [repetition.problem])
            variations = self._compare_files(reference, repetition)
            details = [text for name, text in differences.items() if name not in variations]
            if missing_lines:
                details += _describe_lines(reference.lines, repetition.lines, restarted.lines)
                notes.append(
                    "Printed values that vary between runs were not compared, as in "
                    f"{missing_lines[0][1].decode(errors='replace')!r}."
                )
            if details:
                summary = f"the results differ after {description}"
                return Verdict("not safe", summary, [join_items(details, "\n"), _RESTART_ADVICE])
            if variations:
                details = [join_items([*variations.values()], "\n")]
                details.append("If the cause is a time or a host name, pass the file to --ignore.")
                return Verdict("not safe", "two runs without restarts differ", details)
        file_count = sum(name not in self._ignored_names for name in reference.files)
        if not file_count:
            return Verdict("not verified", "the model wrote no file that could be compared", [])
        summary = f"{file_count} files are identical at step {reference.steps[-1]} after "
        return Verdict("safe", summary + description, notes)

    def _run(self, job_name: str, schedule: Schedule) -> _Run:
        directory, run = self._directory / job_name, _Run()
        node = replace(self._settings.node, job_name=job_name)
        directory.mkdir()
        (directory / SCHEDULE_NAME).write_bytes(msgspec.json.encode(schedule))
        (directory / BOUNDARIES_NAME).touch()
        os.environ[DIRECTORY_VARIABLE] = str(directory)
        try:
            with open(os.devnull, "wb") as null_file:
                result = run_job(replace(self._settings, node=node), [run], null_file.fileno())
        finally:
            del os.environ[DIRECTORY_VARIABLE]
        if result.outcome.state == "stopped":
            raise KeyboardInterrupt
        if result.outcome.state == "failed":
            run.problem, run.has_failed = result.outcome.message, True
            return run
        run.steps = sorted({*map(int, (directory / BOUNDARIES_NAME).read_text().split())})
        run.files = _hash_files(Path(node.store_location, job_name, "output"), "*")
        job, exported = StoredJob(node.store_location, job_name, None), directory / "restart"
        try:
            export_restart_files(
                job.open_checkpoint(), exported, range(job.rank_count), lambda _: None
            )
        except ConfigurationError:  # The model has no restart files.
            return run
        # Those in the working directory are output at the end.
        run.files |= _hash_files(exported, "*/client/**/*")
        return run

    def _compare_files(self, expected: _Run, actual: _Run) -> dict[str, str]:
        """Changed files come first: some models also write an initial state at each restart."""
        problems = compare_contents(expected.files, actual.files)
        return {
            name: f"{name} {problems[name]}"
            for name in sorted(problems, key=lambda name: (problems[name], name))
            if name not in self._ignored_names
        }

    def _list_missing_lines(self, expected: _Run, actual: _Run) -> list[tuple[int, bytes]]:
        """A restarted model may print further lines."""
        if STANDARD_OUTPUT_NAME in self._ignored_names:
            return []
        return list(expected.lines - actual.lines)


def _describe_lines(reference: _Lines, repetition: _Lines, restarted: _Lines) -> list[str]:
    """Describe the first missing line. Fields that vary in any run, like times, are ignored."""
    expected, repeated = _count_fields(reference), _count_fields(repetition)
    stable_fields = {key for key, values in expected.items() if values == repeated[key]}

    def select_stable_fields(rank: int, line: bytes) -> tuple[int | bytes, ...]:
        fields = _split_fields(line)
        return rank, *(
            text for index, text in enumerate(fields) if (fields[0], index) in stable_fields
        )

    available = Counter(select_stable_fields(*item) for item in (restarted - reference).elements())
    for rank, line in (reference - restarted).elements():
        key = select_stable_fields(rank, line)
        available[key] -= 1
        if available[key] < 0 and (_split_fields(line)[0], 0) in stable_fields:
            text = line.decode(errors="replace")
            return [f"{STANDARD_OUTPUT_NAME} of rank {rank} lacks the line {text!r}"]
    return []


def _split_fields(line: bytes) -> list[bytes]:
    """Return the template of `line`, with a placeholder for each number, and then the numbers."""
    return [b"".join(_NUMBER.sub(b"#", line).split()), *_NUMBER.findall(line)]


def _count_fields(lines: _Lines) -> defaultdict[tuple[bytes, int], _Lines]:
    """Return the values of each (template, field index)."""
    values: defaultdict[tuple[bytes, int], _Lines] = defaultdict(Counter)
    for (rank, line), count in lines.items():
        fields = _split_fields(line)
        for index, text in enumerate(fields):
            values[fields[0], index][rank, text] += count
    return values


def _hash_files(root: Path, pattern: str) -> dict[str, str]:
    paths = filter(Path.is_file, root.rglob(pattern))
    return {str(path.relative_to(root)): compute_file_digest(path) for path in paths}
