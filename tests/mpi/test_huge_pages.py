"""A rank's static arrays have the advice for huge pages on request, also after a restore."""

import os

import pytest

from tests.harness.builds import build_model

pytestmark = pytest.mark.skipif(
    not os.path.exists("/sys/kernel/mm/transparent_hugepage"), reason="the kernel has no huge pages"
)

SECTIONS = {
    "declarations": "char field[9 << 20];",
    "step": "field[step << 20] = 1; if (step % 2 == 0) pass_gate();",
    "end": r"""
        FILE *maps = fopen("/proc/self/smaps", "r");
        char line[4096];
        unsigned long first, last, is_field = 0, address = (unsigned long)field + (4 << 20);
        while (fgets(line, sizeof line, maps))
            if (sscanf(line, "%lx-%lx", &first, &last) == 2) is_field = first <= address && address < last;
            else if (is_field && !strncmp(line, "VmFlags", 7) && !rank)
                fprintf(fopen("advice", "w"), "%d", strstr(line, " hg") != NULL);
    """,  # noqa: E501
}


@pytest.mark.parametrize(("tunables", "expected"), [("", b"0"), ("glibc.malloc.hugetlb=1", b"1")])
def test_advice_follows_the_tunable_through_faults(sandbox_job, tunables, expected):
    job = sandbox_job.job
    build_model(job, "c", 8, **SECTIONS)
    job.environment["GLIBC_TUNABLES"] = tunables
    sandbox_job.start(2, 1, "--exec", job.executable)

    sandbox_job.run_through_faults()
    sandbox_job.finish()

    assert job.read_output()["advice"] == expected
