"""A stamp that set-up takes from the clock stays the same in a replacement."""

from tests.sandbox.fault_runs import assert_survives_reclaim


def test_stamp_in_names_of_two_loggers_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import logging
        state["stamp"] = stamp = str(time.time_ns())
        loggers = logging.getLogger(f"model_{stamp}"), logging.getLogger(f"output_{stamp}")
        """,
        end='assert stamp == state["stamp"]',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
