"""`--cpu-level` with a library that selects its code by the CPU's own flags."""

from pathlib import Path

import pytest

from tests.sandbox.jobs import require_step, require_success
from tests.sandbox.mounts import UNSHARE


@pytest.mark.xfail(reason="K17: only known libraries are pinned or compared", strict=False)
def test_library_that_selects_other_code_after_a_resume_is_exact_or_stops_the_job(sandbox):
    """The library reads /proc/cpuinfo, and the last step is the first to call it."""
    (sandbox.current_directory / "kernel.c").write_text("""
        #include <stdio.h>
        #include <string.h>
        int get_lane_count(void) {
            char word[256];
            int lane_count = 4;
            FILE *file = fopen("/proc/cpuinfo", "r");
            while (fscanf(file, "%255s", word) == 1) if (!strcmp(word, "avx10")) lane_count = 8;
            return fclose(file), lane_count;
        }
    """)
    compiler = sandbox.start_command("gcc", "-shared", "-fPIC", "-o", "kernel.so", "kernel.c")
    require_success(compiler, "the library is built")
    sandbox.write_program(
        setup='import ctypes; library = ctypes.CDLL("./kernel.so")',
        step='if step == 199: state["u"] += library.get_lane_count()',
    )
    expected, options = sandbox.run_reference(), ("--cpu-level", "x86-64-v2")
    first = sandbox.start_launcher(*options)
    require_step(sandbox, 10)
    require_success(sandbox.run_tideover("stop"), "the job stops")
    first.wait_for_exit()
    path = sandbox.root / "cpuinfo"
    path.write_text(Path("/proc/cpuinfo").read_text().replace(" sse2 ", " sse2 avx10 "))
    prefix = (*UNSHARE, "sh", "-c", 'mount --bind "$0" /proc/cpuinfo && exec "$@"', path)
    sandbox.assert_output_or_error(sandbox.start_command(*prefix, *first.args), expected, "CPU")
