"""Gives a process its world communicator."""

import os
import sys
from importlib.machinery import ModuleSpec
from importlib.util import module_from_spec
from types import ModuleType, SimpleNamespace
from typing import Any

from tideover.errors import ProgramError
from tideover.rank.mpi import api, dtlib
from tideover.rank.mpi.communicator import COMM_SELF, COMM_WORLD, Comm, Intracomm
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.mpi.unsupported import SUBMODULE_ALTERNATIVES, describe_unsupported
from tideover.transport.messages import SELF_CONTEXT, SETUP_STEP, WORLD_CONTEXT
from tideover.transport.shared_memory import GroupChannels

# The version of mpi4py whose API is implemented.
_MPI4PY_VERSION = "4.1.0"


class _Options(SimpleNamespace):
    """`mpi4py.rc`. Its options configure a native library, so they have no effect."""

    def __call__(self, **options: object) -> None:
        vars(self).update(options)


class _SerialHost:
    """The host of the only rank. It has no peers, and its control descriptor stays silent."""

    def __init__(self) -> None:
        self.control_descriptor = os.eventfd(0)

    def handle_control(self) -> None:
        os.eventfd_read(self.control_descriptor)

    def request_connection(self, peer_rank: int) -> None:
        raise RuntimeError(f"A world of one rank has no peer_rank={peer_rank}.")

    report_link_lost = request_connection

    def report_blocked(self, description: str | None) -> None:
        raise ProgramError(f"Deadlock: the only rank is blocked in {description}.")


class _UnsupportedModuleFinder:
    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        for names, alternative in SUBMODULE_ALTERNATIVES.items():
            if name.startswith("mpi4py.") and name.removeprefix("mpi4py.") in names.split():
                raise ImportError(describe_unsupported(name, alternative))


def _create_module(name: str, /, **attributes: object) -> ModuleType:
    module = module_from_spec(ModuleSpec(name, None, is_package=True))
    vars(module).update(attributes | vars(module))
    return module


def install_mpi4py(endpoint: MpiEndpoint) -> Comm:
    """Bind COMM_WORLD to `endpoint`, and make `import mpi4py` give this implementation."""
    COMM_WORLD.bind(endpoint, range(endpoint.size), WORLD_CONTEXT)
    COMM_SELF.bind(endpoint, range(endpoint.rank, endpoint.rank + 1), SELF_CONTEXT)
    options = _Options(initialize=True, threads=False, thread_level="funneled", finalize=None)
    # mpi4py's pkl5 lifts a limit on the size of objects, which this implementation does not have.
    pkl5 = _create_module("mpi4py.util.pkl5", **vars(api))
    util = _create_module("mpi4py.util", dtlib=dtlib, pkl5=pkl5)
    package = _create_module("mpi4py", MPI=api, rc=options, util=util, __version__=_MPI4PY_VERSION)
    modules: dict[str, Any] = {"mpi4py.MPI": api, "mpi4py.rc": options, "mpi4py.util.dtlib": dtlib}
    sys.modules.update(modules, **{module.__name__: module for module in (package, util, pkl5)})
    sys.meta_path.insert(0, _UnsupportedModuleFinder())
    return COMM_WORLD


def create_serial_world() -> Comm:
    """Return a world of one rank that needs neither an agent nor mpi4py."""
    endpoint = MpiEndpoint(0, 1, 1, _SerialHost())
    endpoint.attach(GroupChannels.create(1))
    endpoint.begin_step(SETUP_STEP)
    return Intracomm().bind(endpoint, range(1), WORLD_CONTEXT)
