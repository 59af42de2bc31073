"""A model finds in its working directory what it would under mpiexec, or the job names the file."""

import os

import pytest

from tests.compiled.test_inexact_restarts import build_client_model
from tests.sandbox.compiled_models import (
    JOB_TIMEOUT_SECONDS,
    build_model,
    get_client_flags,
    run_job,
    run_reference,
    start_job,
)
from tests.sandbox.harness import wait_until
from tests.sandbox.jobs import kill_nodes

# From step 60 on, each step takes a second while the file $GATE_PATH exists.
GATE = 'if (step > 60 && getenv("GATE_PATH") && !access(getenv("GATE_PATH"), F_OK)) sleep(1);'
CLIENT_SETUP = """
const char *directory = tideover_get_restart_directory();
if (directory) {
    sprintf(path, "%s/state", directory);
    if (fscanf(file = fopen(path, "r"), "%d %la", &step, &u) != 2) return 1;
    fclose(file);
}
"""
CLIENT_STEP = """
if ((directory = tideover_begin_checkpoint(step, step == 100))) {
    sprintf(path, "%s/state", directory);
    fprintf(file = fopen(path, "w"), "%d %a", step, u);
    fclose(file);
    tideover_end_checkpoint();
}
"""
with_modes = pytest.mark.parametrize("uses_client", [False, True], ids=["images", "client"])


def build_gated_model(sandbox, uses_client, setup="", step="", end=""):
    build_model(
        sandbox,
        "c",
        step_count=100,
        step_seconds=0.01,
        declarations='#include "tideover.h"' * uses_client,
        setup=setup + CLIENT_SETUP * uses_client,
        step=GATE + step + CLIENT_STEP * uses_client,
        end=end,
        flags=get_client_flags(),
    )


def run_with_resume(sandbox, *options, prefixes=((), ()), before_resume=lambda: None):
    (gate_path := sandbox.root / "gate").touch()
    sandbox.environment["GATE_PATH"] = str(gate_path)
    options += ("--ignore-file", gate_path)
    launcher = start_job(sandbox, *options, prefix=prefixes[0])
    assert sandbox.wait_for_step(40), launcher.describe_result()
    sandbox.run_tideover("stop")
    launcher.wait_for_exit()
    gate_path.unlink()
    before_resume()
    launcher = start_job(sandbox, *options, prefix=prefixes[1])
    launcher.wait_for_exit(JOB_TIMEOUT_SECONDS)
    return launcher


def assert_error(launcher, text):
    assert launcher.returncode == 1, launcher.describe_result()
    assert text in launcher.stderr_path.read_text()


@with_modes
def test_logs_and_later_files_of_the_run_directory_are_no_inputs(sandbox, uses_client):
    (sandbox.current_directory / "data").write_text("parameters\n")
    build_gated_model(sandbox, uses_client, step='u += access("notes.txt", F_OK) * (step < 0);')
    expected = run_reference(sandbox)
    launcher = run_with_resume(
        sandbox,
        *("--input", ".", "--ignore-file", "notes.txt"),
        prefixes=[
            ("bash", "-o", "pipefail", "-c", f'"$@" 2>&1 | cat | tee {name}', "bash")
            for name in ("first.log", "second.log")
        ],
        before_resume=(sandbox.current_directory / "plot.png").touch,
    )
    sandbox.assert_output(launcher, expected)


@with_modes
def test_input_keeps_its_time_if_the_original_gets_another(sandbox, uses_client):
    """A node's own copy of the original would have another time too."""
    (path := sandbox.current_directory / "control.txt").write_text("5\n")
    os.utime(path, (1000, 1000))
    step = 'struct stat status; stat("control.txt", &status); u += status.st_mtime;'
    build_gated_model(sandbox, uses_client, step=step)
    expected = run_reference(sandbox)
    launcher = run_with_resume(sandbox, "--input", path, before_resume=path.touch)
    sandbox.assert_output(launcher, expected)


