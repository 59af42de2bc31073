"""The fixtures that run jobs, and settings that shorten the suite. See journal/suite-time.md."""

import compileall
import contextlib
import fcntl
import gc
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hypothesis
import pytest

import tideover
from tests.harness.driver import RANK_VARIABLES, JobDriver
from tests.harness.loopback_s3 import S3Endpoint
from tests.harness.sandbox_job import SandboxJob
from tideover.forwarding import build as forwarding_build
from tideover.mpi.interface import build as client_build
from tideover.native import build as native_build

# No installation can remove these causes.
HARDWARE_SKIP_REASONS = (
    "needs x86-64-v3",
    "needs CPUID faulting",
    "a binding is visible only with two CPUs",
    "needs namespaces and /dev/fuse",
)

# These have the longest tests among those that run a job.
SLOW_DIRECTORIES = ("verify", "veros", "compatibility", "corpus", "faults", "end_to_end")

# By default, an example that takes over 200 ms fails, and each run draws other examples.
hypothesis.settings.register_profile(
    "repeatable",
    deadline=None,
    derandomize=True,
    database=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("repeatable")


def pytest_xdist_auto_num_workers():
    """By default pytest-xdist also counts the cores that this process may not use."""
    return len(os.sched_getaffinity(0))


def pytest_addoption(parser):
    parser.addoption("--fail-on-skip", action="store_true", help="a skipped test fails the run")


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if not session.config.getoption("--fail-on-skip") or hasattr(session.config, "workerinput"):
        return
    for report in reporter.stats.get("skipped", []):
        if not report.longrepr[2].endswith(HARDWARE_SKIP_REASONS):
            reporter.write_line(f"\nunexpected skip of {report.nodeid}: {report.longrepr[2]}")
            session.exitstatus = pytest.ExitCode.TESTS_FAILED


def pytest_configure(config):
    # Under `nohup`, the tests' commands would inherit an ignored SIGHUP, and rightly keep it.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    # MPICH's waiting ranks otherwise spin, and most tests have more ranks than cores.
    os.environ.setdefault("MPIR_CVAR_ENABLE_HEAVY_YIELD", "1")
    # Where PYTHONDONTWRITEBYTECODE is set, every command would compile the package again.
    if not hasattr(config, "workerinput"):
        compileall.compile_dir(Path(tideover.__file__).parent, quiet=1)
        # A sandbox cannot write these, and a test's timeouts do not allow for a compilation.
        builds = (native_build, client_build, forwarding_build)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda module: module.build_libraries(), builds))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """An `exclusive` test waits until no other runs. The wait precedes its timeout."""
    with open(__file__) as lock_file:
        is_exclusive = item.get_closest_marker("exclusive")
        fcntl.flock(lock_file, fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
        try:
            return (yield)
        finally:
            fcntl.flock(lock_file, fcntl.LOCK_UN)  # A forked child may still have the descriptor.


def pytest_collection_modifyitems(items):
    """Workers take the tests in this order, so that no long test starts near the end."""

    def get_sort_key(item):
        directory = item.path.parent.name
        return (
            bool(item.get_closest_marker("exclusive")),
            "job_root" not in item.fixturenames,
            (*SLOW_DIRECTORIES, directory).index(directory),
        )

    items.sort(key=get_sort_key)


def pytest_collection_finish():
    """Each full garbage collection would otherwise traverse every library that a test imports."""
    gc.freeze()


@pytest.fixture(autouse=True, scope="session")
def set_rank_variables():
    """With a rank's variables, a command starts neither a second interpreter nor BLAS threads.

    test_rank_environment.py and test_packaging.py run the commands without them.
    """
    os.environ.update(RANK_VARIABLES)


@pytest.fixture(scope="session")
def kernel_support():
    """Skip unless this user may create namespaces and mount a FUSE file system in them."""
    user_options = ["--user", "--map-root-user"] if os.geteuid() else []
    command = ["unshare", *user_options, "--mount", "--pid", "--fork", "--mount-proc", "true"]
    if subprocess.run(command).returncode or not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("needs namespaces and /dev/fuse")


@pytest.fixture
def job_root(request, tmp_path_factory):
    """A job's store and nodes take up to gigabytes, so only a failed test keeps them."""
    path, failure_count = tmp_path_factory.mktemp("root"), request.session.testsfailed
    yield path
    if request.session.testsfailed == failure_count:
        shutil.rmtree(path, ignore_errors=True)


@pytest.fixture
def job(tmp_path, job_root):
    with contextlib.closing(JobDriver(tmp_path, job_root)) as driver:
        yield driver
    driver.print_logs()  # pytest shows this after a failure.


@pytest.fixture
def sandbox_job(kernel_support, job):
    return SandboxJob(job)


@pytest.fixture
def s3(job, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    endpoint = S3Endpoint(job)
    yield endpoint
    job.kill_processes()
    endpoint.close()
