"""Installs the released versions from this repository's history, for tests of an upgrade."""

import fcntl
import functools
import os
import subprocess
import sys
import sysconfig
from pathlib import Path

RELEASES = ("bf84b0a", "6543837", "c9594b4c")
# The first release saved only the state of a Python program.
RESUME_OPTIONS = {"bf84b0a": ("--ignore-check", "upgrade"), "6543837": (), "c9594b4c": ()}
ROOT = Path(__file__).parents[2]
SCRIPT = "#!{python}\nimport sys\nfrom tideover.__main__ import main\nsys.exit(main())\n"


@functools.cache
def install_release(commit):
    """Return the path of the `tideover` of `commit`, which uses this environment's libraries."""
    directory = ROOT / ".ci" / "releases" / commit
    executable = directory / "bin" / "tideover"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not executable.exists():
            archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
            subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory], check=True)
            site_directory = Path(sysconfig.get_path("purelib", vars={"base": str(directory)}))
            search_path = f"{directory / 'src'}\n{sysconfig.get_path('purelib')}\n"
            (site_directory / "release.pth").write_text(search_path)
            python = executable.with_name("python")
            subprocess.run([python, "-m", "compileall", "-q", directory / "src"], check=True)
            # The first job compiles the engine, which must not count against a test's timeout.
            command = [python, "-m", "tideover", "run", "--fresh", "--store", directory / "store"]
            environment = {**os.environ, "TIDEOVER_TOKEN": os.urandom(16).hex()}
            example = ["-m", "tideover.examples.stencil", "--steps", "3"]
            subprocess.run([*command, *example], cwd=directory, env=environment, check=True)
            executable.write_text(SCRIPT.format(python=python))
            executable.chmod(0o755)
    return executable
