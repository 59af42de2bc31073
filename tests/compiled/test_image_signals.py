"""SIGTERM to every process of a node, as at a shutdown, does not change a model's result."""

import signal
import time

import pytest

from tests.compiled.slow_models import build_gated_model, start_gated_job
from tests.compiled.test_working_directory import CLIENT_SETUP, CLIENT_STEP, with_modes
from tests.sandbox.compiled_models import build_model, get_client_flags, run_reference, start_job
from tests.sandbox.harness import send_signal, wait_until


def find_node_processes(sandbox):
    status = sandbox.wait_for_step(5)
    return sandbox.list_node_processes(next(item for item in status["nodes"] if 0 in item["ranks"]))


@pytest.mark.parametrize("suffix", ["", "&"], ids=["foreground", "background"])
def test_child_that_ends_by_sigterm_to_its_node_is_started_again(sandbox, suffix):
    gate_path = sandbox.root / "gate"
    command = f"echo waiting; while [ -e {gate_path} ]; do sleep 0.1; done; echo 1 > result"
    step = f'if (step == 10 && !rank) system("({command}){suffix}");'
    end = 'while (!rank && access("result", F_OK)) usleep(10000);' if suffix else ""
    build_model(sandbox, "c", step=step, end=end, flags=("-w",))
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    processes = find_node_processes(sandbox)
    send_signal(processes, signal.SIGTERM)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_model_without_a_recent_child_discards_sigterm(sandbox):
    expected = build_gated_model(sandbox, setup='system("true");', flags=("-w",))
    launcher = start_gated_job(sandbox)
    models = [item for item in find_node_processes(sandbox) if item.name() == "model"]
    assert models
    send_signal(models, signal.SIGTERM)
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher, expected)
    assert not sandbox.read_summary()["interruptions"]


def start_waiting_job(sandbox):
    """Return the launcher, the expected output and the processes of the node of rank 0."""
    expected = run_reference(sandbox)
    (sandbox.root / "gate").touch()
    launcher = start_job(sandbox)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    return launcher, expected, find_node_processes(sandbox)


def test_reaped_child_from_vfork_is_started_again(sandbox):
    gate_path = sandbox.root / "gate"
    command = f"echo waiting; while [ -e {gate_path} ]; do sleep 0.1; done; echo 1 > result"
    step = f"""
    if (step == 10 && !rank) {{
        if (!vfork()) execl("/bin/sh", "sh", "-c", "{command}", NULL), _exit(1);
        wait(NULL), puts("reaped");
        while (!access("{gate_path}", F_OK)) usleep(10000);
    }}
    """
    build_model(sandbox, "c", declarations="#include <sys/wait.h>", step=step)
    launcher, expected, processes = start_waiting_job(sandbox)
    model = next(item for item in processes if item.name() == "model")
    send_signal(model.children(), signal.SIGTERM)
    assert wait_until(lambda: "reaped" in launcher.stdout_path.read_text())
    send_signal(processes, signal.SIGTERM)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


@with_modes
@pytest.mark.parametrize(
    "installation",
    [
        "signal(SIGTERM, count)",
        "sigset(SIGTERM, count)",
        "sigaction(SIGTERM, &(struct sigaction){.sa_handler = count}, 0)",
    ],
    ids=["signal", "sigset", "sigaction"],
)
def test_own_handler_of_sigterm_does_not_end_the_run(sandbox, uses_client, installation):
    declarations = """
    #include <signal.h>
    static volatile int signal_count;
    static void count(int number) { signal_count++; }
    """
    step = f"""
    if (step == 8) raise(SIGTERM), u += signal_count--;
    if (step == 10 && !rank) puts("waiting"), fflush(stdout);
    while (step == 10 && !access("{sandbox.root}/gate", F_OK)) usleep(10000);
    int is_stopped = signal_count;
    MPI_Allreduce(MPI_IN_PLACE, &is_stopped, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (is_stopped) step = 100;
    """
    build_model(
        sandbox,
        "c",
        100,
        declarations=declarations + '#include "tideover.h"' * uses_client,
        setup=f"{installation};" + CLIENT_SETUP * uses_client,
        step=step + CLIENT_STEP * uses_client,
        flags=[*get_client_flags(), "-D_GNU_SOURCE"],
    )
    launcher, expected, processes = start_waiting_job(sandbox)
    send_signal(processes, signal.SIGTERM)
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher, expected)