@with_modes
def test_links_between_inputs_stay_links(sandbox, uses_client):
    directory = sandbox.current_directory
    (directory / "case").mkdir()
    (directory / "current").symlink_to("case")
    (directory / "case" / "mask").write_text("1\n")
    for rank in range(2):
        (directory / f"wind.{rank}").write_text("0\n")
        (directory / f"forcing.{rank}").symlink_to(f"wind.{rank}")
    step = r"""
        double wind, mask;
        sprintf(path, "wind.%d", rank);
        fprintf(file = fopen(path, "w"), "%d\n", step);
        fclose(file);
        sprintf(path, "forcing.%d", rank);
        if (fscanf(file = fopen(path, "r"), "%lf", &wind) != 1 || fclose(file)) return 1;
        if (fscanf(file = fopen("current/mask", "r"), "%lf", &mask) != 1 || fclose(file)) return 1;
        u += wind * mask;
    """
    build_gated_model(sandbox, uses_client, step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_with_resume(sandbox, "--input", "."), expected)


def test_resume_with_images_refuses_an_added_shared_directory(sandbox):
    build_model(sandbox, "c", end="return 1;")
    assert run_job(sandbox).returncode == 1
    launcher = run_job(sandbox, "--shared-directory", sandbox.root / "shared")
    assert_error(launcher, "--shared-directory was not set")


@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_input_that_a_wrapper_script_edits_is_no_output(sandbox, is_shared):
    (sandbox.current_directory / "data.in").write_text("parameters\n")
    build_gated_model(sandbox, uses_client=True)
    expected = run_reference(sandbox)
    model_path = sandbox.root / "model"
    program_path = model_path.rename(sandbox.root / "program")
    model_path.write_text(f"#!/bin/sh\nsleep 0.$PMI_RANK; sed -i s/p/q/ data.in; {program_path}\n")
    model_path.chmod(0o755)
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    sandbox.assert_output(run_with_resume(sandbox, "--input", "data.in", *options), expected)


def test_input_keeps_the_edit_that_a_wrapper_script_makes_once(sandbox):
    (sandbox.current_directory / "data.in").write_text("b")
    step = 'u += fgetc(file = fopen("data.in", "r")), fclose(file);'
    build_gated_model(sandbox, uses_client=True, step=step)
    expected = run_reference(sandbox) | {"done.0": b"", "done.1": b""}
    (sandbox.current_directory / "data.in").write_text("a")
    model_path = sandbox.root / "model"
    program_path = model_path.rename(sandbox.root / "program")
    edit = "[ -e done.$PMI_RANK ] || { sed -i s/a/b/ data.in; touch done.$PMI_RANK; }"
    model_path.write_text(f"#!/bin/sh\n{edit}; exec {program_path}\n")
    model_path.chmod(0o755)
    sandbox.assert_output(run_with_resume(sandbox, "--input", "data.in"), expected)


def test_wrapper_script_gets_again_the_input_that_it_removes(sandbox):
    (sandbox.current_directory / "data.in").write_text("parameters\n")
    build_gated_model(sandbox, uses_client=True)
    expected = run_reference(sandbox)
    model_path = sandbox.root / "model"
    program_path = model_path.rename(sandbox.root / "program")
    model_path.write_text(f"#!/bin/sh\nrm data.in && exec {program_path}\n")
    model_path.chmod(0o755)
    sandbox.assert_output(run_with_resume(sandbox, "--input", "data.in"), expected)


@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_real_path_of_the_directory_stays_valid(sandbox, is_shared):
    setup = r"""
        char directory[2048];
        if (fscanf(file = popen("pwd -P", "r"), "%2047[^\n]", directory) != 1) return 1;
        pclose(file);
    """
    step = r"""
        struct stat status;
        sprintf(path, "echo %d >> %s/series.%d", step, directory, rank);
        if (step % 20 == 0 && system(path)) return 1;
        sprintf(path, "%s/series.%d", directory, rank);
        if (!stat(path, &status)) u += status.st_size;
        u += chmod(path, 0600) + utimensat(AT_FDCWD, path, NULL, 0);
    """
    build_gated_model(sandbox, uses_client=False, setup=setup, step=step)
    expected = run_reference(sandbox)
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    sandbox.assert_output(run_with_resume(sandbox, *options), expected)


