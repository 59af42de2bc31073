"""One group moves while the others run, and a shadow's server changes nothing outside itself."""

import contextlib
import socket

import pytest

from tests.filesystem.harness import wait_until


def replace_group(job, index):
    """Move a group whose ranks are idle. The others only pause their requests."""
    peers, old = [group for group in job.groups if group.index != index], job.groups[index]
    for group in peers:
        group.run_command("pause_requests")
    checkpoint = old.take_checkpoint()
    old.kill()
    job.break_connections(index)
    job.groups[index] = replacement = job.start_group(index, checkpoint)
    replacement.restore_ranks(checkpoint.rank_images)
    for group in peers:
        group.run_command("drop_connections", (index,))
    replacement.run_command("attach", job.generation)
    for group in peers:
        group.run_command("resume_requests")


def test_appends_renames_and_locks_of_running_groups_survive_the_moves_of_another(job):
    job[0].run("Path('log').touch()")
    source = """
        count = 0
        while not os.path.exists('stop'):
            with open('log', 'a') as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(f'{name} {count}\\n')
                file.flush()
            Path(f'{name}-new').write_text(str(count))
            os.rename(f'{name}-new', f'{name}-{count % 5}')
            count += 1
        count
    """
    for index in (1, 2):
        job[index].start(source, name=index)
    for _ in range(6):
        size = job[0].run("os.stat('log').st_size")
        wait_until(lambda size=size: job[0].run("os.stat('log').st_size") > size + 20)
        replace_group(job, 0)
    job[0].run("Path('stop').touch()")

    counts = {index: job[index].get_result() for index in (1, 2)}
    lines = job[0].run("Path('log').read_text()").splitlines()
    assert sorted(lines) == sorted(f"{key} {n}" for key in counts for n in range(counts[key]))
    for index, count in counts.items():
        assert job[0].run(f"Path('{index}-{(count - 1) % 5}').read_text()") == str(count - 1)
    assert job.lost_links == job.failures == []


def test_pause_is_reported_beside_a_wait_for_a_lock_and_spares_private_files(job):
    job[0].run("lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX)")
    other = job.groups[1].add_rank()
    job[1].start("fcntl.flock(open('lock'), fcntl.LOCK_EX)")
    wait_until(lambda: any(groups == (1, 0) for groups, *_ in job.connections))
    job.groups[1].run_command("pause_requests")
    job[0].run("lock.close()")
    path = job.directory / "tmp" / "private"
    assert other.run("path.write_text('x'); path.read_text()", path=path) == "x"
    assert not job[1].has_result()
    job.groups[1].run_command("resume_requests")
    job[1].get_result()


@pytest.fixture
def start_shadow(job):
    """Start group 1's log and its shadow. The shadow's rank is returned."""
    with contextlib.ExitStack() as stack:

        def start():
            checkpoint = job.groups[1].take_checkpoint()
            job.groups[1].run_command("start_log")
            shadow = job.start_group(1, checkpoint)
            stack.callback(shadow.kill)
            shadow.restore_ranks(checkpoint.rank_images)
            shadow.run_command("start_shadow")
            for group, end in zip((job.groups[1], shadow), socket.socketpair(), strict=True):
                with end:
                    group.send_command("add_log_connection", descriptors=[end.fileno()])
            return shadow.ranks[0]

        yield start


def test_shadow_gets_the_answers_of_its_original_and_changes_nothing(job, start_shadow):
    job[0].run("os.mkdir('output'); Path('output/log').write_text('start'); Path('old').touch()")
    job[1].run("files['log'] = os.open('output/log', os.O_WRONLY | os.O_APPEND)")
    job[1].run("Path('output/own').write_text('own')")
    shadow = start_shadow()
    job[2].run("os.mkdir('later'); Path('later/data').write_text('from 2')")
    source = """
        os.write(files['log'], b' line')
        os.unlink('old')
        for index in range(8):
            with open(f'later/{index}.tmp', 'x') as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(str(index))
            os.rename(f'later/{index}.tmp', f'output/{index}')
        with open('output/own', 'a') as file:
            file.write(' more')
        paths = ['later/data', 'output/log', 'output/own', 'output/7', 'inputs/forcing']
        [Path(path).read_text() for path in paths], os.path.exists('old'), os.stat(paths[0]).st_size
    """
    expected = job[1].run(source)
    job[2].run("Path('later/data').write_text('changed since')")
    list_files = "{path: path.read_bytes() for path in Path().glob('[lo]*/*')}"
    files = job[0].run(list_files)

    assert shadow.run(source) == expected
    shadow.run("Path('output/0').write_text('shadow'); Path('output/new').touch()")
    assert job[0].run(list_files) == files
    assert job.lost_links == job.failures == []