def test_client_model_rolls_back_if_its_child_handles_sigterm(sandbox):
    gate_path = sandbox.root / "gate"
    command = f"echo waiting; while [ -e {gate_path} ]; do sleep 0.1; done; echo 1 > result"
    step = f"""if (step == 10 && !rank) system("timeout 600 sh -c '{command}'");"""
    flags = ("-w", *get_client_flags(), "-include", "tideover.h")
    build_model(sandbox, "c", 100, setup=CLIENT_SETUP, step=step + CLIENT_STEP, flags=flags)
    launcher, expected, processes = start_waiting_job(sandbox)
    model = next(item for item in processes if item.name() == "model")
    children = model.children(recursive=True)
    # Stopped, they cannot end before the driver has examined them.
    send_signal(children, signal.SIGSTOP)
    send_signal(processes, signal.SIGTERM)
    assert wait_until(lambda: not model.is_running(), 60)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_client_model_rolls_back_if_it_has_just_reaped_a_child(sandbox):
    gate_path = sandbox.root / "gate"
    child = "timeout 600 sh -c 'echo waiting; exec sleep 600'"
    command = f"[ -e {gate_path} ] && exec {child}; echo 1 > result"
    step = f"""
    if (step == 10 && !rank) {{
        system("{command}"), puts("reaped"), fflush(stdout);
        while (!access("{gate_path}", F_OK)) usleep(10000);
    }}
    """
    flags = ("-w", *get_client_flags(), "-include", "tideover.h")
    build_model(sandbox, "c", 100, setup=CLIENT_SETUP, step=step + CLIENT_STEP, flags=flags)
    launcher, expected, processes = start_waiting_job(sandbox)
    model = next(item for item in processes if item.name() == "model")
    send_signal(model.children(), signal.SIGTERM)
    assert wait_until(lambda: "reaped" in launcher.stdout_path.read_text())
    send_signal(processes, signal.SIGTERM)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


@with_modes
@pytest.mark.parametrize(
    "poll",
    [
        "u += sigtimedwait(&signals, NULL, &(struct timespec){0}) > 0",
        "sigpending(&pending); if (sigismember(&pending, SIGTERM)) u += sigwaitinfo(&signals, 0)",
    ],
    ids=["sigtimedwait", "sigpending"],
)
def test_model_that_polls_for_sigterm_does_not_end_the_run(sandbox, uses_client, poll):
    setup = """
    sigset_t signals, pending;
    sigemptyset(&signals), sigaddset(&signals, SIGTERM), sigprocmask(SIG_BLOCK, &signals, NULL);
    """
    step = f"""
    if (step == 8) raise(SIGTERM);
    if (step == 10 && !rank) puts("waiting"), fflush(stdout);
    while (step == 10 && !access("{sandbox.root}/gate", F_OK)) usleep(10000);
    {poll};
    """
    build_model(
        sandbox,
        "c",
        100,
        declarations="#include <signal.h>\n" + '#include "tideover.h"' * uses_client,
        setup=setup + CLIENT_SETUP * uses_client,
        step=step + CLIENT_STEP * uses_client,
        flags=get_client_flags(),
    )
    launcher, expected, processes = start_waiting_job(sandbox)
    send_signal(processes, signal.SIGTERM)
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher, expected)


@pytest.mark.parametrize(
    ("section", "uses_client"),
    [
        ("step", True),
        ("end", True),
        ("end", False),
    ],
)
def test_model_rolls_back_if_its_child_gets_the_signal_first(sandbox, section, uses_client):
    gate_path = sandbox.root / "gate"
    command = f"[ -e {gate_path} ] && echo waiting && exec sleep 600; echo 1 > result"
    step = f'if (step == 100 && !rank) system("({command}) &");' * (section == "step")
    end = f'if (!rank) system("{command}");' * (section == "end")
    flags = ("-w", *(*get_client_flags(), "-include", "tideover.h") * uses_client)
    setup, step = CLIENT_SETUP * uses_client, step + CLIENT_STEP * uses_client
    build_model(sandbox, "c", 100, setup=setup, step=step, end=end, flags=flags)
    launcher, expected, _ = start_waiting_job(sandbox)
    processes = find_node_processes(sandbox)
    child = next(item for item in processes if item.name() == "sleep")
    gate_path.unlink()
    child.terminate()
    assert wait_until(lambda: not child.is_running())
    send_signal(processes, signal.SIGTERM)
    sandbox.assert_output(launcher, expected)


@pytest.mark.parametrize("uses_client", [False, True], ids=["images", "client"])
@pytest.mark.parametrize(
    "gap_seconds",
    [0.2, pytest.param(5, marks=pytest.mark.xfail(reason="EXEC-32: the job waits only 1 s"))],
)
def test_no_checkpoint_follows_a_child_that_got_the_signal_first(sandbox, uses_client, gap_seconds):
    gate_path = sandbox.root / "gate"
    command = f"[ -e {gate_path} ] && echo waiting && exec sleep 600; echo 1 > result"
    step = f'if (step == 50 && !rank) system("{command}");' + CLIENT_STEP * uses_client
    flags = ("-w", *(*get_client_flags(), "-include", "tideover.h") * uses_client)
    build_model(sandbox, "c", 100, 0.02, setup=CLIENT_SETUP * uses_client, step=step, flags=flags)
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox, "--checkpoint-interval", "1ms")
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    assert wait_until(lambda: "sleep" in (item.name() for item in find_node_processes(sandbox)))
    processes = find_node_processes(sandbox)
    gate_path.unlink()
    next(item for item in processes if item.name() == "sleep").terminate()
    time.sleep(gap_seconds)
    send_signal(processes, signal.SIGTERM)
    sandbox.assert_output(launcher, expected)