@pytest.mark.parametrize(
    "statement",
    [
        'u += system("cat *.txt 2> /dev/null");',
        'rename("river.txt", "used.dat");',
        'DIR *directory = opendir("."); while (readdir(directory)) u++; closedir(directory);',
        'u += !fopen("river.txt", "r"); if (!rank) fclose(fopen("river.txt", "w"));',
        "u += system(\"find . -name '*.txt' > names\");",
    ],
    ids=["wildcard", "rename", "listing", "read and rewrite", "find"],
)
def test_missed_file_of_the_launch_directory_is_reported(sandbox, statement):
    (sandbox.current_directory / "river.txt").write_text("2.5\n")
    build_model(sandbox, "c", setup=f"if (!rank) {{ {statement} }}")
    assert_error(run_job(sandbox), "river.txt")


@pytest.mark.parametrize("call", ["access(path, F_OK)", '!fopen(path, "r")'], ids=["test", "open"])
def test_missed_file_in_the_parent_of_getcwd_is_reported(sandbox, call):
    (sandbox.root / "river.txt").write_text("2.5\n")
    setup = f"""strcpy(strrchr(getcwd(path, 4000), '/'), "/river.txt"); u += {call};"""
    build_model(sandbox, "c", setup=setup)
    assert_error(run_job(sandbox), "'../river.txt'")


def test_find_with_a_pattern_that_matches_no_missed_file_is_allowed(sandbox):
    (sandbox.current_directory / "river.txt").write_text("2.5\n")
    build_model(sandbox, "c", setup="u += system(\"find . -name '*.tmp' ! -name 'r*' -delete\");")
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_output_of_an_earlier_run_is_no_missed_input(sandbox):
    (sandbox.current_directory / "final.0").write_text("earlier\n")
    build_model(sandbox, "f90")
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.parametrize(
    "statement",
    [
        'close(open("history", O_RDONLY));'
        'u += read(open("history", O_RDWR | O_CREAT | O_TRUNC, 0644), path, 8);',
        'close(open("history", O_RDWR | O_CLOEXEC)); fclose(fopen("history", "w"));',
        'u += system("ls > /dev/null");',
    ],
    ids=["as NetCDF", "as Fortran's deletion", "listing by a tool"],
)
def test_use_of_an_output_name_is_no_missed_input(sandbox, statement):
    (sandbox.current_directory / "history").write_text("earlier\n")
    build_model(sandbox, "c", setup=f"if (!rank) {{ {statement} }} MPI_Barrier(MPI_COMM_WORLD);")
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_wildcard_that_matches_no_foreign_file_is_allowed(sandbox):
    (sandbox.current_directory / "Makefile").write_text("all:\n")
    step = """
        sprintf(path, "touch history.%d old_%d_0; rm -f old_%d_*", rank, rank, rank);
        if (system(path)) return 1;
    """
    build_model(sandbox, "c", step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_ranks_may_read_one_file_through_their_own_links(sandbox):
    (sandbox.root / "data").mkdir()
    (sandbox.root / "data" / "mask").write_text("2.5\n")
    setup = f"""
        if (symlink("{sandbox.root}/data", "INPUT") && access("INPUT", F_OK)) return 1;
        if (fscanf(file = fopen("INPUT/mask", "r"), "%lf", &u) != 1 || fclose(file)) return 1;
    """
    build_model(sandbox, "c", setup=setup)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


@with_modes
def test_changes_of_names_modes_and_times_survive_a_resume(sandbox, uses_client):
    directory = sandbox.current_directory
    for name in ("tables", "removed", "private"):
        (directory / name).mkdir(0o700)
    for name in ("protected", "renamed", "touched", "tables/mask"):
        (directory / name).write_text(name)
    for path in directory.rglob("*"):
        os.utime(path, (1000, 1000))
    step = r"""
        if (!rank && step == 5)
            u += system("chmod 600 protected; mv renamed moved; mv tables old; rmdir removed;"
                        "touch -d @5000 touched");
        if (!rank && step == 90)
            u += system("stat -c '%n %a %Y' protected renamed moved touched tables/mask old/mask "
                        "removed private > report 2>&1");
    """
    build_gated_model(sandbox, uses_client, step=step)
    expected = run_reference(sandbox)
    expected |= {"protected": b"protected", "touched": b"touched"}
    sandbox.assert_output(run_with_resume(sandbox, "--input", "."), expected)


def test_input_directory_that_another_rank_removed_is_reported(sandbox):
    (sandbox.current_directory / "lock").mkdir()
    build_model(sandbox, "c", step='if (!rank) rmdir("lock"); else u += access("lock", F_OK);')
    assert_error(run_job(sandbox, "--input", "."), "'lock'")


def test_missed_file_of_fortran_inquire_is_reported(sandbox):
    (sandbox.current_directory / "history").write_text("earlier\n")
    setup = """
    if (rank == 0) inquire (file="history", exist=is_present)
    if (rank == 0) open (10, file="history", position="append")
    """
    build_model(sandbox, "f90", declarations="logical :: is_present", setup=setup)
    assert_error(run_job(sandbox), "tests for 'history'")


@pytest.mark.xfail(reason="EXEC-4: nothing shows which of a tool's names matter", strict=True)
def test_missed_file_that_a_tool_lists_is_reported(sandbox):
    (sandbox.current_directory / "river.txt").write_text("2.5\n")
    build_model(sandbox, "c", setup='u += system("ls | grep -q river");')
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, "river")


