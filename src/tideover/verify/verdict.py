"""Decides whether a program is safe, and explains why not."""

from collections.abc import Callable
from typing import Literal, NamedTuple

from tideover.verify.comparison import Comparison, Difference, join_items
from tideover.verify.printed_lines import LineDifference, compare_lines
from tideover.verify.record import IgnoredNames, JobRecord, Position
from tideover.verify.runner import JobRunner
from tideover.verify.schedules import MIN_STEP_COUNT

MAX_PAUSE_COUNT = 3
STANDARD_OUTPUT_NAME = "stdout"
_STATE_ADVICE = (
    "Keep everything that a step changes and later code reads in the state: in its dict, or in "
    "both state_dict() and load_state_dict()."
)


class Verdict(NamedTuple):
    """`summary` completes a sentence that begins with `result`."""

    result: Literal["safe", "not safe", "not verified"]
    summary: str
    details: list[str]


class Verifier:
    """Runs a program without faults, with faults, and if they differ once more without."""

    def __init__(
        self,
        runner: JobRunner,
        ignored_names: IgnoredNames,
        show_message: Callable[[str], None],
        *,
        is_state_only: bool = True,
    ) -> None:
        self._runner, self._is_state_only = runner, is_state_only
        self._ignored_names = ignored_names
        self._show_message = show_message

    def verify(self, max_step_count: int | None) -> Verdict:
        """Return the first reason against the program, or that none was found."""
        self._show_message("running without faults")
        reference = self._runner.run_reference(max_step_count)
        if verdict := _check_uninterrupted(reference):
            return verdict
        if reference.step_count < MIN_STEP_COUNT:
            return Verdict(
                "not verified",
                f"the program ended after {reference.step_count} steps, and the faults need "
                f"{MIN_STEP_COUNT}.",
                ["Give it arguments that make it run longer."],
            )
        self._show_message(f"running the same {reference.step_count} steps with faults")
        faulted = self._runner.run_with_faults(reference.step_count)
        return _check_writes(faulted) or self._compare(reference, faulted)

    def _compare(self, reference: JobRecord, faulted: JobRecord) -> Verdict:
        comparison = Comparison(reference, self._ignored_names)
        difference = comparison.find_first_difference(faulted)
        if difference and not difference.fault_count:
            return _explain_nondeterminism(difference, comparison.list_unseeded_sources(faulted))
        is_finished = faulted.outcome.state == "finished"
        is_failed = faulted.outcome.state == "failed"
        variables = comparison.compare_last_variables(faulted) if is_finished or is_failed else {}
        has_lines = is_finished and STANDARD_OUTPUT_NAME not in self._ignored_names
        lines = compare_lines(reference, faulted) if has_lines else []
        volatile_variables: dict[tuple[int, str], str] = {}
        notes = []
        if difference or variables or lines:
            self._show_message("running without faults again, to find the cause of a difference")
            pauses = _choose_pauses(lines, reference.step_count)
            repetition = self._runner.run_repetition(reference.step_count, pauses)
            if own_difference := comparison.find_first_difference(repetition):
                sources = comparison.list_unseeded_sources(repetition)
                return _explain_nondeterminism(own_difference, sources)
            if verdict := _check_uninterrupted(repetition):
                return verdict
            volatile_variables = comparison.compare_last_variables(repetition)
            if names := list({f"`{name}`": None for _, name in volatile_variables}):
                notes.append(f"Not compared, since any two runs differ: {join_items(names, ', ')}.")
            if lines:
                notes.append(
                    "Not compared, since any two runs differ: parts of lines such as "
                    f"{_format_line(lines[0].expected or lines[0].actual)}."
                )
                lines = compare_lines(reference, faulted, repetition)
        if difference:
            sample, causes = difference.sample, variables
            if sample:
                earlier = comparison.compare_earlier_variables(faulted, sample)
                causes = {(sample.rank, name): text for name, text in earlier.items()}
            return _explain_difference(difference, faulted, causes, variables, volatile_variables)
        if is_failed:
            cause = f"after {faulted.faults[-1]}" if faulted.faults else "in its second run"
            details = [faulted.outcome.message, *_list_causes(variables, volatile_variables)]
            return Verdict("not safe", f"the program failed {cause}.", details)
        # Checkpoints omit only the variables that affect no result, and caches.
        if self._is_state_only and (texts := _list_variables(variables, volatile_variables)):
            return Verdict(
                "not safe",
                "steps change variables outside the state, and the faults left them with other "
                f"values after step {reference.step_count - 1}.",
                [*texts, _STATE_ADVICE, "For a cache or a scratch variable, pass --ignore NAME."],
            )
        if lines:
            return _explain_line(lines[0], reference.step_count)
        if faulted.schedule_problem:
            return Verdict("not verified", faulted.schedule_problem, [])
        if sources := comparison.list_unseeded_sources(faulted):
            notes.append(
                f"No seed was given to {join_items(sources, ' and ')}. That had no effect in these "
                "steps, but two jobs will differ if it has one later."
            )
        if patterns := self._ignored_names.patterns:
            notes.append(f"Not compared, because of --ignore: {', '.join(patterns)}.")
        return _describe_success(reference, faulted, notes)


