"""What libraries keep between steps is saved, even if it only reaches the output."""

import subprocess
from pathlib import Path

import numpy as np

from tests.end_to_end import gated_jobs as gated

OPTIONS = [*gated.FREQUENT_CHECKPOINTS, "--store-interval", "1s"]


def test_sums_in_libraries_survive_a_reclaim_a_kill_and_a_stop(job, tmp_path):
    library, source = tmp_path / "libmodel.so", gated.PROGRAMS / "native_model.c"
    (runtime,) = Path(np.__file__).parents[1].glob("numpy.libs/libgfortran*")
    subprocess.run(["cc", "-shared", "-fPIC", source, runtime, "-o", library], check=True)
    late_library, text = tmp_path / "late.so", b"double s; double add_value(double x){return s+=x;}"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", late_library], input=text, check=True
    )
    program = [gated.PROGRAMS / "native_model.py", library, late_library]
    gated.start_gated(job, 2, 1, *OPTIONS, *program)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    gated.reclaim(job, source)
    victim = gated.find_node(gated.wait_for_progress(job, source), 0)
    gated.kill(victim)
    gated.wait_for_progress(job, victim)
    job.launcher.process.terminate()
    assert job.launcher.wait() == 130
    first_errors = job.launcher.stderr
    gated.start_gated(job, 2, 1, "--spares", 0, *OPTIONS, *program)
    gated.wait_for_progress(job, spare_count=0)

    gated.finish_and_compare(job, 2, *program)
    assert "`total` in libmodel.so" in first_errors
    assert "checkpoints omit the native object behind `late_result`" in first_errors
