"""An input may grow unless the source shows that a step's result depends on its end."""

import pytest

from tideover.rank.files.whole_reads import find_whole_reads


@pytest.mark.parametrize(
    ("source", "is_whole"),
    [
        ("u += np.fromfile(p).sum()", True),
        ("rows = np.loadtxt(p)\nu += rows[step, 1] - np.mean(rows[:, 1])", True),
        ("with open(p) as file:\n    u += float(file.readlines()[-1])", True),
        ("u += pd.read_csv(p)['rate'].iloc[-1]", True),
        ("u += np.loadtxt(p)[step].sum()", False),
        ("u += np.loadtxt(p).sum(axis=1)[step]", False),
        ("u += np.loadtxt(p)[:, -1][step]", False),
        ("u += np.loadtxt(p)[:step].sum()", False),
        ("u += np.fromfile(p, count=4, offset=step).sum()", False),
        ("with open(p) as file:\n    u += sum(file.read(8))", False),
        ("end = np.loadtxt(p)[-1, 0]\nif time > end: wait()", False),
        ("print(np.loadtxt(p).max())", False),
        pytest.param(
            "u += compute_total(np.loadtxt(p))\ndef compute_total(rows): return rows.sum()",
            True,
            marks=pytest.mark.xfail(reason="K9: an argument is not followed", strict=True),
        ),
    ],
)
def test_dependence_on_the_end_of_a_file(tmp_path, source, is_whole):
    (path := tmp_path / "model.py").write_text(source)
    assert find_whole_reads(str(path)) == ({1} if is_whole else set())
