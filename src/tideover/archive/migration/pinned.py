"""Installs the last commit that has the earlier releases' mechanisms, for `tideover migrate`."""

import fcntl
import hashlib
import json
import os
import re
import site
import subprocess
import sys
import sysconfig
import tempfile
import urllib.parse
import venv
from importlib import metadata
from pathlib import Path

from tideover.errors import ConfigurationError
from tideover.support.architecture import IS_AARCH64
from tideover.support.console import print_message, report_long_wait

PINNED_COMMIT = "abdf0b4d47e946f34d475cd44b78516c20c73f37"
PINNED_VERSION = "0.1.0"  # A released job's identity has it.
_PACKAGE_PATH = "src/tideover"
# The client in a released image has the bytes that this version compiles.
_COMPILER_REQUIREMENT = "ziglang==0.17.1"
_CHECK_COMPILER = (
    "from importlib.metadata import version\n"
    f"raise SystemExit('ziglang==' + version('ziglang') != {_COMPILER_REQUIREMENT!r})"
)
_BUILD_ENGINE = "from tideover.native.build import build_library; build_library()\n"
_BUILD_CLIENT = "from tideover.compiled.calls.build import build_libraries; build_libraries()\n"
_ADVICE = (
    f"Pass --release PATH before `run` or `agent`. PATH is a full clone of tideover's Git "
    f"repository, which has the commit {PINNED_COMMIT[:8]}, or else the `tideover` executable of "
    "the installation that stopped the job, for example VENV/bin/tideover"
)


def locate_package(path: str | None) -> Path | None:
    """Return the pinned commit's `tideover` package, or None if `path` is an executable.

    Args:
        path: That of `--release`.
    """
    return None if path and not os.path.isdir(path) else _install_commit(path, 2) / _PACKAGE_PATH


def locate_command(path: str | None, format_version: int, is_compiled: bool) -> list[str]:
    """Return the command of an earlier tideover, for a job that began in `format_version`.

    Args:
        is_compiled: The job runs a compiled model, which needs further libraries.
    """
    if path and not os.path.isdir(path):
        if not os.access(path, os.X_OK):
            raise ConfigurationError(f"--release {path} is no directory or executable. {_ADVICE}")
        return [path]
    directory = _install_commit(path, format_version)
    python = [str(directory / "bin" / "python"), "-P"]
    with (directory / "lock").open("w") as lock_file:
        with report_long_wait(f"another process that installs into {directory}"):
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        _install_compiler(python)
        has_client = is_compiled and not IS_AARCH64
        _run_installation_step([*python, "-c", _BUILD_ENGINE + _BUILD_CLIENT * has_client])
    return [*python, "-m", "tideover"]


def _install_compiler(python: list[str]) -> None:
    """It is only a build dependency, so an installation of tideover lacks it."""

    def can_run(*words: str) -> bool:
        return subprocess.run([*python, *words], capture_output=True).returncode == 0

    if can_run("-c", _CHECK_COMPILER):
        return
    print_message(f"installing {_COMPILER_REQUIREMENT}, to build the earlier release")
    if not can_run("-m", "pip", "--version"):
        _run_installation_step([*python, "-m", "ensurepip"])
    _run_installation_step([*python, "-m", "pip", "install", "--no-user", _COMPILER_REQUIREMENT])


def _run_installation_step(command: list[str]) -> None:
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace"
    )
    if result.returncode:
        reason = (result.stderr.strip().splitlines() or [f"exit code {result.returncode}"])[-1]
        raise ConfigurationError(
            f"cannot build the earlier release, which needs {_COMPILER_REQUIREMENT} ({reason}); "
            f"nothing was changed. Install that package next to tideover. {_ADVICE}"
        )


def _install_commit(repository: str | None, format_version: int) -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "tideover")
    prefix_digest = hashlib.sha256(os.fsencode(sys.prefix)).hexdigest()[:16]
    # The installation records its own path, so that must not pass through a link.
    directory = cache.resolve() / f"release-{PINNED_COMMIT[:8]}-{format_version}-{prefix_digest}"
    try:
        directory.mkdir(parents=True, exist_ok=True)
        with (directory / "lock").open("w") as lock_file:
            with report_long_wait(f"another process that installs into {directory}"):
                fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not (directory / "complete").exists():
                _extract_source(repository or _find_repository(), directory)
                if format_version == 1:  # `MAX` and `MIN` of objects did not propagate a NaN yet.
                    path = directory / _PACKAGE_PATH / "mpi" / "operations.py"
                    path.write_text(re.sub(r"_propagate_nan\((m..)\)", r"\1", path.read_text()))
                _create_environment(directory)
                (directory / "complete").touch()
    except OSError as error:
        raise ConfigurationError(
            f"cannot install the earlier release: {error}. {_ADVICE}"
        ) from error
    return directory


def _find_repository() -> str:
    """Return the directory or the URL from which this package was installed; see PEP 610."""
    origin = json.loads(metadata.distribution("tideover").read_text("direct_url.json") or "{}")
    if origin.get("vcs_info", {}).get("vcs") == "git":
        return str(origin["url"])
    if "dir_info" in origin:
        return urllib.parse.unquote(urllib.parse.urlsplit(origin["url"]).path)
    raise ConfigurationError(
        f"the job needs an earlier tideover, and this one was installed from a wheel. {_ADVICE}"
    )


def _extract_source(repository: str, directory: Path) -> None:
    with tempfile.TemporaryDirectory() as clone:
        for command in (
            ["git", "init", "--quiet", "--bare", clone],
            ["git", "--git-dir", clone, "fetch", "--depth=1", "--", repository, PINNED_COMMIT],
            ["git", "--git-dir", clone, "--work-tree", ".", "checkout", PINNED_COMMIT, "--", "src"],
        ):
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if result.returncode:
                reason = (result.stderr.strip().splitlines() or ["git failed"])[0]
                raise ConfigurationError(
                    f"cannot read the commit {PINNED_COMMIT[:8]} from {repository} ({reason}). "
                    f"{_ADVICE}"
                )


def _create_environment(directory: Path) -> None:
    """It has this environment's packages, so the program finds the same libraries."""
    venv.create(directory, symlinks=True)
    site_directory = Path(sysconfig.get_path("purelib", "venv", {"base": str(directory)}))
    lines = [str(directory / "src")]
    directories = [
        *[site.getusersitepackages()] * bool(site.ENABLE_USER_SITE),
        *site.getsitepackages(),
    ]
    lines += (f"import site; site.addsitedir({item!r})" for item in directories)
    (site_directory / "release.pth").write_text("\n".join(lines) + "\n")
    (information := site_directory / f"tideover-{PINNED_VERSION}.dist-info").mkdir(exist_ok=True)
    text = f"Metadata-Version: 2.1\nName: tideover\nVersion: {PINNED_VERSION}\n"
    (information / "METADATA").write_text(text)
