"""A resume on a machine with other resource limits."""

from tests.harness.operations import require_success


def test_resume_with_lower_descriptor_limit_names_it_and_loses_nothing(job):
    job.write_program(step="if step == 199: gate.pass_gate(comm)")
    expected, first = job.run_reference(), job.start_model()
    job.wait_for_step(10)
    require_success(job.try_command("stop"), "the job stops")
    first.wait()

    limited = job.start_process("prlimit", "--nofile=1024", *first.process.args)

    assert limited.wait() == 1
    assert "`ulimit -Hn`" in limited.stderr
    assert "Traceback" not in limited.stderr
    job.assert_output(job.start_process(*first.process.args), expected)
