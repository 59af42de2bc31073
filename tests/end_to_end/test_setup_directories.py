"""Directories that set-up creates outside the output directory."""

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.jobs import stop_and_resume_job


def test_resume_accepts_directory_named_with_urandom(sandbox):
    sandbox.write_program(setup="import os\nos.mkdir(os.urandom(8).hex())")
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=12), expected)


def test_replacement_accepts_its_directory_and_gets_the_errors_that_it_handles(sandbox):
    sandbox.write_program(
        setup="""
        import pathlib, random
        (directory := pathlib.Path(f"scratch_{random.getrandbits(40)}")).mkdir()
        try:
            os.makedirs(directory)
        except FileExistsError:
            increment = 1
        """,
        step="state['u'] += increment",
    )
    assert_survives_reclaim(sandbox)


def test_resume_finds_scratch_files_with_a_broadcast_uuid(sandbox):
    sandbox.write_program(
        setup="""
        import glob, tempfile, uuid
        prefix = f"{tempfile.gettempdir()}/{comm.bcast(uuid.uuid4())}_{comm.rank}_"
        """,
        step="np.save(f'{prefix}{step}.npy', step)",
        end="np.save(output_directory / f'count_{comm.rank}.npy', len(glob.glob(f'{prefix}*')))",
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=12), expected)


def test_relaunch_before_the_first_commit_accepts_its_directory(sandbox):
    sandbox.write_program(
        setup="""
        os.makedirs(f"results/rank_{comm.rank}")
        comm.Barrier()
        if float(sys.argv[1]) > 0.003 and comm.rank and not os.access("killed", os.F_OK):
            open("killed", "w").close()
            os.kill(os.getpid(), 9)
        """,
        step_count=5,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)
    assert (sandbox.current_directory / "killed").exists()


def test_first_launch_refuses_the_directory_of_an_earlier_job(sandbox):
    sandbox.write_program(setup='os.makedirs(f"results/rank_{comm.rank}")', step_count=2)
    assert sandbox.start_launcher("--spares", 0).wait_for_exit() == 0
    launcher = sandbox.start_launcher("--spares", 0, "--fresh")
    assert launcher.wait_for_exit() == 1
    assert "FileExistsError" in launcher.stderr_path.read_text()
