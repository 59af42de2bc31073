"""The verdict for given results of the runs."""

import dataclasses
from types import SimpleNamespace

import pytest

from tideover.protocol.records import Outcome
from tideover.verify.faults import FaultSchedule
from tideover.verify.printed_lines import describe_first_difference
from tideover.verify.result import IgnoredNames, Result
from tideover.verify.verdict import Verifier

FAILED = Outcome("failed", "rank 1 failed")


def create_result(**changes):
    result = Result(Outcome("finished"), 20, files={"a/b.nc": "1"}, faults=["a takeover"])
    return dataclasses.replace(result, **changes)


def get_verdict(faulted, reference=None, repetition=None, patterns=()):
    runner = SimpleNamespace(
        run_reference=lambda: reference or create_result(),
        run_with_faults=lambda _: faulted,
        run_repetition=lambda _: repetition or reference or create_result(),
    )
    return Verifier(runner, IgnoredNames(patterns), lambda _: None).verify(is_state_only=False)


def test_missing_fault_is_never_safe():
    assert get_verdict(create_result()).result == "safe"
    assert get_verdict(create_result(problem="it ended after 2 faults")).result == "not verified"


def test_program_without_results_is_never_safe():
    assert get_verdict(create_result(files={}), create_result(files={})).result == "not verified"


def test_failure_after_a_fault_is_not_safe():
    verdict = get_verdict(create_result(outcome=FAILED))
    assert verdict == ("not safe", "the job failed after a takeover.", ["rank 1 failed"])


def test_failure_after_truncation_is_not_verified():
    reference = create_result(outcome=FAILED, is_truncated=True)
    assert get_verdict(create_result(), reference).result == "not verified"


def test_difference_is_blamed_on_the_faults_only_if_it_does_not_recur_without_them():
    changed = create_result(files={"a/b.nc": "2"})
    assert get_verdict(changed).summary == "the results differ after the faults."
    assert "not deterministic" in get_verdict(changed, repetition=changed).summary


@pytest.mark.parametrize(
    ("pattern", "expected"), [("a", "safe"), ("*.nc", "safe"), ("a/b", "not safe")]
)
def test_ignored_names(pattern, expected):
    reference = create_result(files={"a/b.nc": "1", "c": "1"})
    faulted = create_result(files={"a/b.nc": "2", "c": "1"})
    assert get_verdict(faulted, reference, patterns=[pattern]).result == expected


def test_other_printed_line_is_not_safe():
    reference, faulted = (create_result(lines={0: [text]}) for text in (b"sum 1", b"sum 2"))
    assert "rank 0 printed 'sum 2', expected 'sum 1'" in get_verdict(faulted, reference).details[0]
    assert get_verdict(faulted, reference, patterns=["stdout"]).result == "safe"


@pytest.mark.parametrize(
    ("actual", "is_equal"),
    [
        ([b"sum 5 took 0.3"], True),
        ([b"sum 6 took 0.3"], False),
        ([], False),
        ([b"sum 5 took 0.1"] * 2, False),
    ],
)
def test_only_numbers_that_vary_without_faults_are_exempt(actual, is_equal):
    expected, repeated = {0: [b"sum 5 took 0.1"]}, {0: [b"sum 5 took 0.2"]}
    assert (describe_first_difference(expected, repeated, {0: actual}) is None) == is_equal


@pytest.mark.parametrize(
    ("changes", "expected_step"),
    [
        ({}, 4),
        ({"step_count": 9}, None),
        ({"longest_step_seconds": 50}, None),
        ({"longest_step_seconds": 50, "has_declared_steps": True}, 4),
    ],
)
def test_faults_follow_the_clock_unless_the_steps_span_the_run(changes, expected_step):
    reference = create_result(running_seconds=60, **changes)
    assert FaultSchedule(reference).first_gate_step == expected_step


def test_lines_that_vary_without_faults_are_no_evidence_by_themselves():
    def get_result(files):
        runs = (create_result(files=files, lines={0: [b"start", b"sum %d" % n]}) for n in range(3))
        return get_verdict(*runs)

    assert get_result({}).result == "not verified"
    assert get_result({"a": "1"}).result == "safe"
