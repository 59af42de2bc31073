"""What only looks like a node's fault or a divergence has no lasting effect."""

import re
from contextlib import closing

from tests.sandbox.harness import require_precondition, wait_until
from tests.sandbox.jobs import require_step, start_file_server
from tests.sandbox.loopback_s3 import LoopbackServer, RemoteBucket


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
