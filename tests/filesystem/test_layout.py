import pytest

from tideover.filesystem.layout import Layout, Zone
from tideover.filesystem.settings import FileServerSettings


@pytest.mark.parametrize(
    ("launch_directory", "expected"),
    [
        ("/tmp", {"/": Zone.READ_ONLY, "/tmp": Zone.SHARED}),
        ("/tmp/a/b", {"/tmp/a": Zone.PRIVATE, "/tmp/a/b": Zone.SHARED}),
        ("/home/u", {"/home/u": Zone.SHARED, "/home/u/.cache": Zone.PRIVATE}),
        ("/home/u/.runs/a", {"/home/u": Zone.READ_ONLY, "/home/u/.runs": Zone.PRIVATE}),
        ("/", {"/": Zone.SHARED, "/tmp": Zone.PRIVATE, "/usr": Zone.READ_ONLY}),
    ],
)
def test_longest_directory_decides_the_zone(launch_directory, expected):
    settings = FileServerSettings(
        job_id="job",
        group=0,
        group_count=1,
        shared_directories=(launch_directory,),
        output_directory="/tideover/output",
        work_directory="/work",
        private_directories=("/tmp",),
        read_only_directories=("/usr",),
        home_directory="/home/u",
    )
    zones = {anchor.path.decode(): anchor.zone for anchor in Layout(settings).anchors.values()}
    assert {path: zones[path] for path in expected} == expected
