"""Checks the verdict for recorded jobs, without processes."""

import pytest

from tideover.protocol.records import Outcome
from tideover.rank.verification.messages import Observation
from tideover.verify.record import IgnoredNames, JobRecord, Sample
from tideover.verify.schedules import choose_checkpoint_step
from tideover.verify.verdict import Verifier

STEP_COUNT = 12


def create_record(states=None, lines=(), restored_step=None, **fields):
    """Return one rank's job, in which a fault precedes step 6. `states` overrides by step."""
    samples = [
        Sample(
            int(step >= 6 and "faults" in fields),
            0,
            step == restored_step,
            Observation(step, False, (states or {}).get(step, {"state['u']": step}), {}, {}, {}),
        )
        for step in range(STEP_COUNT + 1)
    ]
    return JobRecord(
        **{"outcome": Outcome("finished"), **fields},
        samples=samples,
        final_observations={0: samples[-1].observation},
        lines={(0, STEP_COUNT): [line.encode() for line in lines]},
    )


def create_faulted(**fields):
    return create_record(faults=["a fault"], **fields)


def get_result(faulted, reference=None, repetition=None, ignored=()):
    class Runner:
        def run_reference(self, step_count):
            return reference or create_record()

        def run_with_faults(self, step_count):
            return faulted

        def run_repetition(self, step_count, ranks_by_step):
            return repetition or reference or create_record()

    verdict = Verifier(Runner(), IgnoredNames(ignored), lambda text: None).verify(None)
    return "\n".join([f"{verdict.result}: {verdict.summary}", *verdict.details])


def test_missing_fault_is_never_safe():
    assert get_result(create_faulted()).startswith("safe")
    faulted = create_faulted(schedule_problem="the job ended after 1 of 3 faults")
    assert get_result(faulted) == "not verified: the job ended after 1 of 3 faults"


def test_short_program_is_never_safe():
    reference = create_record()
    reference.final_observations[0] = reference.samples[9].observation
    assert get_result(None, reference).startswith("not verified: the program ended after 9 steps")


def test_failure_after_a_fault_is_not_safe():
    faulted = create_faulted(outcome=Outcome("failed", "KeyError"))
    assert get_result(faulted) == "not safe: the program failed after a fault.\nKeyError"


def test_failure_after_truncation_is_not_verified():
    reference = create_record(outcome=Outcome("failed", "rank 0 failed after job.run: KeyError"))
    assert get_result(None, reference).startswith("not verified: the program failed after it was")


def test_incomplete_load_is_named():
    result = get_result(create_faulted(states={6: {}}, restored_step=6))
    assert "rank 0, after the restore at step 6: state['u'] is missing\nload_state_dict()" in result


def test_difference_that_recurs_without_faults_is_not_blamed_on_them():
    result = get_result(
        create_faulted(states={7: {"state['u']": -1}}),
        repetition=create_record(states={9: {"state['u']": -2}}),
    )
    assert "not deterministic.\nFirst difference: rank 0, in step 8: state['u']" in result


@pytest.mark.parametrize(
    ("steps", "expected"),
    [([0, 1, 2], "safe"), ([0, 1, 2, 3], "in set-up"), ([1], "in step 0"), ([0, 2], "in step 1")],
)
def test_only_initial_contents_may_be_overwritten(steps, expected):
    result = get_result(create_faulted(states={step: {"state['u']": -1} for step in steps}))
    assert result.startswith("safe") if expected == "safe" else expected in result


@pytest.mark.parametrize(
    ("patterns", "is_safe"),
    [
        (['state["u"]', "*.log"], True),
        (["state", "logs"], True),
        (["state['u']"], False),
        (["sta", "log"], False),
        (["state", "logs/0"], False),
    ],
)
def test_ignored_names(patterns, is_safe):
    faulted = create_faulted(states={7: {"state['u']": -1}}, files={"logs/0.log": "1"})
    assert get_result(faulted, ignored=patterns).startswith("safe") == is_safe


@pytest.mark.parametrize(
    ("reference", "repetition", "faulted", "expected"),
    [
        (["sum 4 in 0.1 s"], ["sum 4 in 0.7 s"], ["sum 4 in 10.2 s"], "safe"),
        (["sum 4 in 0.1 s"], ["sum 4 in 0.7 s"], ["sum 5 in 0.1 s"], "printed 'sum 5 in 0.1 s'"),
        (["t 1", "t 2"], ["t 1", "t 3"], ["t 2", "t 2"], "safe"),
        (["busy 1", "end"], ["end"], ["busy 2", "busy 3", "end"], "safe"),
        (["end"], ["end"], [], "after job.run: printed nothing, expected 'end'"),
    ],
)
def test_printed_lines(reference, repetition, faulted, expected):
    result = get_result(
        create_faulted(lines=faulted),
        create_record(lines=reference),
        create_record(lines=repetition),
    )
    assert result.startswith("safe") if expected == "safe" else expected in result


def test_checkpoint_step_avoids_round_numbers():
    step = choose_checkpoint_step(range(100, 200))
    assert all(step % period and (step - 1) % period for period in (3, 4, 5, 7))
    assert (step - 1) % 2
