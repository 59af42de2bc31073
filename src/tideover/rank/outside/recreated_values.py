"""Splits objects that keep nothing between uses into their arguments, and creates them again."""

import importlib
import re
import struct
import types
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tideover.errors import CorruptDataError
from tideover.rank.mpi.requests import Prequest

_PERSISTENT_CALLS = ("Bsend_init", "Recv_init", "Send_init", "Ssend_init")


def split_recreated_value(value: Any) -> tuple[str, tuple[Any, ...]] | None:
    """Return the name of one of `RECREATING_BUILDERS` and its arguments, or None."""
    kind = type(value)
    if kind is re.Pattern:
        return "pattern", (value.pattern, value.flags)
    if kind is types.MethodType:
        return "bound_function", (value.__func__, value.__self__)
    if kind is struct.Struct:
        return "struct", (value.format,)
    if kind is ThreadPoolExecutor and value._initializer is None:
        return "thread_pool", (value._max_workers, value._shutdown)
    if kind is Prequest and (call := value._get_creating_call()):
        return "persistent_request", call
    if (kind.__module__, kind.__name__) == ("netCDF4._netCDF4", "Dataset") and not value.isopen():
        return "closed_netcdf_file", ()
    return None


def _create_thread_pool(worker_count: int, is_shut_down: bool) -> ThreadPoolExecutor:
    pool = ThreadPoolExecutor(worker_count)
    if is_shut_down:
        pool.shutdown()
    return pool


def _create_persistent_request(comm: Any, name: str, *arguments: Any) -> Any:
    if name not in _PERSISTENT_CALLS:
        raise CorruptDataError(f"a checkpoint must not name the call {name}")
    return getattr(comm, name)(*arguments)


def _create_closed_netcdf_file() -> Any:
    open_dataset = importlib.import_module("netCDF4").Dataset
    with open_dataset(uuid.uuid4().hex, "w", format="NETCDF3_CLASSIC", memory=0) as dataset:
        return dataset


RECREATING_BUILDERS: dict[str, Any] = {
    "bound_function": types.MethodType,
    "closed_netcdf_file": _create_closed_netcdf_file,
    "pattern": re.compile,
    "persistent_request": _create_persistent_request,
    "struct": struct.Struct,
    "thread_pool": _create_thread_pool,
}