def test_missed_file_that_is_tested_for_and_then_created_is_reported(sandbox):
    (sandbox.current_directory / "counter.txt").write_text("1\n")
    setup = 'if (!rank) u += access("counter.txt", F_OK), fclose(fopen("counter.txt", "w"));'
    build_model(sandbox, "c", setup=setup)
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, "counter")


@with_modes
def test_input_that_is_not_compared_may_change_or_vanish(sandbox, uses_client):
    for name in ("run.log", ".data.swp"):
        (sandbox.current_directory / name).write_text("earlier\n")
    build_gated_model(sandbox, uses_client)
    expected = run_reference(sandbox)
    launcher = run_with_resume(
        sandbox,
        *("--input", ".", "--ignore-file", "*.swp"),
        prefixes=((), ("sh", "-c", 'exec "$@" > run.log 2>&1', "sh")),
        before_resume=(sandbox.current_directory / ".data.swp").unlink,
    )
    sandbox.assert_output(launcher, expected)


@pytest.mark.parametrize(("text", "exit_code"), [("", 0), ("parameters\n", 1)])
def test_numbered_log_of_another_agent_may_grow(sandbox, text, exit_code):
    (path := sandbox.current_directory / "agent.2").write_text(text)
    build_gated_model(sandbox, uses_client=False)
    launcher = run_with_resume(
        sandbox,
        *("--input", "."),
        prefixes=[("sh", "-c", 'exec "$@" > agent.1', "sh")] * 2,
        before_resume=lambda: path.write_text("step 1\n"),
    )
    assert launcher.returncode == exit_code, launcher.describe_result()


def test_log_that_is_named_after_another_host_may_grow(sandbox):
    (path := sandbox.current_directory / "beta.log").touch()
    build_gated_model(sandbox, uses_client=False)
    launcher = run_with_resume(
        sandbox,
        *("--input", "."),
        prefixes=[("sh", "-c", 'exec "$@" > alpha.log', "sh")] * 2,
        before_resume=lambda: path.write_text("step 1\n"),
    )
    assert launcher.returncode == 0, launcher.describe_result()


@with_modes
def test_hard_links_of_inputs_and_restart_files_survive_a_resume(sandbox, uses_client):
    for name in ("first", "table"):
        (sandbox.current_directory / name).write_text("1\n")
    os.link(sandbox.current_directory / "first", sandbox.current_directory / "second")
    step = """
        if (!rank && step == 1) u += system("ln table alias; echo 1 > restart; ln restart latest");
        if (!rank && step == 90) u += system("echo 2 | tee -a first alias latest");
    """
    build_gated_model(sandbox, uses_client, step=step)
    names = ("first", "second", "table", "alias", "restart", "latest")
    expected = run_reference(sandbox) | dict.fromkeys(names, b"1\n2\n")
    options = ("--input", ".", *("--restart-files", "restart") * uses_client)
    sandbox.assert_output(run_with_resume(sandbox, *options), expected)


