"""Decides whether a program is safe, and explains why not."""

from collections.abc import Callable
from typing import Literal, NamedTuple

from tideover.verify.printed_lines import describe_first_difference
from tideover.verify.result import IgnoredNames, Result, list_differences
from tideover.verify.runner import JobRunner

MAX_LISTED_COUNT = 5
STANDARD_OUTPUT_NAME = "stdout"
_IGNORE_ADVICE = "For a harmless difference, such as a time in a log, pass --ignore NAME."


class Verdict(NamedTuple):
    """`summary` completes a sentence that begins with `result`."""

    result: Literal["safe", "not safe", "not verified"]
    summary: str
    details: list[str]


class Verifier:
    """Runs a program without faults, with faults, and if they differ once more without."""

    def __init__(
        self, runner: JobRunner, ignored_names: IgnoredNames, show_message: Callable[[str], None]
    ) -> None:
        self._runner = runner
        self._ignored_names = ignored_names
        self._show_message = show_message

    def verify(self, *, is_state_only: bool) -> Verdict:
        """Return the first reason against the program, or that none was found."""
        self._show_message("running without faults; --steps shortens it")
        reference = self._runner.run_reference()
        if verdict := _check_uninterrupted(reference):
            return verdict
        if is_state_only and not (reference.has_declared_steps and reference.step_count > 1):
            return Verdict("not verified", "--state-only needs two steps of job.run.", [])
        self._show_message(f"running the same {reference.step_count} steps with faults")
        faulted = self._runner.run_with_faults(reference)
        if faulted.outcome.state == "failed":
            cause = f"after {faulted.faults[-1]}" if faulted.faults else "in its second run"
            return Verdict("not safe", f"the job failed {cause}.", [faulted.outcome.message])
        notes: list[str] = []
        if verdict := self._compare_faulted(reference, faulted, notes):
            return verdict
        if faulted.problem:
            advice = "Give it arguments that make it run longer."
            return Verdict("not verified", f"{faulted.problem}.", [advice])
        if is_state_only:
            if verdict := self._compare_restarted(reference):
                return verdict
            faulted.faults.append(f"a new job from the state of step {reference.step_count // 2}")
        return self._describe_success(reference, faulted, notes)

    def _compare_faulted(
        self, reference: Result, faulted: Result, notes: list[str]
    ) -> Verdict | None:
        differences = list_differences(reference, faulted, self._ignored_names)
        has_lines = STANDARD_OUTPUT_NAME not in self._ignored_names
        if not differences and not (has_lines and reference.lines != faulted.lines):
            return None
        self._show_message("running without faults again, to find the cause of a difference")
        repetition = self._runner.run_repetition(reference)
        if verdict := _check_uninterrupted(repetition):
            return verdict
        if own_differences := list_differences(reference, repetition, self._ignored_names):
            advice = (
                "Look for a generator without a seed, a clock, uninitialised memory, and a result "
                f"that depends on the order of messages or threads. {_IGNORE_ADVICE}"
            )
            summary = "two runs differ without any fault, so the program is not deterministic."
            return Verdict("not safe", summary, [*_shorten(own_differences), advice])
        line = describe_first_difference(reference.lines, repetition.lines, faulted.lines)
        if has_lines and line:
            differences.append(f"{STANDARD_OUTPUT_NAME}: {line}")
        if differences:
            advice = f"Look for a coarse clock, and for an outside service. {_IGNORE_ADVICE}"
            summary = "the results differ after the faults."
            return Verdict("not safe", summary, [*_shorten(differences), advice])
        if not (
            reference.state or any(name not in self._ignored_names for name in reference.files)
        ):
            advice = "Let the program write its result to a file, or print no times."
            summary = "the only results are printed lines, which differ without any fault."
            return Verdict("not verified", summary, [advice])
        notes.append("Printed text that differs between any two runs was not compared.")
        return None

    def _compare_restarted(self, reference: Result) -> Verdict | None:
        step = reference.step_count // 2
        self._show_message(f"running {step} steps, and the others as a new job from their state")
        restarted = self._runner.run_restart(step)
        cause = f"--restart-from with --state-only at step {step}"
        if restarted.outcome.state == "failed":
            return Verdict("not safe", f"{cause} failed.", [restarted.outcome.message])
        if differences := list_differences(reference, restarted, self._ignored_names):
            advice = "Keep everything that a step changes and later code reads in the state."
            summary = f"the results differ after {cause}."
            return Verdict("not safe", summary, [*_shorten(differences), advice])
        return None

    def _describe_success(self, reference: Result, faulted: Result, notes: list[str]) -> Verdict:
        counts = {
            "output file(s)": sum(name not in self._ignored_names for name in reference.files),
            "printed line(s)": sum(map(len, reference.lines.values()))
            * (STANDARD_OUTPUT_NAME not in self._ignored_names),
            "state(s)": len(reference.state),
        }
        if reference.state_problem:
            notes.append(f"The state was not compared: {reference.state_problem}")
        if reference.is_truncated:
            notes.append(
                f"What the program first does from step {reference.step_count} on is not tested: "
                "raise --steps, or shorten its intervals."
            )
        if patterns := self._ignored_names.patterns:
            notes.append(f"Not compared, because of --ignore: {', '.join(patterns)}.")
        if not any(counts.values()):
            return Verdict("not verified", "the program left nothing to compare.", notes)
        items = ", ".join(f"{count} {name}" for name, count in counts.items() if count)
        return Verdict(
            "safe",
            f"after {reference.step_count} steps, {items} equal an uninterrupted run's, through",
            [*(f"- {fault}" for fault in faulted.faults), *notes],
        )


def _check_uninterrupted(result: Result) -> Verdict | None:
    if result.outcome.state == "failed" and result.is_truncated:
        advice = "Give it arguments that make it end by itself within --steps."
        summary = f"the program failed after job.run was ended at step {result.step_count}."
        return Verdict("not verified", summary, [result.outcome.message, advice])
    if result.outcome.state == "failed":
        return Verdict("not safe", "the job failed without any fault.", [result.outcome.message])
    return Verdict("not verified", f"{result.problem}.", []) if result.problem else None


def _shorten(texts: list[str]) -> list[str]:
    rest = [f"and {len(texts) - MAX_LISTED_COUNT} more"] if texts[MAX_LISTED_COUNT:] else []
    return [*texts[:MAX_LISTED_COUNT], *rest]
