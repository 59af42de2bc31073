"""The stack of a stalled rank is printed, and that never crashes the rank."""

from tests.harness.commands import poll_until


def test_stack_of_rank_that_stalls_in_native_code_is_printed(job):
    job.write_program(
        setup="""
        import ctypes

        def wait_for_data():
            ctypes.PyDLL(None).read(os.pipe()[0], ctypes.create_string_buffer(1), 1)
        """,
        step="if step == 2: wait_for_data()",
    )
    launcher = job.start_model("--nodes", 1, "--spares", 0, "--step-timeout", "16s")
    assert poll_until(lambda: "in wait_for_data" in launcher.stderr)


def test_stack_dump_does_not_call_handler_of_program(job):
    job.write_program(
        setup="import signal\nsignal.signal(signal.SIGUSR2, lambda *_: os.write(2, b'handled\\n'))",
        step="if step == 2: time.sleep(600)",
    )
    launcher = job.start_model("--nodes", 1, "--spares", 0, "--step-timeout", "16s")
    path = launcher.stderr_path
    assert poll_until(lambda: "in advance" in path.read_text() or "handled" in path.read_text())
    assert "handled" not in path.read_text()