@with_modes
def test_input_keeps_its_content_when_its_hard_link_is_replaced(sandbox, uses_client):
    (sandbox.current_directory / "current").write_text("1\n")
    os.link(sandbox.current_directory / "current", sandbox.current_directory / "initial")
    step = """
        if (!rank && step == 5) u += system("echo 2 > next; mv next current");
        if (!rank && step == 90) u += system("cat initial > result");
    """
    build_gated_model(sandbox, uses_client, step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_with_resume(sandbox, "--input", "."), expected)


@pytest.mark.xfail(reason="K27: an outside write cannot roll back", strict=True)
def test_model_with_images_may_write_an_outside_file(sandbox):
    path = sandbox.current_directory / "result"
    build_model(sandbox, "c", end=f'if (!rank && (file = fopen("{path}", "w"))) fclose(file);')
    launcher = run_job(sandbox)
    assert launcher.returncode == 0, launcher.describe_result()


def test_hard_links_in_a_scratch_directory_survive_a_resume(sandbox):
    setup = f"""
        char directory[] = "{sandbox.root}/scratchXXXXXX", first[4096], second[4096];
        sprintf(first, "%s/first", mkdtemp(directory));
        sprintf(second, "%s/second", directory);
        if (fclose(fopen(first, "w")) || link(first, second)) return 1;
    """
    step = """
        struct stat status;
        fputs("x", file = fopen(first, "a")), fclose(file), stat(second, &status);
        u += status.st_size;
    """
    build_gated_model(sandbox, uses_client=False, setup=setup, step=step)
    expected = run_reference(sandbox)
    sandbox.environment["TMPDIR"] = str(sandbox.root)
    launcher = run_with_resume(
        sandbox,
        before_resume=lambda: [path.unlink() for path in sandbox.root.glob("scratch*/second")],
    )
    sandbox.assert_output(launcher, expected)


def test_scratch_directory_with_files_of_a_lost_node_is_created_again(sandbox):
    directory, gate_path = sandbox.root / "tmp" / "scratch", sandbox.root / "gate"
    step = f"""
    if (step == 15 && !rank) {{
        u += mkdir("{directory}", 0700);
        if (!(file = fopen("{directory}/data", "wx"))) return 1;
        while (!access("{gate_path}", F_OK)) usleep(10000);
        fclose(file), remove("{directory}/data"), remove("{directory}");
    }}
    """
    build_model(sandbox, "c", step=step)
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox)
    assert wait_until((directory / "data").exists)
    kill_nodes(sandbox, [item for item in sandbox.wait_for_step(1)["nodes"] if 0 in item["ranks"]])
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_empty_scratch_directory_of_a_lost_node_is_created_again(sandbox):
    directory, gate_path = sandbox.root / "tmp" / "scratch", sandbox.root / "gate"
    step = f"""
    if (step == 15 && !rank) {{
        u += mkdir("{directory}", 0700);
        remove("{sandbox.root}/absent"), fputs("waiting\\n", stderr); /* Waits for the monitor. */
        while (!access("{gate_path}", F_OK)) usleep(10000);
        if (!(file = fopen("{directory}/data", "wx"))) return 1;
        fclose(file), remove("{directory}/data"), remove("{directory}");
    }}
    """
    build_model(sandbox, "c", step=step)
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox)
    assert wait_until(lambda: "waiting\n" in launcher.stderr_path.read_text())
    kill_nodes(sandbox, [item for item in sandbox.wait_for_step(1)["nodes"] if 0 in item["ranks"]])
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


