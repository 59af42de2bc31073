"""Jobs that a release has stopped in its mode with process images go on with the same bits."""

import pytest

from tests.forwarding.released_job import ReleasedJob, build_executable
from tests.harness.builds import build_model
from tests.harness.commands import read_files

pytestmark = pytest.mark.usefixtures("kernel_support")


def write_inputs(job, texts):
    for name, text in texts.items():
        path = job.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


@pytest.mark.parametrize(("release", "library"), [("c9594b4c", "mpich"), ("6543837", "openmpi")])
def test_every_forwarded_call_gives_the_released_bits(job, release, library):
    """With 5 ranks, the order of a reduction shows in its result."""
    released = ReleasedJob(job, release)
    released.stop_release(1, 5, "--exec", build_executable(job, "calls.c", library=library))
    released.resume()
    released.finish_and_compare()


@pytest.mark.parametrize(
    ("release", "library", "flags"),
    [
        ("6543837", "mpich", ["-fallow-argument-mismatch"]),
        ("c9594b4c", "mpich", ["-DUSE_MPI_F08", "-DHAS_SUBARRAYS"]),
        ("c9594b4c", "openmpi", ["-DUSE_MPI"]),
    ],
)
def test_fortran_bindings(job, release, library, flags):
    released = ReleasedJob(job, release)
    executable = build_executable(job, "bindings.F90", *flags, library=library)
    released.stop_release(1, 3, "--exec", executable)
    released.resume()
    released.finish_and_compare()


def test_process_state_survives_faults_after_the_upgrade(job):
    write_inputs(job, {"input/forcing/values": "some forcing", "history.0": "not an input\n" * 999})
    job.environment |= {"LOW_PASS": "3", "MODEL_NAME": "a sealed value"}
    released = ReleasedJob(job, "c9594b4c")
    released.stop_release(
        2, 1, "--input", "input", "--exec", build_executable(job, "process_state.c")
    )
    released.resume()
    released.run_through_faults()
    released.finish_and_compare()


def test_fortran_units_and_threads_survive_faults_after_the_upgrade(job):
    write_inputs(job, {"case/model.nml": "&settings\n rate = 0.2\n/\n"})
    job.environment["OMP_NUM_THREADS"] = "2"
    released = ReleasedJob(job, "6543837")
    executable = build_executable(job, "units.f90", "-fopenmp")
    released.stop_release(2, 1, "--input", "case/model.nml", "--exec", executable)
    released.resume()
    released.run_through_faults()
    released.finish_and_compare()


def test_inputs_scratch_files_and_former_paths(job):
    """Addresses are not random, so the restorer starts where the image has its memory."""
    names = ("changed_before", "changed_after", "removed_before", "removed_after", "renamed")
    write_inputs(job, {f"input/{name}": f"the text of {name}\n" for name in (*names, "table")})
    write_inputs(job, {"outside": "outside 1\noutside 2\n", "stdin": "stdin 1\nstdin 2\n"})
    (job.directory / "input" / "link").symlink_to("table")
    prefix = ("setarch", "-R", "sh", "-c", 'ulimit -s "$(ulimit -Hs)"; exec "$@" < stdin', "sh")
    released, executable = ReleasedJob(job, "c9594b4c", prefix), build_executable(job, "files.c")
    released.stop_release(2, 1, "--input", "input", "--exec", executable, job.directory / "outside")
    released.resume()
    released.finish_and_compare()


def test_shared_directory(job):
    write_inputs(job, {"weight": "7", "factors": "abcdefghij"})
    (job.root / "shared").mkdir()
    options = ("--shared-directory", job.root / "shared")
    released, executable = ReleasedJob(job, "6543837"), build_executable(job, "shared_files.c")
    released.stop_release(2, 1, *options, "--input", ".", "--exec", executable)
    released.resume(omitted_words=options)
    released.finish_and_compare()


def test_variables_need_the_token_and_an_unread_credential_stays_out_of_the_store(job):
    job.environment |= {"SERVICE_PASSWORD": "a-unique-secret-value", "SETTING": "a-public-value"}
    job.environment["GRID_KEY"] = "a-parameter-that-looks-like-a-credential"
    sections = {
        "setup": 'char *key = getenv("GRID_KEY");',
        "step": "if (step == 2) pass_gate();",
        "end": 'file = fopen("values", "w"), fprintf(file, "%s %s", key, getenv("SETTING"));',
    }
    released = ReleasedJob(job, "c9594b4c")
    released.stop_release(1, 1, "--exec", build_model(job, "c", 3, **sections))
    launcher = released.resume(SETTING=None, TIDEOVER_TOKEN="another-token-of-a-user")
    assert launcher.wait() == 1, launcher.stderr
    assert "the variables SETTING need their original values" in launcher.stderr
    released.resume(SETTING=None)
    released.advance_to_gate(0)
    released.commit()
    # The job deletes objects meanwhile, which `read_files` does not tolerate.
    stored_bytes = b"".join(job.store.get(key) or b"" for key in job.store.list_keys(""))
    assert b"a-public-value" in stored_bytes
    assert b"a-unique-secret-value" not in stored_bytes
    released.finish_and_compare()


def test_input_that_ranks_have_in_two_versions_is_refused(job):
    write_inputs(job, {"table": "text"})
    setup = 'if (rank) open("table", O_RDONLY);'
    step = 'if (!rank && step == 2) truncate("table", 1); if (step == 3) pass_gate();'
    executable = build_model(job, "c", 4, setup=setup, step=step)
    released = ReleasedJob(job, "6543837")
    released.stop_release(1, 2, "--input", "table", "--exec", executable)
    stored_files = read_files(job.store_path)
    launcher = released.resume()
    assert launcher.wait() == 1, launcher.stderr
    assert "rank 1 cannot continue: its input 'table' is open" in launcher.stderr
    assert "tideover migrate run" in launcher.stderr
    assert read_files(job.store_path) == stored_files
