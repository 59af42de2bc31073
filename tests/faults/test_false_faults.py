"""What only looks like a node's fault or a divergence has no lasting effect."""

import gc
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from tests.sandbox.harness import require_precondition, send_signal, wait_until
from tests.sandbox.jobs import read_last_record, require_step, require_success, start_file_server
from tests.sandbox.loopback_s3 import LoopbackServer, RemoteBucket
from tideover.node.startup.program import Program, compute_identity


def test_memory_error_of_the_program_fails_the_job(sandbox):
    sandbox.write_program(step="if step == 20: np.empty(10**15)")
    launcher = sandbox.start_launcher("--nodes", 1)
    assert launcher.wait_for_exit() == 1
    assert sandbox.get_status()["state"] == "failed", launcher.describe_result()
    assert launcher.stderr_path.read_text().count("evicting") <= 2


def test_corrupt_download_of_step_digests_is_no_divergence(sandbox):
    sandbox.write_program()
    expected = sandbox.run_reference()
    server, is_armed, corrupted_keys = RemoteBucket(start_file_server(sandbox)), False, set()
    # A key of the state in MessagePack, and the first byte of its digest.
    pattern = re.compile(rb"(state\['u'\]...)(.)", re.DOTALL)

    def handle_request(request):
        response = server.send_request(request)
        if is_armed and request.key.startswith("digests/") and request.key not in corrupted_keys:
            response.body, count = pattern.subn(
                lambda match: match[1] + bytes([match[2][0] ^ 1]), response.body
            )
            corrupted_keys.update([request.key] if count else [])
        return response

    with closing(LoopbackServer(handle_request)) as proxy:
        directory, sandbox.store = sandbox.root / "store", proxy.url
        options = ("--checkpoint-interval", "1h", "--store-interval", "1h")
        sandbox.start_launcher(*options)
        require_step(sandbox, 20)
        paths = list(directory.glob("job/digests/*/*"))
        sizes = [path.stat().st_size for path in paths]
        sandbox.run_tideover("checkpoint")
        wait_until(
            lambda: all(p.stat().st_size > size for p, size in zip(paths, sizes, strict=True))
        )
        sandbox.job_commands[0].kill()
        sandbox.job_commands[0].wait()
        is_armed = True
        launcher = sandbox.start_launcher(*options)
        exit_code = launcher.wait_for_exit()
    require_precondition(corrupted_keys, "a download is corrupted")
    assert exit_code == 0, launcher.describe_result()
    sandbox.store = directory
    sandbox.assert_output(launcher, expected)


def test_corrupt_download_of_an_index_does_not_fail_an_import(sandbox):
    sandbox.write_program(step_count=10)
    server, corrupted_keys = RemoteBucket(start_file_server(sandbox)), set()
    require_success(sandbox.start_launcher(), "the source finishes")

    def handle_request(request):
        response = server.send_request(request)
        is_index = request.target.startswith("/next/") and "/index/" in request.key
        if is_index and b'"digest"' in response.body and request.key not in corrupted_keys:
            corrupted_keys.add(request.key)
            response.body = re.sub(rb'"digest":"....', b'"digest":"0000', response.body)
        return response

    sandbox.write_program(step_count=20)
    with closing(LoopbackServer(handle_request)) as proxy:
        sandbox.store = proxy.url
        launcher = sandbox.start_launcher("--job", "next", "--restart-from", "job")
        exit_code = launcher.wait_for_exit()
    require_precondition(corrupted_keys, "a download is corrupted")
    assert exit_code == 0, launcher.describe_result()


def test_check_accepts_a_resume_after_a_kill_during_the_flush_of_a_failed_job(sandbox):
    sandbox.write_program(
        setup='state["large"] = np.random.default_rng(0).random(500_000)',
        step=f"assert step != 40 or os.path.exists('{sandbox.root}/repaired')",
        step_count=50,
    )
    launcher = sandbox.start_launcher("--store-bandwidth", "500kB/s")
    wait_until(lambda: read_last_record(sandbox).get("failure"))
    send_signal(sandbox.list_own_processes(), signal.SIGKILL)
    launcher.wait()
    require_precondition(not read_last_record(sandbox).get("outcome"), "the run has no outcome")
    (sandbox.root / "repaired").touch()
    require_success(sandbox.start_launcher(), "the resume finishes")
    check = sandbox.run_tideover("check")
    assert check.returncode == 0, check.stdout_path.read_text()


def test_concurrent_scans_of_the_program_agree(tmp_path):
    """The callback makes threads switch inside the parser, as a finalizer can."""

    def switch_threads(*_):
        time.sleep(0.0005)

    def scan_program(depth):
        return scan_program(depth - 1) if depth else compute_identity(program, [])

    (path := tmp_path / "model.py").write_text("x = [[[[(1, 2)] * 3]]]\n" * 2000)
    program = Program(str(path), False, ())
    gc.callbacks.append(switch_threads)
    try:
        with ThreadPoolExecutor(4) as executor:
            identities = list(executor.map(scan_program, range(8)))
    finally:
        gc.callbacks.remove(switch_threads)
    assert identities == [identities[0]] * 8
