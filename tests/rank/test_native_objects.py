"""What steps change in the interpreter's and numba's native objects is saved or refused."""

import pytest

from tests.rank.test_library_contents import build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.failures import DivergenceError

JITCLASS_SETUP = """
import numba
from numba import float64, optional
from numba.typed import List
@numba.experimental.jitclass(dict(
    series=float64[:, :], row=float64[:], pulse=optional(float64),
    rows=numba.types.ListType(float64)
))
class Table:
    def __init__(self):
        self.series, self.pulse = np.zeros((2, 4)), 1.0
        self.select_row(0)
    def select_row(self, index):
        self.row, self.rows = self.series[index], List.empty_list(float64)
table, tables = Table(), List([Table()])
"""
READ_STEP = "state['u'] += np.array(next(source, 9), float).sum()"
# Set-up code and the body of a step.
SAVED = {
    "enumerated lines": ("source = enumerate(io.StringIO('1\\n' * 9))", READ_STEP),
    "CSV text": ("import csv\nsource = csv.reader(list('123456'))", READ_STEP),
    "line number and header": (
        "import csv\nreader = csv.DictReader(list('x123456'))",
        "state['u'] += step and float(next(reader)['x']) * reader.line_num",
    ),
    "filtered CSV text": (
        "import csv\nsource = csv.reader(line for line in '1#23#456' if line != '#')",
        "state['u'] += step and float(next(source)[0])",
    ),
    "generator that filters": (
        """
        def generate_values(text):
            with io.StringIO(text) as lines:
                for line in lines:
                    if value := int(line):
                        yield value
        source = generate_values("\\n".join("10230456"))
        """,
        READ_STEP,
    ),
    "ended generator": ("source = (index for index in range(2))", READ_STEP),
    "packed records": ("import struct\nsource = struct.iter_unpack('b', b'abcdefg')", READ_STEP),
    "slice": ("source = itertools.islice(range(99), 3, 11, 2)", READ_STEP),
    "pairs": ("source = zip(range(9), list(range(9)))", READ_STEP),
    "ended slice": ("source = itertools.islice(range(99), 1)", READ_STEP),
    "ended list": ("source = iter([1])", READ_STEP),
    "position in a mapping": (
        "import mmap\n(memory := mmap.mmap(-1, 9))[:] = bytes(range(9))",
        "state['u'] += memory.read_byte()",
    ),
    "frame of a TIFF file": (
        """
        from PIL import Image
        first, *others = (Image.new("L", (1, 1), index) for index in range(9))
        first.save(output / "stack.tif", save_all=True, append_images=others)
        stack = Image.open(io.BytesIO((output / "stack.tif").read_bytes()))
        """,
        "state['u'] += stack.getpixel((0, 0))\nstack.seek(stack.tell() + 1)",
    ),
    "drawing on an image from a file": (
        """
        from PIL import Image, ImageDraw
        Image.new("L", (9, 1)).save(output / "map.png")
        chart = Image.open(output / "map.png")
        """,
        """
        if step:
            ImageDraw.Draw(chart).point((step, 0), step)
            state["u"] += sum(chart.tobytes())
        """,
    ),
    "closed image": (
        "from PIL import Image\n(mask := Image.new('L', (1, 1))).close()",
        "state['u'] += mask.width",
    ),
    "loaded frame of a GIF file": (
        """
        from PIL import Image
        first, *others = (Image.new("RGB", (1, 1), (9 * index, 1, 2)) for index in range(9))
        first.save(output / "movie.gif", save_all=True, append_images=others)
        movie = Image.open(io.BytesIO((output / "movie.gif").read_bytes()))
        """,
        "movie.seek(step)\nstate['u'] += movie.convert('L').getpixel((0, 0))",
    ),
    "member of an archive": (
        """
        import tarfile
        with tarfile.open(None, "w", stream := io.BytesIO()) as archive:
            [archive.addfile(tarfile.TarInfo(name)) for name in "123456"]
        archive = tarfile.open(fileobj=io.BytesIO(stream.getvalue()))
        """,
        "state['u'] += int(archive.next().name)",
    ),
    "rollback before an exit": (
        "import sqlite3\n(records := sqlite3.connect(':memory:')).execute('create table t(x)')",
        """
        try:
            state["u"] += records.execute("insert into t values (0)").lastrowid
        except sqlite3.Error:
            records.rollback()
            __import__("sys").exit(1)
        """,
    ),
    "SimpleQueue": (
        "import queue\nitems = queue.SimpleQueue()",
        "items.put(step)\nitems.put(step)\nstate['u'] += items.get()",
    ),
    "replaced stream of a handler": (
        """
        import logging
        handler = logging.StreamHandler()
        def summarize():
            return state["u"][0] and handler.stream.getvalue()
        """,
        """
        if step == 1:
            state["u"] += 1
            handler.setStream(io.StringIO())
        handler.handle(logging.makeLogRecord({"msg": step}))
        """,
    ),
    "addresses as keys": (
        "fields, sums, seen = [state['u'], np.ones(4)], {}, set()",
        """
        for field in fields[: step + 1]:
            sums[id(field)] = sums.get(id(field), 0) + 1
            state["u"] += sums[id(field)] + (id(field) in seen)
            seen.add(id(field))
        """,
    ),
    "cache inside a library's object": (
        "import jinja2\nreports = jinja2.Environment(loader=jinja2.DictLoader({'t': '{{ x }}'}))",
        "state['u'] += step and int(reports.get_template('t').render(x=step))",
    ),
    "layout of arrays": (
        "view, records = np.zeros(12)[:6], np.zeros(2, [('a', 'f8')])",
        """
        if step == 1:
            view.shape, records.dtype.names = (2, 3), ("bb",)
        state["u"] += len(view) + len(records.dtype.names[0])
        """,
    ),
    "long chain of objects": (
        "class Cell:\n    pass\nlast = Cell()",
        """
        global last
        for index in range(2000):
            last.child, parent, last = (cell := Cell()), last, cell
            cell.parent, cell.value = parent, np.full(4, step + index)
        while hasattr(cell, "parent"):
            state["u"], cell = state["u"] + cell.value, cell.parent
        """,
    ),
    "rebound fields of a jitclass": (
        JITCLASS_SETUP,
        """
        if step == 1:
            table.select_row(1)
            table.pulse = None
            tables.extend(List([Table()] * 2))
        tables[-1].row[:] += step
        state["u"] += sum(item.series.sum() for item in tables)
        table.row[:] += 1
        table.rows.append(step)
        tables[0].pulse += 1
        state["u"] += table.series[1, 0], sum(table.rows), table.pulse or 0, tables[0].pulse
        """,
    ),
}
REFUSED = {
    "compressor": ("import zlib\nsource = zlib.compressobj()", "source.compress(b'u')"),
    "cursor": (
        "import sqlite3\nsource = sqlite3.connect(':memory:').execute('values (1), (2), (3), (4)')",
        "state['u'] += source.fetchone()",
    ),
    "pending rollback": (
        "import sqlite3\n(source := sqlite3.connect(':memory:')).execute('create table t(x)')",
        "source.rollback() if step == 4 else source.execute('insert into t values (0)')",
    ),
    "items of an array": ("source = np.nditer(np.arange(9))", READ_STEP),
    "enumerated array": ("source = np.ndenumerate(np.arange(9))", "state['u'] += next(source)[1]"),
    "generator with a sum": (
        """
        def generate_sums(total=0):
            for index in range(9):
                yield (total := total + index)
        source = generate_sums()
        """,
        READ_STEP,
    ),
    "indexes": ("source = np.ndindex(4, 4)", READ_STEP),
}


