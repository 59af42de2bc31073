"""Communicators across restores. Each `Process` is a world of one rank with the same program."""

import functools
from types import SimpleNamespace

import pytest

from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.mpi.install import create_serial_world


class Process:
    """`advance(world, variables, step)` keeps its communicators outside the state."""

    def __init__(self, advance, launch_id="launch", job_id="job"):
        self.world, self.variables = create_serial_world(), {}
        self.endpoint = self.world._endpoint
        self.advance, self.launch_id, self.job_id, self.step = advance, launch_id, job_id, 0
        self.run_to(1)

    def run_to(self, end_step):
        """Return the collective calls that the steps made on the world."""
        observations = []
        for self.step in range(self.step, end_step):  # noqa: B020
            self.endpoint.begin_step(self.step)
            self.advance(self.world, self.variables, self.step)
            call_count = self.world._collectives.identify_next_call()[-1]
            self.endpoint.end_step()
            self.endpoint.creations.end_step(self.step)
            observations.append(call_count)
        self.step = end_step
        return observations

    def save(self, step):
        self.run_to(step)
        return step, self.endpoint.creations.save(self.job_id, self.launch_id)

    def restore(self, piece):
        self.step, table = piece
        self.endpoint.creations.begin_restore(table, self.job_id)
        self.endpoint.creations.finish_restore(self.launch_id, self.step)
        return self


def use_cache(world, variables, step, keys="a", interval=1):
    if step >= 5 and step % interval == 0:
        for key in keys:
            if key not in variables:
                variables[key] = world.Dup().Split()
            variables[key].Barrier()


def test_replacements_get_the_cached_communicator_without_a_collective():
    def advance(world, variables, step):
        use_cache(world, variables, step, interval=5)

    survivor = Process(advance)
    # The first replacement is itself replaced before the program needs the communicator.
    second = Process(advance).restore(Process(advance).restore(survivor.save(11)).save(13))
    assert second.run_to(21) == [0] * 8
    assert second.variables["a"] == survivor.variables["a"]


def test_after_a_relaunch_all_ranks_create_the_cached_communicator():
    process = Process(use_cache, "next launch").restore(Process(use_cache).save(10))
    assert process.run_to(13) == [1, 0, 0]
    assert Process(use_cache, "next launch").restore(process.save(13)).run_to(15) == [0, 0]


def test_after_a_relaunch_a_rollback_over_the_repeated_call_requires_another():
    piece = Process(use_cache).save(6)
    survivor = Process(use_cache, "next launch").restore(piece)
    survivor.run_to(7)
    with pytest.raises(RelaunchRequiredError, match="step 6 created"):
        survivor.restore(piece)


@pytest.mark.parametrize(("keys", "step"), [("ab", 10), ("a", 6)])
def test_call_that_may_be_new_requires_a_relaunch(keys, step):
    def advance(world, variables, step):
        use_cache(world, variables, step, keys)

    replacement = Process(advance).restore(Process(advance).save(step))
    with pytest.raises(RelaunchRequiredError, match=r"line \d+ of .*test_creations"):
        replacement.run_to(step + 1)


def test_rollback_to_a_step_before_the_cache_requires_a_relaunch():
    survivor = Process(use_cache)
    piece = survivor.save(5)
    survivor.run_to(6)
    with pytest.raises(RelaunchRequiredError, match="step 5 created"):
        survivor.restore(piece)


@pytest.mark.parametrize("frees", [False, True])
def test_variable_that_each_step_rebinds_before_use_is_no_cache(frees):
    def advance(world, variables, step):
        if frees and variables.get("comm"):
            variables["comm"].Free()
        variables["comm"] = world.Dup()
        variables["comm"].Barrier()

    survivor = Process(advance)
    piece = survivor.save(10)
    survivor.run_to(14)
    assert (
        survivor.restore(piece).run_to(12) == Process(advance).restore(piece).run_to(12) == [1, 1]
    )


def test_communicator_from_another_step_than_the_restored_one_cannot_be_used():
    def advance(world, variables, step):
        if step % 10 == 0:
            variables["comm"] = world.Split()
        variables["rank"] = variables["comm"].rank

    survivor = Process(advance)
    early_piece, piece = survivor.save(5), survivor.save(15)
    survivor.run_to(25)
    replacement = Process(advance)
    for process in (survivor, replacement):
        with pytest.raises(ProgramError, match="did not exist at the restored step 15"):
            process.restore(piece).run_to(16)
    assert replacement.restore(early_piece).run_to(7) == [0, 0]


def free_setup_objects(world, variables, step):
    if step == 0:
        for name in ("kept", "freed"):
            variables[name] = [
                world.Dup(),
                mpi.INT.Create_vector(2, 1, 2).Commit(),
                world.group.Incl([0]),
                world.Barrier_init(),
            ]
    elif step <= 5:
        variables["freed"][-1].Start()
        variables["freed"][-1].Wait()
    if step == 5:
        for item in variables["freed"]:
            item.Free()


