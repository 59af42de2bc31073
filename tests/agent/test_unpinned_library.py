"""`--cpu-level` with a library that selects its code by the CPU's own flags."""

from pathlib import Path

from tests.harness.mounts import UNSHARE
from tests.harness.operations import require_success


def test_library_that_selects_other_code_after_a_resume_is_exact_or_stops_the_job(job):
    """The library reads /proc/cpuinfo, and the last step is the first to call it."""
    (job.directory / "kernel.c").write_text("""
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
    compiler = job.start_process("gcc", "-shared", "-fPIC", "-o", "kernel.so", "kernel.c")
    require_success(compiler, "the library is built")
    job.write_program(
        setup='import ctypes; library = ctypes.CDLL("./kernel.so")',
        step='if step == 199: gate.pass_gate(comm); state["u"] += library.get_lane_count()',
    )
    expected, options = job.run_reference(), ("--cpu-level", "x86-64-v2")
    first = job.start_model(*options)
    job.wait_for_step(10)
    require_success(job.try_command("stop"), "the job stops")
    first.wait()
    path = job.root / "cpuinfo"
    path.write_text(Path("/proc/cpuinfo").read_text().replace(" sse2 ", " sse2 avx10 "))
    prefix = (*UNSHARE, "sh", "-c", 'mount --bind "$0" /proc/cpuinfo && exec "$@"', path)
    job.assert_output_or_error(job.start_process(*prefix, *first.process.args), expected, "CPU")
