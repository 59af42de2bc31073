"""History files that a restart recreates, and inputs that the model overwrites."""

import os
from types import SimpleNamespace

import pytest

from tideover.errors import ProgramError
from tideover.output.directory import OutputDirectory
from tideover.rank.compiled.history_files import HistoryMonitor
from tideover.rank.compiled.inputs import MAX_SMALL_INPUT_BYTES
from tideover.rank.compiled.run_directory import RunDirectory
from tideover.rank.compiled.settings import ModelSettings


def restart_with_text(path, checkpoint_texts, restarted_text, *, is_open=False):
    """Return the monitor of a model that had each text at a checkpoint, and is then restarted."""
    monitor = HistoryMonitor(is_shared=False, is_fatal=True)
    for text in checkpoint_texts:
        path.write_text(text)
        monitor.record_tails(path.parent, [path] * is_open, ())
    monitor = HistoryMonitor(monitor.tails.values(), is_shared=False, is_fatal=True)
    path.write_text(restarted_text)
    monitor.check_restart(path.parent, [path] * is_open)
    return monitor


@pytest.mark.parametrize(
    ("texts", "is_open"), [(["1", "1 2", "1 2"], False), (["", "1"], False), (["1"], True)]
)
def test_recreated_history_file_is_refused_with_the_checkpoint_intact(tmp_path, texts, is_open):
    with pytest.raises(ProgramError, match=r"overwrote 'history'.*checkpoint is intact"):
        restart_with_text(tmp_path / "history", texts, "3", is_open=is_open)


def test_history_file_that_is_recreated_for_its_next_record_is_refused(tmp_path):
    monitor = restart_with_text(tmp_path / "history", ["1", "1 2"], "1 2")
    monitor.record_tails(tmp_path, (), ())
    (tmp_path / "history").write_text("3")

    with pytest.raises(ProgramError, match=r"overwrote 'history'.*checkpoint is intact"):
        monitor.record_tails(tmp_path, (), ())


def test_history_file_may_be_rotated_once_the_restart_has_appended_to_it(tmp_path):
    monitor = restart_with_text(tmp_path / "history", ["1", "1 2"], "1 2 3")
    (tmp_path / "history").write_text("4")

    monitor.record_tails(tmp_path, (), ())

    assert monitor.tails["history"].write_pattern == "rewritten"


def test_recreated_history_of_digits_is_checked_at_the_end(tmp_path):
    monitor = restart_with_text(tmp_path / "history", ["1", "12"], "3")
    (tmp_path / "history").write_text("34")

    monitor.record_tails(tmp_path, (), ())

    assert monitor.list_ambiguous_paths() == {"history"}


def test_recreated_file_of_unknown_use_is_refused_when_it_grows(tmp_path):
    monitor = restart_with_text(tmp_path / "history", ["1"], "2")
    (tmp_path / "history").write_text("2 3")

    with pytest.raises(ProgramError, match="first records are lost"):
        monitor.record_tails(tmp_path, (), ())


@pytest.mark.parametrize(
    ("texts", "is_open", "expected"),
    [
        (["1", "1 2", "1 2 3", "1 2 3 4"], True, "appended"),
        (["9", "10", "11", "112"], True, "rewritten"),
        (["1", "104", "105", "106"], False, "rewritten"),
        (["step 9", "step 10", "step 104"], False, "recreated"),
        (["9", "10", "210"], False, "rewritten"),
        (["started at 0", "started at 20", "started at 20"], False, "recreated"),
    ],
)
def test_restart_that_loses_no_record_is_accepted(tmp_path, texts, is_open, expected):
    monitor = restart_with_text(tmp_path / "file", texts[:-2], texts[-2], is_open=is_open)
    (tmp_path / "file").write_text(texts[-1])

    monitor.record_tails(tmp_path, (), ())

    assert monitor.tails["file"].write_pattern == expected


LARGE_INPUT = bytes(MAX_SMALL_INPUT_BYTES + 1)


def launch_with_large_input(directory, restart_patterns=()):
    """Return the run directory, and the path at which the model sees the input."""
    (directory / "state.3").write_bytes(LARGE_INPUT)
    settings = ModelSettings(
        input_files=(str(directory / "state.3"),), restart_patterns=restart_patterns
    )
    link = SimpleNamespace(output=OutputDirectory(directory / "run"))
    run_directory = RunDirectory(
        SimpleNamespace(
            rank=3,
            input_names=(),
            unchecked_input_names=(),
            ignored_files=(),
            output_directory=directory / "run",
        ),
        settings,
        link,
    )
    return run_directory, run_directory.prepare_launch(None, {}) / "state.3"


def test_large_input_that_is_a_restart_file_is_copied_and_saved(tmp_path):
    run_directory, path = launch_with_large_input(tmp_path, ("state.{rank}",))
    path.write_text("step 10")

    (file,), _ = run_directory.snapshot(10, is_beginning=False)

    assert (file.path, file.size) == ("state.3", len("step 10"))
    assert (tmp_path / "state.3").read_bytes() == LARGE_INPUT


def test_overwritten_large_input_becomes_output_and_leaves_the_original_intact(tmp_path):
    run_directory, path = launch_with_large_input(tmp_path)
    path.write_text("step 10")

    _, output = run_directory.snapshot(10, is_beginning=False)

    output.write_to(section := bytearray(output.byte_count))
    assert section.endswith(b"step 10")
    assert (tmp_path / "state.3").read_bytes() == LARGE_INPUT


def test_read_only_large_input_is_linked(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_: False)  # Mode bits do not restrict root.

    _, path = launch_with_large_input(tmp_path)

    assert path.readlink() == tmp_path / "state.3"


def test_restarted_model_may_remove_a_history_file_but_not_write_it_again(tmp_path):
    monitor = restart_with_text(tmp_path / "history", ["1", "1 2"], "1 2")
    (tmp_path / "history").unlink()
    monitor.check_restart(tmp_path, ())
    monitor.record_tails(tmp_path, (), ())

    (tmp_path / "history").write_text("3")

    with pytest.raises(ProgramError, match="removed 'history'"):
        monitor.record_tails(tmp_path, (), ())


def test_file_that_a_step_has_removed_before_may_be_removed_after_a_restart(tmp_path):
    monitor, path = HistoryMonitor(is_shared=False, is_fatal=True), tmp_path / "spool"
    for is_restarted in (False, True, False):
        for text in ("1", "1 2"):
            path.write_text(text)
            monitor.record_tails(tmp_path, (), ())
        path.unlink()
        if is_restarted:
            monitor.check_restart(tmp_path, ())
        monitor.record_tails(tmp_path, (), ())


def test_new_input_is_not_linked_to_a_saved_file(tmp_path):
    (tmp_path / "current").write_text("1")
    os.link(tmp_path / "current", tmp_path / "initial")
    root = tmp_path / "run"
    run_directory = RunDirectory(
        SimpleNamespace(
            rank=0,
            input_names=(),
            unchecked_input_names=(),
            ignored_files=(),
            output_directory=root,
        ),
        ModelSettings(input_files=(f"{tmp_path}/current", f"{tmp_path}/initial")),
        SimpleNamespace(output=OutputDirectory(root)),
    )
    (root / "current").write_text("2")

    run_directory.prepare_launch(3, {})

    assert (root / "initial").read_text() == "1"