def _check_writes(record: JobRecord) -> Verdict | None:
    if not record.outside_writes:
        return None
    return Verdict(
        "not safe",
        "the program writes outside job.output_directory.",
        [
            join_items(list(dict.fromkeys(record.outside_writes)), "\n"),
            "Such a file stays behind when its node is lost, and a rollback repeats its writes. "
            "Use a path below job.output_directory, and open input files for reading only.",
        ],
    )


def _check_uninterrupted(record: JobRecord) -> Verdict | None:
    if verdict := _check_writes(record):
        return verdict
    message = record.outcome.message
    if record.outcome.state == "failed" and record.is_truncated and "after job.run" in message:
        advice = "Give it arguments that make it end by itself within --steps."
        summary = f"the program failed after it was cut short at step {record.step_count}."
        return Verdict("not verified", summary, [message, advice])
    if record.outcome.state == "failed":
        return Verdict("not safe", "the program failed without any fault.", [message])
    return Verdict("not verified", record.schedule_problem, []) if record.schedule_problem else None


def _choose_pauses(lines: list[LineDifference], step_count: int) -> dict[int, int]:
    """Return the rank of the first difference of each printing statement, by its step."""
    first_lines = {line.template: line for line in reversed(lines)}
    chosen = sorted(first_lines.values(), key=lambda line: line.step)[:MAX_PAUSE_COUNT]
    return {min(max(line.step, 2), step_count - 1): line.rank for line in chosen}


def _explain_nondeterminism(difference: Difference, sources: list[str]) -> Verdict:
    advice = (
        "Look for a clock, a process id, random.Random() or os.urandom, uninitialised memory "
        "(numpy.empty), and a result that depends on the order of messages or threads. For a "
        "harmless difference, such as a time in a log, pass --ignore NAME."
    )
    if sources:
        advice = (
            f"No seed was given to {join_items(sources, ' and ')}. Through step 0 a missing seed "
            "comes from the job's id, so a job survives faults but no other job reproduces it. "
            "Later it comes from the system, and a repeated step draws other numbers. Give each "
            "generator a seed that includes the rank, and keep it in the state."
        )
    summary = "two runs differ without any fault, so the program is not deterministic."
    return Verdict("not safe", summary, [f"First difference: {difference.description}", advice])


def _explain_difference(
    difference: Difference,
    faulted: JobRecord,
    causes: dict[tuple[int, str], str],
    final_variables: dict[tuple[int, str], str],
    volatile_variables: dict[tuple[int, str], str],
) -> Verdict:
    details = [f"First difference: {difference.description}"]
    if difference.sample and difference.sample.is_restored:
        details.append("load_state_dict() must restore everything that state_dict() returns.")
    else:
        # Scratch arrays differ after a restore too, but not to the end unless results do.
        lasting = {key: text for key, text in causes.items() if key in final_variables}
        details += [*_list_causes(lasting | causes, volatile_variables), _STATE_ADVICE]
    fault = faulted.faults[difference.fault_count - 1] if difference.sample else "the faults"
    return Verdict("not safe", f"the results differ after {fault}.", details)


def _list_causes(
    variables: dict[tuple[int, str], str], volatile_variables: dict[tuple[int, str], str]
) -> list[str]:
    texts = _list_variables(variables, volatile_variables)
    heading = "Variables outside the state that differed before (some may be scratch):"
    return [heading, *texts] if texts else []


def _list_variables(
    variables: dict[tuple[int, str], str], volatile_variables: dict[tuple[int, str], str]
) -> list[str]:
    """Describe each name on its first rank, without those that differ between any two runs."""
    volatile_names = {name for _, name in volatile_variables}
    texts: dict[str, str] = {}
    for (rank, name), text in variables.items():
        if name not in volatile_names:
            texts.setdefault(name, f"rank {rank}: {text}")
    return [join_items(list(texts.values()), "\n")] if texts else []


def _explain_line(line: LineDifference, step_count: int) -> Verdict:
    position = Position(line.rank, None if line.step >= step_count else line.step)
    return Verdict(
        "not safe",
        "the program prints something else with faults.",
        [
            f"First difference: {position.describe()}: printed {_format_line(line.actual)}, "
            f"expected {_format_line(line.expected)}",
            _STATE_ADVICE,
            f"If that is harmless, pass --ignore {STANDARD_OUTPUT_NAME}.",
        ],
    )


def _format_line(line: bytes | None) -> str:
    return "nothing" if line is None else repr(line.decode(errors="replace")[:200])


def _describe_success(reference: JobRecord, faulted: JobRecord, notes: list[str]) -> Verdict:
    count = reference.step_count
    if reference.is_truncated:
        notes.append(
            f"The program was cut short. What it first does from step {count} on is not tested: "
            "raise --steps, or shorten its intervals."
        )
    return Verdict(
        "safe",
        f"in each of {count} steps, the state of {len(reference.final_observations)} rank(s) and "
        f"{len(reference.files)} output file(s) were identical to an uninterrupted run's, through",
        [*(f"- {fault}" for fault in faulted.faults), *notes],
    )
