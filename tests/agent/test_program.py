"""The name and the identity of a job's program."""

import os
import shutil
import sys
from pathlib import Path

import pytest

from tideover.agent.startup.program import (
    Program,
    compute_identity,
    describe_differences,
    get_default_job_name,
)
from tideover.errors import ConfigurationError


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("main.py", "mask.npy", "notes.txt"):
        Path(name).write_text(name)
    shutil.copy(shutil.which("true"), "model")
    return tmp_path


def create_program(target, *arguments, **keywords):
    keywords.setdefault("launch_directory", os.getcwd())
    return Program(target=os.path.abspath(target), arguments=arguments, **keywords)


def identify_script(input_files=()):
    return compute_identity(create_program(sys.executable, "-u", "main.py"), input_files)


def list_changed_keys(expected, actual):
    return [line.partition(":")[0] for line in describe_differences(expected, actual)]


@pytest.mark.parametrize(
    ("command", "expected_name"),
    [
        (("bin/ocean.exe", "in.nml"), "ocean"),
        (("python3", "runs/ocean.v2.py"), "ocean.v2"),
        (("python3.12", "-u", "-W", "error", "ocean.py", "-m", "x"), "ocean"),
        (("python", "-m", "models.ocean"), "ocean"),
        (("python", "-uc", "print(1)"), "python"),
    ],
)
def test_default_job_name(command, expected_name):
    assert get_default_job_name(create_program(*command)) == expected_name


@pytest.mark.parametrize(
    ("name", "keys"),
    [("main.py", ["script"]), ("mask.npy", ["input file 1 (mask.npy)"]), ("notes.txt", [])],
)
def test_changed_file_is_reported(name, keys):
    expected = identify_script([Path("mask.npy")])
    Path(name).write_text("changed")
    assert list_changed_keys(expected, identify_script([Path("mask.npy")])) == keys


def test_identity_covers_the_executable_and_its_libraries():
    expected = compute_identity(create_program("model"), [])
    assert "library libc.so.6" in expected
    with open("model", "ab") as file:
        file.write(b"\0")
    actual = compute_identity(create_program("model"), [])
    assert list_changed_keys(expected, actual) == ["program file"]


@pytest.mark.parametrize(
    ("arguments", "keywords", "key"),
    [
        (("--size 8",), {}, "command"),
        (("--size", "8"), {"launch_directory": "/other"}, "directories of the sandbox"),
        (("--size", "8"), {"job_directories": ("/data",)}, "directories of the sandbox"),
        (("--size", "8"), {"variables": {"SEED": "secret-value"}}, "-x SEED"),
    ],
)
def test_identity_covers_the_command_line(arguments, keywords, key):
    expected = compute_identity(create_program("model", "--size", "8"), [])
    actual = compute_identity(create_program("model", *arguments, **keywords), [])
    assert list_changed_keys(expected, actual) == [key]
    assert "secret-value" not in str(actual)


def test_differences_show_both_values():
    assert describe_differences({"command": "a", "extra": "1"}, {"command": "b"}) == [
        'command: expected "a", found "b"',
        'extra: expected "1", found none',
    ]


def test_missing_file_is_named():
    with pytest.raises(ConfigurationError, match=r"input file absent\.npy"):
        identify_script([Path("absent.npy")])
    with pytest.raises(ConfigurationError, match=r"cannot read script .*absent\.py"):
        compute_identity(create_program(sys.executable, "absent.py"), [])


def test_input_directory_stands_for_the_files_below_it(tmp_path):
    path = tmp_path / "inputs" / "grid" / "mask.npy"
    path.parent.mkdir(parents=True)
    identities = []
    for data in (b"1", b"2"):
        path.write_bytes(data)
        identities.append(identify_script([tmp_path / "inputs"]))
    assert list_changed_keys(*identities) == ["input file 1 (grid/mask.npy)"]


def test_added_input_is_the_only_difference_and_the_order_still_counts(tmp_path):
    paths = [tmp_path / name for name in "abc"]
    for path in paths:
        path.write_text(path.name)
    original = identify_script(paths[1:])
    (difference,) = describe_differences(original, identify_script(paths))
    assert difference.startswith("input file 1 (a): expected none")
    assert len(describe_differences(original, identify_script(paths[:0:-1]))) == 4
