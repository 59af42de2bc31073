"""The benchmarks run rarely, so a renamed module would otherwise break them unnoticed."""

import ast
import pkgutil
from pathlib import Path

DIRECTORY = Path(__file__).parents[2] / "benchmarks"


def test_every_name_that_a_benchmark_imports_from_the_project_exists():
    names = {
        f"{node.module}.{alias.name}"
        for path in DIRECTORY.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and node.module.startswith(("tests", "tideover"))
        for alias in node.names
    }

    assert "tideover.protocol.history" in names
    for name in sorted(names):
        pkgutil.resolve_name(name)