@pytest.mark.parametrize("job_id", ["job", "job with --restart-from"])
def test_restore_undoes_and_repeats_free(job_id):
    source = Process(free_setup_objects)
    early_piece, piece = source.save(3), source.save(8)
    process = Process(free_setup_objects, job_id=job_id)
    for restored_piece, is_valid in [(early_piece, True), (piece, False), (early_piece, True)]:
        variables = process.restore(restored_piece).variables
        assert all(variables["kept"])
        assert [bool(item) for item in variables["freed"]] == [is_valid] * 4
        if is_valid:
            assert variables["freed"][0].allgather(1) == [1]
        process.run_to(8)


def test_imported_piece_frees_nothing_in_a_changed_setup():
    def advance(world, variables, step):
        free_setup_objects(world, variables, step)
        variables.setdefault("added", world.Dup())

    piece = Process(free_setup_objects).save(8)
    assert all(Process(advance, job_id="new job").restore(piece).variables["freed"])


def test_rollback_to_an_imported_piece_before_the_cache_requires_a_relaunch():
    piece = Process(use_cache).save(10)
    survivor = Process(use_cache, job_id="new job").restore(piece)
    assert survivor.run_to(12) == [1, 0]
    with pytest.raises(RelaunchRequiredError, match="step 10 created"):
        survivor.restore(piece)


def test_restore_gives_persistent_requests_their_activity_after_step_0():
    def advance(world, variables, step):
        if step == 0:
            variables["sends"] = [world.Send_init(b"", mpi.PROC_NULL) for _ in range(2)]
            variables["sends"][0].Start()

    survivor = Process(advance)
    piece, sends = survivor.save(3), survivor.variables["sends"]
    sends[0].Wait()
    sends[1].Start()
    survivor.restore(piece)
    assert mpi.Request.Waitsome(sends) == [0]


def assign_entry(world, variables, step):
    if step == 5:
        variables["comm"] = world.Dup()


def assign_and_use_irregularly(world, variables, step):
    if variables.get("comm") is not None and step in (7, 30):
        variables["comm"].Barrier()
    if step == 5:
        variables["comm"] = world.Dup()
        variables["comm"].Barrier()


def assign_in_helper(world, variables, step):
    model = variables.setdefault("model", SimpleNamespace(rows=None, start_step=5))

    def create_rows():
        model.rows = world.Split()

    if step == model.start_step:
        create_rows()


def assign_periodically(world, variables, step):
    if step % 3 == 0:
        variables["comm"] = world.Dup()
    variables["comm"].Barrier()


def assign_persistent_collective(world, variables, step):
    if step == 5:
        variables["request"] = world.Barrier_init()


@pytest.mark.parametrize(
    "advance",
    [
        assign_entry,
        assign_and_use_irregularly,
        assign_in_helper,
        assign_periodically,
        assign_persistent_collective,
    ],
)
def test_communicator_that_no_replacement_would_create_is_reported_without_a_fault(advance):
    process = Process(advance)
    process.run_to(3)
    assert process.endpoint.creations.describe_assigned_comm() is None
    process.run_to(8)
    diagnosis = process.endpoint.creations.describe_assigned_comm()
    assert "test_creations is kept outside the state" in diagnosis


def get_after_none_test(world, holder):
    def create_rows():
        holder.rows = world.Split()

    if holder.rows is None:
        create_rows()
    return holder.rows


def get_after_attribute_test(world, holder):
    if not hasattr(holder, "columns"):
        holder.columns = world.Split()
    return holder.columns


def get_after_early_return(world, holder):
    if world.size in holder.cache:
        return holder.cache[world.size]
    comm = world.Split()
    holder.cache[world.size] = comm
    return comm


def get_in_exception_handler(world, holder):
    try:
        return holder.cache["rows"]
    except KeyError:
        return holder.cache.setdefault("rows", world.Split())


def get_with_or(world, holder):
    holder.rows = holder.rows or world.Split()
    return holder.rows


def get_from_functools(world, holder):
    return holder.cache.setdefault("get", functools.cache(lambda: world.Split()))()


def get_temporary(world, holder):
    holder.rows = world.Split()
    return holder.rows


@pytest.mark.parametrize(
    "get_comm",
    [
        get_after_none_test,
        get_after_attribute_test,
        get_after_early_return,
        get_in_exception_handler,
        get_with_or,
        get_from_functools,
        get_temporary,
    ],
)
def test_cache_is_not_reported_even_if_its_regular_use_ends_before_a_restore(get_comm):
    def advance(world, variables, step):
        holder = variables.setdefault("holder", SimpleNamespace(rows=None, cache={}))
        if 5 <= step < 15:
            get_comm(world, holder).Barrier()

    survivor = Process(advance)
    replacement = Process(advance).restore(survivor.save(15))
    assert not any(replacement.run_to(40))
    for process in (survivor, replacement):
        assert process.endpoint.creations.describe_assigned_comm() is None


def test_rank_that_was_relaunched_and_its_replacement_both_fill_the_cache():
    def advance(world, variables, step):
        use_cache(world, variables, step, interval=5)

    survivor = Process(advance, "next launch").restore(Process(advance).save(11))
    replacement = Process(advance, "next launch").restore(survivor.save(13))
    assert survivor.run_to(17) == replacement.run_to(17) == [0, 0, 1, 0]
