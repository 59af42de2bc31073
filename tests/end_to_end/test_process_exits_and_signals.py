"""Programs that use `os._exit`, signal handlers or child processes."""

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults, assert_survives_reclaim


def test_message_that_is_left_before_os_exit_is_an_error(job):
    end = "if comm.rank == 0: time.sleep(0.5); comm.send(1, 1)\nos._exit(0)"
    job.write_program(end=end, step_count=2)
    launcher = job.start_model()
    assert launcher.wait() == 1, launcher.describe_result()
    assert "message" in launcher.stderr


def test_rehearsal_accepts_steps_that_use_results_of_children(job):
    job.write_program(
        setup='import subprocess\npath = output_directory / f"value_{comm.rank}"',
        step="""
        os.system(f"echo {step} > {path}")
        state["u"] += int(path.read_text()) + int(subprocess.getoutput(f"echo {step}"))
        try:
            subprocess.run(["false"], check=True)
        except subprocess.CalledProcessError as error:
            state["u"] += error.returncode
        """,
    )
    assert_survives_reclaim(job)


@pytest.mark.xfail(reason="K31: a signal interrupts the wait for the file monitor", strict=False)
def test_handler_without_sa_restart_does_not_fail_native_open(job):
    job.write_program(
        setup="""
        import ctypes, signal
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGALRM, libc.getpid)
        libc.siginterrupt(signal.SIGALRM, 1)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        for _ in range(2000):
            descriptor = libc.open(b"model.py", os.O_RDONLY)
            state["u"] += descriptor < 0
            libc.close(descriptor)
        signal.setitimer(signal.ITIMER_REAL, 0)
        """,
        step_count=2,
    )
    assert_finishes_without_faults(job)
