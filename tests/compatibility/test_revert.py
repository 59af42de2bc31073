"""`migrate --finish` drops an upgraded job's progress only if the earlier release can go on."""

import os
import subprocess
import sys
import sysconfig
import zipfile
from pathlib import Path

import pytest

from tests.harness.commands import TIDEOVER, assert_equal_files
from tests.harness.releases import RELEASES, ROOT, install_release

SECTIONS = {"setup": 'offset = len(open("input.txt").read())', "step": "print(step + offset)"}


@pytest.mark.parametrize("release", RELEASES)
def test_each_release_finishes_a_reverted_job(released, release):
    job = released.job
    released.select_script(release, **SECTIONS)
    expected = released.run_reference()
    released.stop_release()
    released.stop_upgraded_job()
    launcher = released.resume(migrate_options=["--finish", "--release", released.executable])
    job.assert_output(launcher, expected)
    if release != "bf84b0a":  # It stored no lines.
        assert "4189" in job.run_command("logs", executable=released.executable)
    job.run_command("check")


def test_release_finishes_a_reverted_model_with_removed_options(released):
    released.select_model("c9594b4c", "MARKERS")
    expected = released.run_reference()
    released.stop_release()
    released.stop_upgraded_job(migrate_options=())
    launcher = released.resume(migrate_options=["--finish", "--release", released.executable])
    released.job.assert_output(launcher, expected)


def test_failure_leaves_the_upgraded_job_as_it_was(released):
    released.select_script("c9594b4c", **SECTIONS)
    expected = released.run_reference()
    released.stop_release()
    released.stop_upgraded_job()
    options = ["--finish", "--release", released.executable]
    for name, text in (("script.py", "script"), ("input.txt", "another version of the file")):
        original = (released.job.directory / name).read_bytes()
        released.add_input(name, b"#" + original)
        released.assert_refused(text, migrate_options=options)
        released.add_input(name, original)
    released.assert_refused("--reset-connections", "--reset-connections", migrate_options=options)
    options[-1] = install_release("bf84b0a")
    released.assert_refused("format version", migrate_options=options)
    released.resume()
    released.assert_finishes(expected)


def test_agents_revert_a_job_together(released):
    job = released.job
    released.select_script("c9594b4c", **SECTIONS)
    expected = released.run_reference()
    released.stop_release()
    released.stop_upgraded_job()
    prefix = [TIDEOVER, "migrate", "--finish", "--release"]
    keywords = {"prefix": prefix, "executable": released.executable}
    agents = [job.start_agent("--run-id", "next", *released.command, **keywords) for _ in range(2)]
    assert [agent.wait() for agent in agents] == [0, 0], [agent.stderr for agent in agents]
    assert_equal_files(job.read_output(), expected)


def create_environment_without_compiler(directory):
    """Return a Python with this one's packages except Zig, and a directory with a wheel of that."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory], check=True)
    packages = Path(sysconfig.get_path("purelib"))
    site_directory = Path(sysconfig.get_path("purelib", vars={"base": str(directory)}))
    for path in packages.iterdir():
        if not path.name.startswith("ziglang"):
            (site_directory / path.name).symlink_to(path)
    (wheels := directory / "wheels").mkdir()
    files = {
        "ziglang/__main__.py": "import os, sys\n"
        f"os.execv({str(packages / 'ziglang' / 'zig')!r}, ['zig', *sys.argv[1:]])\n",
        "ziglang-0.17.1.dist-info/METADATA": "Metadata-Version: 2.1\nName: ziglang\n"
        "Version: 0.17.1\n",
        "ziglang-0.17.1.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n",
        "ziglang-0.17.1.dist-info/RECORD": "",
    }
    with zipfile.ZipFile(wheels / "ziglang-0.17.1-py3-none-any.whl", "w") as wheel:
        for name, text in files.items():
            wheel.writestr(name, text)
    return directory / "bin" / "python", wheels


def test_pinned_commit_is_built_without_the_development_packages(tmp_path):
    python, wheels = create_environment_without_compiler(tmp_path / "environment")
    program = f"""
import subprocess
from tideover.archive.migration.pinned import locate_command
subprocess.run([*locate_command({str(ROOT)!r}, 2, False), "--help"], check=True)
"""
    environment = {**os.environ, "XDG_CACHE_HOME": str(tmp_path), "PIP_NO_INDEX": "1"}

    def install(links):
        environment["PIP_FIND_LINKS"] = str(links)
        command = [python, "-c", program]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    assert "which needs ziglang==0.17.1" in install(tmp_path).stderr
    result = install(wheels)
    assert result.returncode == 0, result.stderr
    assert list(tmp_path.glob("tideover/release-*/src/tideover/native/build/engine-*.so"))
