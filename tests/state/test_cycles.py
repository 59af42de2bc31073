"""Reference cycles in a state survive a restore, a digest and an export."""

import types
import typing

import numpy as np
import pytest

from tests.state.support import save_state, start_process
from tideover.archive.variables import list_variables
from tideover.job.variables import compute_state_digest
from tideover.state.codec import encode_state, read_state, restore_state


class Cell:
    def __init__(self, parent=None):
        self.parent, self.children, self.u = parent, [], np.ones(2)


class Edge(typing.NamedTuple):
    cells: list


def refine_mesh(state, step):
    cell = state["root"]
    while cell.children:
        cell = cell.children[0]
    cell.children += [Cell(cell), Cell(cell)]
    state["edge"] = edge = Edge([cell])
    edge.cells.append(edge)


def start_mesh(step_count):
    state, advance, origins = start_process(lambda: ({"root": Cell()}, refine_mesh))
    for step in range(1, step_count):
        advance(state, step)
    return state, origins


@pytest.mark.parametrize("step_count", [1, 6], ids=["new process", "rollback"])
def test_tree_with_parent_links_is_restored(step_count):
    state, origins = start_mesh(3)
    saved = save_state(state, origins)
    identities = encode_state(state, origins).identities
    restored, new_origins = start_mesh(step_count)
    root = restored["root"]
    restore_state(restored, saved, new_origins, identities)
    assert restored["root"] is root is root.children[0].children[1].parent.parent
    assert restored["edge"].cells[1] is restored["edge"]
    assert saved == save_state(restored, new_origins)


def test_tree_is_read_and_exported_without_parent_links():
    state = read_state(save_state({"root": start_mesh(1)[0]["root"]}))
    assert state["root"]["children"][1]["parent"] is state["root"]
    names = {variable.name for _, variable in list_variables(state)}
    assert names >= {"root.u", "root.children.0.u", "root.children.1.u"}
    assert not [name for name in names if "parent" in name]


def test_complete_graph_is_hashed_and_exported_once():
    nodes = [types.SimpleNamespace(index=index) for index in range(25)]
    for node in nodes:
        node.neighbors = nodes.copy()
    digests = compute_state_digest({"nodes": nodes})
    variables = list_variables(read_state(save_state({"nodes": nodes})))
    assert sorted(int(variable.array) for _, variable in variables) == list(range(25))
    nodes[-1].index += 1
    assert compute_state_digest({"nodes": nodes}) != digests
