"""The parts of mpi4py that are not implemented, each with its alternative."""

import re
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

from tideover.errors import ProgramError

_MESSAGES = "Send and Recv, or a collective"
_FILES = "one file per rank in job.output_directory"
_NATIVE = "this module's Python API; a native library cannot use these objects"
_DICTIONARY = "a Python dictionary"
_FIXED_RANKS = "a fixed number of ranks and Split"
_EXCEPTIONS = "Python's exceptions"
_GRAPHS = "Create_dist_graph_adjacent or Create_cart"
_CONSTRUCTOR_ARGUMENTS = "the arguments that the program gave to the datatype's constructor"

# In mpi4py these are properties, so reading one fails.
_PROPERTY_NAMES = {"handle", "info", "combiner", "envelope", "contents"}

HANDLE_ALTERNATIVES = {"handle fromhandle py2f f2py toint fromint": _NATIVE}
COMM_ALTERNATIVES = HANDLE_ALTERNATIVES | {
    "Psend_init Precv_init": "Send_init and Recv_init",
    "Isendrecv Isendrecv_replace": "Irecv and Isend",
    "Attach_buffer Detach_buffer Flush_buffer Iflush_buffer": "Bsend, which needs no buffer",
    "Create_intercomm": "Split or Create",
    "Create_from_group": "Create_group",
    "Idup_with_info": "Idup",
    "Create_graph Create_dist_graph Cart_map Graph_map": _GRAPHS,
    "Spawn Spawn_multiple Accept Connect Disconnect Join": _FIXED_RANKS,
    "Set_attr Delete_attr Create_keyval Free_keyval Set_info Get_info info": _DICTIONARY,
    "Create_errhandler Get_errhandler Call_errhandler": _EXCEPTIONS,
    "Revoke Is_revoked Get_failed Ack_failed Agree Iagree Shrink Ishrink": (
        "job.run, which recovers from lost ranks by itself"
    ),
}
REQUEST_ALTERNATIVES = HANDLE_ALTERNATIVES | {
    "Get_status Get_status_any Get_status_all Get_status_some "
    "get_status get_status_any get_status_all get_status_some": "Test and its variants",
    "Pready Pready_range Pready_list Parrived": "Send_init and Recv_init",
}
STATUS_ALTERNATIVES = {"tomemory py2f f2py": _NATIVE}
OP_ALTERNATIVES = HANDLE_ALTERNATIVES
GROUP_ALTERNATIVES = HANDLE_ALTERNATIVES | {"Create_from_session_pset": "Comm.Get_group"}
DATATYPE_ALTERNATIVES = HANDLE_ALTERNATIVES | {
    "Create_darray": "Create_subarray or Create_indexed",
    "Pack_external Unpack_external Pack_external_size": (
        "a derived datatype, or numpy.concatenate"
    ),
    "Get_envelope Get_contents decode combiner envelope contents": _CONSTRUCTOR_ARGUMENTS,
    "Match_size Create_f90_integer Create_f90_real Create_f90_complex": "Datatype.fromcode",
    "Get_value_index": "a pair such as DOUBLE_INT",
    "Get_attr Set_attr Delete_attr Create_keyval Free_keyval": _DICTIONARY,
}
# These classes exist, for annotations and `isinstance`, but cannot be used.
CLASS_ALTERNATIVES = {
    "File": _FILES,
    "Win": _MESSAGES,
    "Intercomm": "Comm.Split or Comm.Create",
    "Graphcomm": _GRAPHS,
    "Session": "COMM_WORLD",
    "Info": "INFO_NULL, since hints have no effect",
    "Errhandler": _EXCEPTIONS,
    "Grequest": "concurrent.futures",
    "buffer memory": "memoryview or a NumPy array",
}
# By a pattern of names. The first match applies.
MODULE_ALTERNATIVES = {
    "MODE_NO.* WIN_.* LOCK_.* REPLACE NO_OP": _MESSAGES,
    "MODE_.* SEEK_.* DISP.* FILE_NULL Register_datarep": _FILES,
    "BOTTOM Get_address Aint_.*": "displacements from the start of one array",
    "COMM_TYPE_.*": "COMM_TYPE_SHARED, since ranks move between machines",
    "COMBINER_.*": _CONSTRUCTOR_ARGUMENTS,
    "DISTRIBUTE_.*": "Datatype.Create_subarray or Create_indexed",
    "ERR_.* .*_error_.*": _EXCEPTIONS,
    ".*_port .*_name ROOT APPNUM UNIVERSE_SIZE": _FIXED_RANKS,
    ".*ickle": "pickle.dumps, and send the bytes",
    "_addressof _sizeof __pyx_capi__": _NATIVE,
    ".*": "the calls listed in docs/communication.md",
}
SUBMODULE_ALTERNATIVES = {
    "futures util.pool": "scatter and gather inside a step",
    "util.sync": _MESSAGES,
    "run bench": "`tideover run`",
}


class UnsupportedCallError(ProgramError, NotImplementedError):
    """The program called a method of mpi4py that is not implemented."""


def describe_unsupported(name: str, alternative: str) -> str:
    return f"{name} is not supported under tideover. Use {alternative}."


def add_unsupported_methods(target: type, alternatives: Mapping[str, str]) -> None:
    """Define methods that raise. A `__getattr__` would slow down every attribute access."""
    for names, alternative in alternatives.items():
        for name in names.split():
            message = describe_unsupported(f"{target.__name__}.{name}", alternative)
            method = _create_raising_method(message)
            setattr(target, name, property(method) if name in _PROPERTY_NAMES else method)


def find_module_alternative(name: str) -> str:
    return next(
        alternative
        for patterns, alternative in MODULE_ALTERNATIVES.items()
        if any(re.fullmatch(pattern, name) for pattern in patterns.split())
    )


class UnsupportedClass(type):
    """The type of a class whose construction and attributes fail."""

    alternative: str

    def __call__(cls, *args: Any, **kwargs: Any) -> NoReturn:
        raise UnsupportedCallError(describe_unsupported(f"MPI.{cls.__name__}", cls.alternative))

    def __getattr__(cls, name: str) -> NoReturn:
        message = describe_unsupported(f"MPI.{cls.__name__}.{name}", cls.alternative)
        raise AttributeError(message) if name.startswith("_") else UnsupportedCallError(message)


def create_unsupported_classes() -> dict[str, type]:
    return {
        name: UnsupportedClass(name, (), {"alternative": alternative})
        for names, alternative in CLASS_ALTERNATIVES.items()
        for name in names.split()
    }


def _create_raising_method(message: str) -> Callable[..., NoReturn]:
    def raise_unsupported(*args: Any, **kwargs: Any) -> NoReturn:
        raise UnsupportedCallError(message)

    return raise_unsupported