@pytest.mark.parametrize("name", SAVED)
def test_change_is_restored_twice(start_process, name):  # noqa: F811
    expected = start_process(source := build_source(*SAVED[name])).run_until(6)
    process = start_process(source)
    for step in (3, 4):
        process.run_until(step)
        checkpoint = process.save()
        (process := start_process(source)).restore(checkpoint)
    assert process.run_until(6) == expected


@pytest.mark.parametrize("name", REFUSED)
def test_change_is_refused(start_process, name):  # noqa: F811
    (process := start_process(build_source(*REFUSED[name]))).run_until(1 if name == "cursor" else 3)
    with pytest.raises(DivergenceError, match="source`"):
        process.save()


@pytest.mark.xfail(reason="HID-62: only known objects' addresses are recognised", strict=True)
def test_address_of_object_from_later_step_is_restored(start_process):  # noqa: F811
    step = """
        if step:
            fields.append(np.ones(4))
            counts[id(fields[0])] += 1
            state["u"] += counts[id(fields[0])]
        """
    source = build_source("fields, counts = [], collections.Counter()", step)
    (original := start_process(source)).run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(4) == original.run_until(4)


def test_readers_survive_reclaim(sandbox):
    (sandbox.current_directory / "rows.csv").write_text("".join(f"{i}\n" for i in range(20)))
    sandbox.write_program(
        setup="""
        import csv
        lines, reader = enumerate(open("rows.csv")), csv.reader(open("rows.csv"))
        """,
        step="""
        global late_reader
        if step == 24:
            late_reader = csv.reader(open("rows.csv"))
        if step % 24 == 0:
            state["u"] += next(lines)[0] + float(next(reader)[0]) * reader.line_num
            state["u"] += step and float(next(late_reader)[0]) * late_reader.line_num
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
