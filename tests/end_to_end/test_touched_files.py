"""After job.run, a rank changes the times of another rank's file that it has only listed."""

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults


def test_touched_file_of_another_rank_keeps_its_content(sandbox):
    sandbox.write_program(
        step="""
        for name in "abcd" * comm.rank:
            (output_directory / f"part_{name}").write_text(f"{name} {step}")
        """,
        end="""
        comm.Barrier()
        if not comm.rank:
            import ctypes
            (output_directory / "part_a").chmod(0o644)
            appended, renamed, linked, native = sorted(output_directory.glob("part_*"))
            os.link(linked, link := output_directory / "link")
            appended.touch(), renamed.touch(), link.touch()
            ctypes.CDLL(None).utime(bytes(native), None)
            renamed.rename(output_directory / "renamed")
            for path in (appended, native):
                with path.open("a") as file:
                    file.write(link.read_text())
        """,
        step_count=3,
    )
    assert_finishes_without_faults(sandbox)


@pytest.mark.xfail(reason="OUT-8: a linked placeholder is not identified again", strict=False)
def test_link_to_a_natively_touched_file_of_another_rank_has_its_content(sandbox):
    sandbox.write_program(
        step='if comm.rank: (output_directory / "part").write_text(str(step))',
        end="""
        comm.Barrier()
        if not comm.rank:
            os.system(f"cd {output_directory} && touch -c part && ln part link")
        """,
        step_count=3,
    )
    assert_finishes_without_faults(sandbox)
