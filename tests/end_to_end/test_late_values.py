"""Values that first appear in a late step stop no correct program."""

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults, assert_survives_reclaim
from tests.sandbox.jobs import stop_and_resume_job

TREE_SETUP = """
class Cell:
    def __init__(self, parent=None):
        self.parent, self.children, self.mass = parent, [], 1.0

root = leaf = Cell()
"""


@pytest.mark.parametrize("is_in_state", [True, False], ids=["state", "variable"])
def test_tree_with_parent_links(sandbox, is_in_state):
    sandbox.write_program(
        setup=TREE_SETUP + f"if {is_in_state}: state['root'] = root",
        step="""
        global leaf
        if step % 10 == 5 and step < 50:
            leaf.children += [Cell(leaf), Cell(leaf)]
            leaf = leaf.children[1]
        cell = leaf
        while cell.parent:
            cell.parent.children[0].mass += cell.mass
            state["u"] += cell.parent.children[0].mass
            assert cell.parent.children[1] is cell
            cell = cell.parent
        assert cell is root
        """,
    )
    assert_survives_reclaim(sandbox, step=30)


@pytest.mark.parametrize("target", ["state['frames']", "frames"], ids=["state", "variable"])
def test_images_collected_for_animation(sandbox, target):
    sandbox.write_program(
        setup=f"import io, PIL.Image\n{target} = []",
        step=f"""
        if step % 10 == 5:
            pixels = np.random.default_rng(step).integers(0, 255, (8, 8, 3), np.uint8)
            image = PIL.Image.fromarray(pixels)
            image.save(stream := io.BytesIO(), "png")
            {target}.extend((image, image.quantize(16), PIL.Image.open(stream)))
        """,
        end=f"""
        path = output_directory / f"movie_{{comm.rank}}.gif"
        {target}[0].save(path, save_all=True, append_images={target}[1:])
        """,
    )
    assert_survives_reclaim(sandbox, step=30)


def test_del_of_cached_property_that_cannot_be_saved(sandbox):
    sandbox.write_program(
        setup="""
        import functools, operator

        class Model:
            @functools.cached_property
            def select(self):
                return operator.itemgetter(1)

        model = Model()
        """,
        step="""
        if step % 150 == 10:
            state["u"] += model.select(state["u"])
        if step == 150:
            del model.select
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


@pytest.mark.parametrize(
    "definition",
    [
        "import functools\n@functools.cache\ndef get_comm(name):\n    return comm.Dup()",
        "comms = {}\ndef get_comm(name):\n    if name not in comms:\n"
        "        comms[name] = comm.Dup()\n    return comms[name]",
    ],
    ids=["functools", "dict"],
)
def test_communicator_cache_gets_second_key_after_takeover(sandbox, definition):
    sandbox.write_program(
        setup=definition,
        step="""
        if step in (5, 6, 150, 151, 160):
            state["u"] += get_comm("ice" if step in (150, 151) else "ocean").allreduce(step)
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


@pytest.mark.xfail(reason="K24: a chain of over 64 links is refused when it forms", strict=True)
def test_linked_list_that_grows(sandbox):
    sandbox.write_program(
        setup=TREE_SETUP + "state['leaf'] = leaf",
        step="state['leaf'] = Cell(state['leaf'])",
        step_count=80,
    )
    assert_finishes_without_faults(sandbox)


def test_scratch_directory_with_random_name(sandbox):
    sandbox.write_program(setup='os.mkdir(f"scratch_{os.urandom(8).hex()}")')
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=10), expected)


@pytest.mark.xfail(reason="K30: without a spare, only a load compares step 0", strict=True)
def test_start_time_that_step_zero_stores_is_reported_early(sandbox):
    sandbox.write_program(step='state.setdefault("start_time", time.time())', step_count=20)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1
    assert "step 0" in launcher.stderr_path.read_text()
