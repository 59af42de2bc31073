"""The manual names every option, and its links have targets."""

import re
from pathlib import Path

import typer.main

from tests.harness.commands import PYTHON, read_files
from tideover.cli.main import app
from tideover.image.descriptors.kinds import KINDS

ROOT = Path(__file__).parents[1]
PAGES = [
    ROOT / "README.md",
    ROOT / "CHANGELOG.md",
    ROOT / "CONTRIBUTING.md",
    *ROOT.glob("docs/**/*.md"),
    *ROOT.glob("journal/**/*.md"),
]


def list_options(command):
    visible = [item for item in command.params if not getattr(item, "hidden", False)]
    names = {name for parameter in visible for name in parameter.opts}
    for subcommand in getattr(command, "commands", {}).values():
        names |= list_options(subcommand)
    return {name for name in names if name.startswith("--")}


def read_prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def has_target(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    if not anchor or not target.exists():
        return target.exists()
    headings = re.findall(r"^#+ (.*)", read_prose(target), re.MULTILINE)
    return anchor in (re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-") for text in headings)


def test_reference_names_exactly_the_options_of_the_commands():
    documented = set(re.findall(r"[` ](--[a-z-]+)", read_prose(ROOT / "docs/reference.md")))
    assert documented == list_options(typer.main.get_command(app)) | {"--help"}


def test_relative_links_have_targets():
    broken_links = [
        (page.name, link)
        for page in PAGES
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not has_target(page, link)
    ]
    assert broken_links == []


def test_manual_lists_each_kind_of_descriptor():
    text = (ROOT / "docs/programs.md").read_text()
    assert [kind.name for kind in KINDS if kind.name not in text] == []


def test_python_example_equals_mpiexec(job):
    (source,) = re.findall(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)
    (job.directory / "heat.py").write_text(source.replace("50_000", "30").replace("10_000", "20"))
    expected = read_files(job.run_mpiexec(3, PYTHON, "heat.py") / "output")
    job.start("--nodes", 3, "heat.py")
    job.finish()

    assert len(expected) == 6
    assert job.read_output() == expected
