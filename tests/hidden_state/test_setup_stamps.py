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


def test_inserted_stamp_leaves_other_items_to_each_process(sandbox):
    sandbox.write_program(
        setup="""
        marker = os.readlink("/proc/self")
        command, values = [marker], []
        command.append(str(time.time_ns()))
        values.append(marker)
        values.append(time.time_ns())
        """,
        end="assert command[0] == values[0] == marker",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_path_that_steps_build_again_equals_that_of_setup(sandbox):
    sandbox.write_program(
        setup="""
        stamp = str(time.time_ns())
        os.mkdir(directory := f"work_{stamp}")
        open(output_directory / stamp, "w").close()
        os.remove(output_directory / stamp)
        """,
        step='assert directory == f"work_{stamp}"',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_stamp_from_setdefault_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        options = {"marker": (marker := os.readlink("/proc/self"))}
        options.setdefault("seed", time.time_ns())
        state["copy"] = options["seed"]
        """,
        end='assert options == {"marker": marker, "seed": state.pop("copy")}',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