@pytest.mark.xfail(reason="EXEC-26: a directory without the attribute may be foreign", strict=True)
def test_scratch_directory_that_a_lost_node_has_left_can_be_used_again(sandbox):
    directory = sandbox.root / "scratch.90"
    step = f"""
    if (step == 90 && !rank) {{
        mkdir("{directory}", 0700);
        if (!(file = fopen("{directory}/data", "w"))) return 1;
        fclose(file), remove("{directory}/data"), remove("{directory}");
    }}
    """
    build_gated_model(sandbox, uses_client=False, step=step)
    expected = run_reference(sandbox)
    sandbox.environment["TMPDIR"] = str(sandbox.root)
    sandbox.assert_output(run_with_resume(sandbox, before_resume=directory.mkdir), expected)


def wrap_model(sandbox, script):
    """`script` starts the executable as $program."""
    model_path = sandbox.root / "model"
    program_path = model_path.rename(sandbox.root / "program")
    model_path.write_text(f"#!/bin/sh\nprogram={program_path}\n{script}\n")
    model_path.chmod(0o755)


def build_wrapped_model(sandbox, command):
    """The last step reads the optional `data.in`."""
    (sandbox.current_directory / "data.in").write_text("a")
    step = 'if (step == 100 && (file = fopen("data.in", "r"))) u += fgetc(file), fclose(file);'
    build_gated_model(sandbox, uses_client=True, step=step)
    model_path = sandbox.root / "model"
    program_path = model_path.rename(sandbox.root / "program")
    model_path.write_text(f"#!/bin/sh\n{command}; exec {program_path}\n")
    model_path.chmod(0o755)


def test_edit_that_a_wrapper_script_applies_twice_stops_the_job(sandbox):
    build_wrapped_model(sandbox, "sed -i y/abcd/bcde/ data.in")
    assert_error(run_with_resume(sandbox, "--input", "data.in"), "'data.in'")


@pytest.mark.parametrize("is_resumed", [False, True], ids=["trial", "resume"])
def test_wrapper_script_may_set_a_restart_flag_in_an_input(sandbox, is_resumed):
    (sandbox.current_directory / "flag.in").write_text("unset")
    command = "f=F; [ -e started.$PMI_RANK ] && f=T; touch started.$PMI_RANK; echo $f > flag.in"
    if is_resumed:
        build_wrapped_model(sandbox, command)
    else:
        build_client_model(sandbox)
        wrap_model(sandbox, f"{command}; exec $program")
    expected = run_reference(sandbox)
    del expected["flag.in"]
    run = run_with_resume if is_resumed else run_job
    sandbox.assert_output(run(sandbox, "--input", "."), expected)


@pytest.mark.parametrize("option", ["", "--line-buffered"], ids=["buffered", "flushed"])
def test_lines_in_the_buffer_of_a_wrapper_scripts_filter_are_not_lost(sandbox, option):
    build_gated_model(sandbox, uses_client=True, step='if (step == 20) puts("a"), fflush(stdout);')
    wrap_model(sandbox, f"$program | grep {option} a >> lines.$PMI_RANK; true")
    expected = run_reference(sandbox)
    launcher = run_with_resume(sandbox)
    if option:
        sandbox.assert_output(launcher, expected)
    else:
        assert_error(launcher, "buffer of a filter")


@pytest.mark.xfail(reason="EXEC-44: only a trial shows that an edit accumulates", strict=True)
def test_edit_that_accumulates_is_reported_without_a_trial(sandbox):
    path = sandbox.current_directory / "started"
    build_wrapped_model(sandbox, f"sed -i y/abcd/bcde/ data.in; date > {path}.$PMI_RANK")
    expected = run_reference(sandbox, rank_count=1)
    del expected["data.in"]
    launcher = run_with_resume(sandbox, "--nodes", 1, "--input", "data.in")
    sandbox.assert_output_or_error(launcher, expected, "data.in")


