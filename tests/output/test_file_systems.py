"""Output files on file systems with short reads, or without timestamps for mapped writes."""

import subprocess
from textwrap import dedent

from tests.sandbox.harness import assert_equal_files, require_precondition, wait_until
from tests.sandbox.jobs import with_control
from tests.sandbox.mounts import UNSHARE, require_mount_namespaces
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference

# Each runs a command in a private mount namespace, with a file system on "$0/merged".
TMPFS_SCRIPT = 'mount -t tmpfs tmpfs "$0" && mkdir "$0/merged" && exec "$@"'
OVERLAY_SCRIPT = (
    'mount -t tmpfs tmpfs "$0" && mkdir "$0/lower" "$0/upper" "$0/work" "$0/merged" && '
    'mount -t overlay -o "lowerdir=$0/lower,upperdir=$0/upper,workdir=$0/work" overlay '
    '"$0/merged" && exec "$@"'
)
SHORT_READ_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

/* The first read of field.bin in a process returns 4096 bytes, as it does before a failed block. */
ssize_t preadv64v2(int descriptor, const struct iovec *vectors, int count, off64_t offset,
                   int flags) {
    static int is_done;
    char link[64], path[4096] = {0};
    ssize_t (*original)(int, const struct iovec *, int, off64_t, int) = dlsym(RTLD_NEXT, __func__);
    ssize_t size = original(descriptor, vectors, count, offset, flags);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (HAS_FAULT && !is_done && size > 4096 && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, "field.bin")) {
        is_done = 1;
        return 4096;
    }
    return size;
}
"""


@with_control
def test_memory_mapped_output_on_overlay_survives_reclaim(sandbox, has_fault):
    """STORE-3. The work directory is on overlayfs over tmpfs. That of the control is on tmpfs."""
    (directory := sandbox.root / "mount").mkdir()
    script = OVERLAY_SCRIPT if has_fault else TMPFS_SCRIPT
    prefix = (*UNSHARE, "sh", "-c", script, directory)
    require_mount_namespaces()
    sandbox.write_program(
        setup="""
        path = output_directory / f"series_{comm.rank}.npy"
        np.save(path, np.zeros(200))
        """,
        step=WAIT_FOR_GATE
        + dedent("""
        if step % 30 == 29:
            series = np.load(path, mmap_mode="r+")
            series[step] += state["u"][0]
            series.flush()
            del series
        """),
    )
    expected = run_reference(sandbox)
    options = ("--work-directory", directory / "merged", "--checkpoint-interval", "0.2s")
    agents = [sandbox.start_agent(*options, prefix=prefix) for _ in range(3)]
    status = require_precondition(sandbox.wait_for_step(32), "the job reaches step 32")
    sandbox.reclaim_node(status)
    require_precondition(wait_until(lambda: any(agent.has_exited() for agent in agents)), "an exit")
    open_gate(sandbox)
    exit_codes = sorted(agent.wait_for_exit() for agent in agents)
    assert exit_codes == [0, 0, 75]
    assert_equal_files(sandbox.read_output(), expected)


@with_control
def test_short_read_truncates_no_output_file(sandbox, has_fault):
    """STORE-6. A preloaded library emulates one short read."""
    end = """
    if comm.rank == 0:
        np.arange(100_000.0).tofile(output_directory / "field.bin")
    """
    sandbox.write_program(end=end, step_count=20)
    expected = sandbox.run_reference()
    library = sandbox.root / "short_read.so"
    options = ("-shared", "-fPIC", f"-DHAS_FAULT={has_fault:d}", "-o", library)
    subprocess.run(["cc", *options, "-xc", "-"], input=SHORT_READ_SOURCE, text=True, check=True)
    sandbox.environment["LD_PRELOAD"] = str(library)
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "field.bin")
