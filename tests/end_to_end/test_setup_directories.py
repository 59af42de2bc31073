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