@pytest.mark.parametrize("is_kept", [False, True], ids=["lost", "kept"])
def test_lost_files_of_a_model_in_a_scratch_directory_are_reported(sandbox, is_kept):
    step = 'if (step % 20 == 0) sprintf(path, "f%d.%d", step, rank), fclose(fopen(path, "w"));'
    build_gated_model(sandbox, uses_client=True, step=step)
    directory = f"{sandbox.root}/scratch.$PMI_RANK" if is_kept else "$(mktemp -d)"
    wrap_model(sandbox, f"d={directory}; mkdir -p $d; (cd $d && $program) && mv $d/* .")
    expected = run_reference(sandbox)
    if is_kept:
        sandbox.assert_output(run_with_resume(sandbox), expected)
    else:
        assert_error(run_with_resume(sandbox), "from before the restart is missing")


def test_extension_without_the_edit_of_a_wrapper_script_is_refused(sandbox):
    build_wrapped_model(sandbox, "[ -e done ] || { sed -i s/a/b/ data.in; touch done; }")
    assert run_job(sandbox, "--input", "data.in").returncode == 0
    options = ("--input", "data.in", "--job", "second", "--restart-from", "job")
    assert_error(run_job(sandbox, *options), "edited 'data.in'")
    # The model then starts, and has no step left.
    assert_error(run_job(sandbox, *options, "--ignore-file", "data.in"), "must follow step 100")


@pytest.mark.xfail(reason="EXEC-44: each launch gets a removed input again", strict=True)
def test_input_that_a_wrapper_script_removes_once_stays_absent(sandbox):
    build_wrapped_model(sandbox, "[ -e done ] || { rm -f data.in; touch done; }")
    expected = run_reference(sandbox)
    launcher = run_with_resume(sandbox, "--input", "data.in")
    sandbox.assert_output_or_error(launcher, expected, "data.in")


SAVED_PATH_SECTIONS = {
    "setup": """
    char root[2048];
    fscanf(file = fopen(argv[1], "r"), "%s", root), fclose(file);
    sprintf(path, "mkdir -p %s", root), u += system(path);
    """,
    "step": """
    sprintf(path, "%s/history.%d", root, rank), fputs("x", file = fopen(path, "a")), fclose(file);
    """,
}
GENERATING_SCRIPT = "p=path.$PMI_RANK; [ -e $p ] || echo $PWD > $p; $program $p && rm $p"
EDITING_SCRIPT = 'sed -i "s|@DIRECTORY@|$PWD|" path.in; exec $program path.in'


def test_trial_does_not_write_to_the_saved_path_of_the_working_directory(sandbox):
    build_client_model(sandbox, **SAVED_PATH_SECTIONS)
    wrap_model(sandbox, GENERATING_SCRIPT)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_exit_is_checked_although_a_file_holds_the_path_of_the_working_directory(sandbox):
    step = f'sum += u; if (!rank && step == 290 && !mkdir("{sandbox.root}/tmp/c", 0755)) _exit(1);'
    step += "if (step > 260) usleep(100000);"
    build_client_model(sandbox, setup="double sum = 0;", step=step, end="u = sum / step;")
    wrap_model(sandbox, "[ -e path.$PMI_RANK ] || pwd > path.$PMI_RANK; exec $program")
    launcher = run_job(sandbox, "--checkpoint-interval", "1ms")
    assert "cannot check" not in launcher.stderr_path.read_text()
    assert_error(launcher, "differ at the exit")


@pytest.mark.xfail(reason="EXEC-50: only the current directory's own names count", strict=True)
@pytest.mark.parametrize("name", ["out/f%d.%d", "work"], ids=["subdirectory", "work_file"])
def test_scratch_directory_stops_the_job_only_for_lost_output(sandbox, name):
    step = f'if (step == 20) sprintf(path, "{name}", step, rank), fclose(fopen(path, "w"));'
    build_gated_model(sandbox, uses_client=True, step=step)
    wrap_model(sandbox, "d=$(mktemp -d); mkdir $d/out; (cd $d && $program) && cp -r $d/out .")
    launcher = run_with_resume(sandbox)
    assert launcher.returncode == (name != "work")


@pytest.mark.xfail(reason="EXEC-51: the buffer belongs to a pipe", strict=True)
def test_lines_in_the_buffer_of_an_inner_filter_are_not_lost(sandbox):
    build_gated_model(sandbox, uses_client=True, step='if (step == 20) puts("a"), fflush(stdout);')
    wrap_model(sandbox, "$program | grep a | cat >> lines.$PMI_RANK")
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_with_resume(sandbox), expected, "filter")


