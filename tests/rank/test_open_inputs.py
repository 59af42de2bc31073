"""A restore continues every open input at the position that it had at the checkpoint."""

import bz2
import gzip
import lzma
import shutil
import subprocess
import tarfile
import tempfile
import zipfile
from pathlib import Path

import pytest

from tests.rank.file_processes import RankProcess, kill_processes
from tideover.rank.failures import DivergenceError
from tideover.rank.mpi.creations import RelaunchRequiredError

# Each step's line is longer than a third of a read-ahead buffer.
TEXT = "".join(f"{index},{'é' * 1500}\r\n" for index in range(40))
C_LIBRARY = """
import ctypes
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
buffer = ctypes.create_string_buffer(1001)
"""
C_READ = "libc.fread(buffer, 1, 1001, f) and buffer.raw"
MONTHLY = "if step % 3 == 2: {}\n"

# Set-up, the statements of a step, and the expression that it reads.
PROGRAMS = {
    "readline": ("f = open('a')", "", "f.readline()"),
    "next": ("f = open('a')", "", "next(f)"),
    "next and read": ("f = open('a', newline='')", "", "next(f) if step % 2 else f.read(700)"),
    "carriage return": ("f = open('a', newline='\\r', encoding='latin-1')", "", "next(f)"),
    "byte order mark": ("f = open('bom', encoding='utf-8-sig')", "", "next(f)"),
    "UTF-16": ("f = open('wide', encoding='utf-16')", "", "f.readline()"),
    "csv": ("f = csv.reader(open('a', newline=''))", "", "next(f)"),
    "csv with a header": ("f = csv.DictReader(open('a'))", "", "step > 1 and next(f)"),
    "generator": ("f = (line for line in open('a'))", "", "next(f)"),
    "binary": ("f = open('a', 'rb')", "", "f.read(1000)"),
    "unbuffered": ("f = open('a', 'r+b', buffering=0)", "", "f.read(1000)"),
    "fromfile": ("f = open('a', 'rb')", "", "np.fromfile(f, 'u1', 1001).tolist()"),
    "two streams": ("f, g = open('a'), open('a'); next(g)", "", "next(f) + g.read(5)"),
    "with a mapping": (
        "f = open('a', 'rb'); m = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)",
        "",
        "f.read(3000)",
    ),
    "temporary file": (
        "f = tempfile.TemporaryFile(); f.write(read('a')); f.seek(0)",
        "",
        "f.read(1000)",
    ),
    "descriptor": ("f = os.open('a', os.O_RDONLY)", "", "os.read(f, 1000)"),
    "C stream": (f"{C_LIBRARY}f = ctypes.c_void_p(libc.fopen(b'a', b'r'))", "", C_READ),
    "gzip": ("f = gzip.open('a.gz', 'rt')", "", "next(f)"),
    "bzip2": ("f = bz2.open('a.bz2')", "", "f.read(1000)"),
    "xz": ("f = lzma.open('a.xz', 'rt')", "", "f.readline()"),
    "zip member": ("f = io.TextIOWrapper(zipfile.ZipFile('a.zip').open('a'))", "", "next(f)"),
    "tar member": ("t = tarfile.open('a.tar'); f = t.extractfile('a')", "", "f.read(1000)"),
    "opened in step 3": ("f = None", "if step >= 3 and not f: f = open('a')", "f and next(f)"),
    "next file": ("f = open('a')", MONTHLY.format("f = open(f'part{step}')"), "next(f)"),
    "next gzip file as csv": (
        "f = csv.reader(open('a'))",
        MONTHLY.format("f = csv.reader(gzip.open('a.gz', 'rt', newline=''), delimiter='é')"),
        "next(f)",
    ),
    "attribute": (
        "r = types.SimpleNamespace(f=open('a', 'rb'))",
        MONTHLY.format("r.f.close(); r.f = open(f'part{step}', 'rb')"),
        "r.f.read(9)",
    ),
    "dictionary of files": (
        "d = {}",
        "if step // 3 not in d: d[step // 3] = open(f'part{step // 3}')",
        "next(d[step // 3])",
    ),
    "second stream of a file": (
        "g = (line for line in open('a')); f = None",
        MONTHLY.format("f = open('a', 'rb')"),
        "next(g), f and f.read(999)",
    ),
    "dropped but not collected": (
        "f = open('a'); types.leak = f",
        MONTHLY.format("f = open('a')"),
        "next(f)",
    ),
    "closed": ("f = open('a')", "if step == 3: f.close(); f = None", "f and next(f)"),
    "NetCDF": ("f = netCDF4.Dataset('a.nc')", "", "f['v'][step * 3000 : step * 3000 + 9].tolist()"),
}
IMPORTS = "import bz2, codecs, csv, gzip, io, lzma, mmap, tarfile, types, zipfile\n"
FORTRAN_SOURCE = """
subroutine open_units() bind(c)
  character(9) :: text
  write(text, *) 'a'
  open(20, file='a', action='read')
  open(21, file='bom', access='stream', form='unformatted')
end subroutine
integer function read_units() bind(c)
  character(3000) :: block
  read(20, *) read_units
  read(21) block
  read_units = 1000 * read_units + index(block, ',')
end function
"""


