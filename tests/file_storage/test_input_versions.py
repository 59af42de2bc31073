"""All groups have one record of an input, and a file that it lacks is named."""

import stat

import pytest
from msgspec.structs import replace

from tests.file_storage.harness import wait_until
from tideover.agent import context
from tideover.agent.files.settings import create_server_settings


@pytest.fixture
def home(job, monkeypatch):
    """The test's directory is a temporary one, so no directory may count as private."""
    (path := job.directory / "home").mkdir()
    monkeypatch.setenv("HOME", str(path))
    monkeypatch.setattr(
        context,
        "create_server_settings",
        lambda *arguments: replace(create_server_settings(*arguments), private_directories=()),
    )
    return path


async def test_groups_share_the_home_directory_but_not_its_dot_names(job, home):
    for path in (home / "parameters", home.parent / "above"):
        path.write_text("dt = 1")
    await job.start(group_count=2)
    first, second = (group.host for group in job.groups)
    for path in (home / "parameters", home.parent / "above"):
        assert await first.read(bytes(path), 0, 99) == b"dt = 1"
        path.write_text("dt = 20")
    (home / ".cache").mkdir()
    assert await second.read(bytes(home / "parameters"), 0, 99) == b"dt = 1"
    assert await second.read(bytes(home.parent / "above"), 0, 99) == b"dt = 1"
    assert await second.get_status(bytes(home / ".cache"))
    assert await first.get_status(bytes(home / ".cache")) is None


async def test_new_files_are_named_for_a_listing_and_for_a_cached_lookup(job, home):
    group = await job.start()
    assert await group.host.get_status(bytes(home / "heat")) is None
    (home / "heat").touch()
    (job.launch_directory / "wind").touch()
    assert await group.host.list_directory(bytes(job.launch_directory)) == []
    await job.take_checkpoint()
    await wait_until(lambda: "/heat" in str(job.entries) and "/wind" in str(job.entries))


async def test_input_that_a_publication_has_read_first_gets_a_copy(job):
    (path := job.launch_directory / "input").write_text("dt = 1")
    group = await job.start()
    group.add_file("link", 5, stat.S_IFLNK, link_target=b"input")
    await job.commit()
    assert job.read_files() == {"link": b"dt = 1"}
    assert await group.host.read(bytes(path), 0, 99) == b"dt = 1"
    path.write_text("dt = 2")
    group = await job.restore(await job.commit(is_final=True))
    assert await group.host.read(bytes(path), 0, 99) == b"dt = 1"
    assert job.read_files() == {"link": b"dt = 1"}