_NOT_EDITED = pytest.mark.xfail(reason="EXEC-48: an output file is not edited", strict=True)


@pytest.mark.parametrize(
    "script",
    [EDITING_SCRIPT, pytest.param(GENERATING_SCRIPT, marks=_NOT_EDITED)],
    ids=["edited_input", "generated_file"],
)
def test_saved_path_of_the_working_directory_is_valid_after_a_resume(sandbox, script):
    (sandbox.current_directory / "path.in").write_text("@DIRECTORY@\n")
    build_gated_model(sandbox, uses_client=True, **SAVED_PATH_SECTIONS)
    wrap_model(sandbox, script)
    launcher = run_with_resume(sandbox, "--input", "path.in")
    assert launcher.returncode == 0, launcher.describe_result()
    assert [sandbox.read_output()[f"history.{rank}"] for rank in range(2)] == [b"x" * 100] * 2


def test_saved_real_path_is_valid_after_a_resume(sandbox):
    (sandbox.current_directory / "path.in").write_text("@DIRECTORY@\n")
    (sandbox.root / "shared").mkdir()
    (link_path := sandbox.root / "link").symlink_to("shared")
    build_gated_model(sandbox, uses_client=True, **SAVED_PATH_SECTIONS)
    wrap_model(sandbox, EDITING_SCRIPT.replace("$PWD", "$(pwd -P)"))
    launcher = run_with_resume(sandbox, "--input", "path.in", "--shared-directory", link_path)
    assert launcher.returncode == 0, launcher.describe_result()
    assert sandbox.read_output()["history.0"] == b"x" * 100


def test_write_to_the_directory_of_an_earlier_launch_stops_the_job(sandbox):
    build_gated_model(sandbox, uses_client=True, **SAVED_PATH_SECTIONS)
    wrap_model(sandbox, GENERATING_SCRIPT)
    assert_error(run_with_resume(sandbox), "of an earlier launch")


def test_write_to_the_shared_directory_of_an_earlier_launch_stops_the_job(sandbox):
    build_gated_model(sandbox, uses_client=True, **SAVED_PATH_SECTIONS)
    wrap_model(sandbox, GENERATING_SCRIPT)
    launcher = run_with_resume(sandbox, "--shared-directory", sandbox.root / "shared")
    assert_error(launcher, "of an earlier launch")


@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_new_file_in_the_directory_of_an_earlier_launch_stops_the_job(sandbox, is_shared):
    """Only rank 1 writes it, after the last checkpoint."""
    end = 'if (rank) sprintf(path, "%s/summary", root), file = fopen(path, "w");'
    build_gated_model(sandbox, uses_client=True, setup=SAVED_PATH_SECTIONS["setup"], end=end)
    wrap_model(sandbox, GENERATING_SCRIPT)
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    assert_error(run_with_resume(sandbox, *options), "summary', in the working directory of an")


@pytest.mark.xfail(reason="EXEC-48: a read below a former path is not checked", strict=True)
def test_optional_file_in_the_directory_of_an_earlier_launch_is_not_missed(sandbox):
    step = """
    if (step == 10) fclose(fopen(rank ? "flag.1" : "flag.0", "w"));
    sprintf(path, "%s/flag.%d", root, rank);
    if (step == 100 && (file = fopen(path, "r"))) u++, fclose(file);
    """
    build_gated_model(sandbox, uses_client=True, setup=SAVED_PATH_SECTIONS["setup"], step=step)
    wrap_model(sandbox, GENERATING_SCRIPT)
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_with_resume(sandbox), expected, "earlier launch")


@pytest.mark.xfail(reason="EXEC-49: a wrapper's children inherit the ignored signal", strict=True)
def test_wrapper_script_may_end_its_background_process_with_sigterm(sandbox):
    build_wrapped_model(sandbox, "sleep 2 & kill $!; wait $!; echo $? > status.$PMI_RANK")
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox, "--input", "data.in"), expected)
