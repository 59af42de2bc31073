import shutil
import sys
from importlib import metadata

import pytest

from tideover.agent.startup.program import (
    Program,
    compute_identity,
    describe_differences,
    get_default_job_name,
    list_imported_packages,
)
from tideover.errors import ConfigurationError

SCRIPT = Program("main.py", False, ("--size", "8"))
SOURCES = {
    "main.py": (
        "import os.path, tideover, numpy.linalg\n"
        "from mpi4py import MPI\n"
        "from solver import core\n"
        "try:\n    import absent_module\nexcept ImportError:\n    import namespace.inner.grid\n"
        "def run():\n    import colorsys\n"
    ),
    "colorsys.py": "",  # Shadows the standard library.
    "unused.py": "invalid syntax",
    "namespace/inner/grid.py": "import _pytest",
    "solver/__init__.py": "raise RuntimeError('imported')",
    "solver/__main__.py": "from .core import solve",
    "solver/core.py": "from .kernels import *\nimport xxhash",
    "solver/kernels/__init__.py": "__all__ = ['heat']",
    "solver/kernels/heat.py": "from .. import core",
    "solver/unused.py": "",
}
SOLVER_MODULES = {"solver", "solver.core", "solver.kernels", "solver.kernels.heat"}


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    root = tmp_path / "project"
    for name, source in SOURCES.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(source)
    monkeypatch.chdir(root)
    return root


def list_modules(identity):
    return {key.removeprefix("module ") for key in identity if key.startswith("module ")}


def test_default_job_name():
    assert get_default_job_name(Program("runs/ocean.v2.py", False, ())) == "ocean.v2"
    assert get_default_job_name(Program("models.ocean", True, ())) == "ocean"


def test_script_identity_covers_local_modules_and_distributions():
    identity = compute_identity(SCRIPT, [])
    assert list_modules(identity) == SOLVER_MODULES | {"colorsys", "namespace.inner.grid"}
    assert {key: value for key, value in identity.items() if key.startswith("version of")} == {
        f"version of {name}": metadata.version(name)
        for name in ("numpy", "pytest", "tideover", "xxhash")
    }
    assert identity["python"] == "{}.{}".format(*sys.version_info)
    assert list_imported_packages(SCRIPT) == {"numpy", "_pytest", "xxhash"}
    assert "solver" not in sys.modules


def test_identity_covers_the_libraries_of_the_veros_adapter(project):
    (project / "ocean.py").write_text("from tideover.veros import run_setup")
    identity = compute_identity(Program("ocean.py", False, ()), [])
    for name in ("veros", "scipy", "h5py", "h5netcdf"):
        assert identity[f"version of {name}"] == metadata.version(name)


@pytest.mark.parametrize("is_installed", [False, True])
def test_module_identity_covers_its_package(project, monkeypatch, is_installed):
    if is_installed:
        (project / "site-packages").mkdir()
        shutil.move(project / "solver", project / "site-packages")
        monkeypatch.syspath_prepend(project / "site-packages")
    assert list_modules(compute_identity(Program("solver.core", True, ()), [])) == SOLVER_MODULES
    identity = compute_identity(Program("solver", True, ()), [])
    assert list_modules(identity) == SOLVER_MODULES | {"solver.__main__"}


def test_identity_does_not_depend_on_location(project, tmp_path):
    expected = compute_identity(SCRIPT, [project / "unused.py"])
    copy = shutil.copytree(project, tmp_path / "copy")
    program = Program(str(copy / "main.py"), False, SCRIPT.arguments)
    assert compute_identity(program, [copy / "unused.py"]) == expected


@pytest.mark.parametrize(
    ("name", "keys"),
    [
        ("main.py", ["script"]),
        ("solver/kernels/heat.py", ["module solver.kernels.heat"]),
        ("unused.py", ["input file 1 (unused.py)"]),
        ("solver/unused.py", []),
    ],
)
def test_changed_file_is_reported(project, name, keys):
    expected = compute_identity(SCRIPT, [project / "unused.py"])
    (project / name).write_text(SOURCES[name] + "\nvalue = 1\n")
    lines = describe_differences(expected, compute_identity(SCRIPT, [project / "unused.py"]))
    assert [line.partition(":")[0] for line in lines] == keys


def test_differences_show_both_values():
    actual = compute_identity(Program("main.py", False, ("--size 8",)), [])
    assert describe_differences({**compute_identity(SCRIPT, []), "extra": "1"}, actual) == [
        'arguments: expected "--size 8", found "\'--size 8\'"',
        'extra: expected "1", found none',
    ]


@pytest.mark.parametrize(
    ("target", "is_module", "message"),
    [
        ("absent.py", False, "cannot read script absent.py"),
        ("solver", False, "cannot read script solver"),
        ("unused.py", False, "syntax error in unused.py.*line 1"),
        ("unused", True, "syntax error in .*unused.py"),
        ("solver.absent", True, "'solver.absent' was not found"),
        ("main.py", True, "'main.py' was not found"),
        (".solver", True, "'.solver' was not found"),
        ("", True, "'' was not found"),
        ("solver.kernels", True, "'solver.kernels' has no __main__"),
    ],
)
def test_invalid_program_is_named(target, is_module, message):
    with pytest.raises(ConfigurationError, match=message):
        compute_identity(Program(target, is_module, ()), [])


def test_missing_input_file_is_named(project):
    with pytest.raises(ConfigurationError, match=r"input file .*mask\.npy"):
        compute_identity(SCRIPT, [project / "mask.npy"])


def test_input_directory_stands_for_the_files_below_it(project, tmp_path):
    path = tmp_path / "inputs" / "grid" / "mask.npy"
    path.parent.mkdir(parents=True)
    identities = []
    for data in (b"1", b"2"):
        path.write_bytes(data)
        identities.append(compute_identity(SCRIPT, [tmp_path / "inputs"]))
    (difference,) = describe_differences(*identities)
    assert difference.startswith("input file 1 (grid/mask.npy)")


def test_added_input_is_the_only_difference_and_the_order_still_counts(project, tmp_path):
    paths = [tmp_path / name for name in "abc"]
    for path in paths:
        path.write_text(path.name)
    original = compute_identity(SCRIPT, paths[1:])
    (difference,) = describe_differences(original, compute_identity(SCRIPT, paths))
    assert difference.startswith("input file 1 (a): expected none")
    assert len(describe_differences(original, compute_identity(SCRIPT, paths[:0:-1]))) == 4
