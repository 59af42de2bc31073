"""An item that a step omits after `job.discard` never enters the result."""


def test_k12_late_omission_after_discard(sandbox):
    """Step 30 and later ones omit an item. The job discards its contents at a checkpoint."""
    sandbox.write_program(
        setup="""
        levels = [job.create_array(1 << 20, float) for _ in range(2)]
        state["field"] = levels[0]
        """,
        step="""
        target = levels[1] if state["field"] is levels[0] else levels[0]
        job.discard(target)
        start = 1 if step >= 30 else 0
        target[start:] = state["field"][start:] + 1
        state["field"] = target
        state["u"] += target[0]
        """,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--checkpoint-interval", "1s")
    sandbox.assert_output_or_error(launcher, expected, "failed: .*discard")


def test_late_omission_in_array_that_restore_leaves_out(sandbox):
    """The omitted item would keep its value from step 29, which no checkpoint holds."""
    sandbox.write_program(
        setup="work = np.zeros(8)",
        step="""
        job.discard(work)
        work[1 if step >= 30 else 0 :] = step
        if step == 199:
            state["u"] += work[0]
        """,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.run_with_reclaim(), expected, "failed: .*discard")