@pytest.fixture(scope="module")
def input_directory(tmp_path_factory):
    import netCDF4

    directory = tmp_path_factory.mktemp("inputs")
    (directory / "a").write_bytes(data := TEXT.encode())
    (directory / "bom").write_bytes(TEXT.encode("utf-8-sig"))
    (directory / "wide").write_bytes(TEXT.encode("utf-16"))
    for index in range(12):
        (directory / f"part{index}").write_text("".join(f"{index} {line}\n" for line in range(99)))
    for module, suffix in ((gzip, "gz"), (bz2, "bz2"), (lzma, "xz")):
        (directory / f"a.{suffix}").write_bytes(module.compress(data))
    with zipfile.ZipFile(directory / "a.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("a", data)
    with tarfile.open(directory / "a.tar", "w") as archive:
        archive.add(directory / "a", "a")
    with netCDF4.Dataset(directory / "a.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("index", 40_000)
        dataset.createVariable("v", "f8", "index")[:] = range(40_000)
    return directory


@pytest.fixture(autouse=True)
def enter_directory(input_directory, tmp_path, monkeypatch):
    monkeypatch.chdir(input_directory)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    yield
    kill_processes()


def assert_restores(setup, statements, expression):
    def start_process():
        return RankProcess(IMPORTS + setup, f"step = 0\n{statements}\n{expression}\ndel step")

    def run_steps(process, first_step, pieces=None):
        values = {}
        for step in range(first_step, 10):
            if pieces is not None:
                pieces[step] = process.save()
            process.run_steps(f"step = {step}\n{statements}\nvalue = [{expression}]\ndel step")
            values[step] = process.evaluate("value")
        return values

    expected, original, pieces = run_steps(start_process(), 1), start_process(), {}
    assert len({repr(value) for value in expected.values()}) > 2
    assert run_steps(original, 1, pieces) == expected
    for step in (7, 1, 4):
        for process in (original, start_process()):
            process.restore(pieces[step])
            assert run_steps(process, step, {}).items() <= expected.items()


@pytest.mark.parametrize("name", PROGRAMS)
def test_rollback_and_replacement_continue_at_the_same_position(name):
    assert_restores(*PROGRAMS[name])


@pytest.mark.skipif(not shutil.which("gfortran"), reason="needs gfortran")
def test_fortran_units_continue_at_the_same_position(tmp_path):
    (tmp_path / "units.f90").write_text(FORTRAN_SOURCE)
    command = ["gfortran", "-shared", "-fPIC", "units.f90", "-o", "units.so"]
    subprocess.run(command, cwd=tmp_path, check=True)
    setup = f"import ctypes; f = ctypes.CDLL('{Path(tmp_path, 'units.so')}'); f.open_units()"
    assert_restores(setup, "", "f.read_units()")


@pytest.mark.parametrize(
    ("setup", "first_step"),
    [
        ("f = open('wide', encoding='utf-16')", "next(f)"),
        ("f = codecs.open('a', encoding='utf-8')", "f.readline()"),
    ],
)
def test_concealed_position_is_refused_after_step_0(setup, first_step):
    with pytest.raises(DivergenceError, match=r"conceals the position.*--ignore-file (a|wide)"):
        RankProcess(IMPORTS + setup, first_step)
    RankProcess(IMPORTS + setup, first_step, ignored_files=("a", "w*"))


@pytest.mark.parametrize(
    "statement",
    [
        "f = map(str.strip, open('a')); next(f)",
        "f = os.open('a', os.O_RDONLY); os.read(f, 1)",
        f"{C_LIBRARY}f = ctypes.c_void_p(libc.fopen(b'a', b'r')); {C_READ}",
    ],
)
def test_later_file_that_cannot_be_reopened_prevents_the_checkpoint(statement):
    process = RankProcess()
    process.run_steps("z = zipfile.ZipFile('a.zip'); z.read('a')".join([IMPORTS, ""]))
    process.run_steps("m = np.memmap('part1', mode='r', offset=5)")
    process.save()
    process.run_steps(statement)
    with pytest.raises(DivergenceError, match="'a' is open across steps"):
        process.save()


def test_rollback_past_the_end_of_a_generator_needs_a_relaunch():
    process = RankProcess("f = (line for line in open('a'))", "next(f)")
    piece = process.save()
    process.run_steps("list(f)")
    with pytest.raises(RelaunchRequiredError, match="closed 'a'"):
        process.restore(piece)
