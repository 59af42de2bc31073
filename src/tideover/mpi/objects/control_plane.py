"""Runs the handlers of one rank, and describes its objects to the engine."""

import contextlib
import struct

from tideover.mpi.calls import (
    Cached,
    Call,
    Callback,
    CommunicatorDescriptor,
    ControlPlane,
    DatatypeDescriptor,
    Fatal,
    Invoke,
    OperationDescriptor,
    Outcome,
)
from tideover.mpi.interface.abi import ErrorClass
from tideover.mpi.interface.routines import ROUTINES, Routine

# Importing a module registers its handlers.
from tideover.mpi.objects import (  # noqa: F401
    attributes,
    barriers,
    communicators,
    datatypes,
    environment,
    errors,
    external_format,
    file_transfers,
    files,
    groups,
    infos,
    intercommunicators,
    request_statuses,
    topologies,
    type_constructors,
    windows,
)
from tideover.mpi.objects.arguments import (
    check_output_addresses,
    clear_communicator_outputs,
    decode_inputs,
    find_datatype,
    write_outputs,
)
from tideover.mpi.objects.context import HANDLERS, Context, Handler, MpiError
from tideover.mpi.objects.tables import (
    BRIDGE_CONTEXT,
    BRIDGE_HANDLE,
    PEER_BRIDGE_BIT,
    create_tables,
    decode_tables,
    encode_tables,
)
from tideover.mpi.objects.type_maps import describe_map


def create_control_plane(rank: int, rank_count: int, group_size: int) -> ControlPlane:
    return RankControlPlane(rank, rank_count, group_size)


class RankControlPlane:
    def __init__(self, rank: int, rank_count: int, group_size: int) -> None:
        self._rank_count, self._group_size = rank_count, group_size
        self._tables = create_tables(rank, rank_count)

    def _create_context(self, call: Call) -> Context:
        return Context(call, self._tables, self._rank_count, self._group_size)

    def handle_call(self, call: Call) -> Outcome:
        context = self._create_context(call)
        if (code := errors.find_handled_code(context)) is not None:
            return code
        if barriers.has_passed_final_barrier(context):
            return call.result
        routine, handler = ROUTINES.get(call.name), HANDLERS.get(call.name)
        handler = handler or HANDLERS.get(call.name.removesuffix("_c"))
        if routine is None or handler is None:
            return errors.refuse_call(context, f"MPI_{call.name}".encode())
        if handler.needs_init and not self._tables.is_active:
            return self._report_inactive(call)
        try:
            return _run_handler(context, routine, handler)
        except MpiError as raised:
            error = raised
        except OSError:
            error = MpiError(ErrorClass.ARG, "An argument is not a valid address.")
        except (MemoryError, OverflowError, struct.error):
            error = MpiError(ErrorClass.ARG, "A count or an offset is too large.")
        clear_communicator_outputs(context, routine)
        return errors.apply_error_handler(context, error, _find_owner(call, routine))

    def handle_error(
        self, call: Call, error_class: int, communicator: int, message: str
    ) -> Outcome:
        if not self._tables.is_active:
            return self._report_inactive(call)
        error = MpiError(error_class, message)
        return errors.apply_error_handler(self._create_context(call), error, communicator)

    def _report_inactive(self, call: Call) -> Fatal:
        time = "after MPI_Finalize" if self._tables.is_finalized else "before MPI_Init"
        return Fatal(f"Rank {call.rank} called MPI_{call.name} {time}.")

    def describe_communicator(self, handle: int) -> CommunicatorDescriptor | None:
        if handle == BRIDGE_HANDLE:
            return CommunicatorDescriptor(BRIDGE_CONTEXT, tuple(range(self._rank_count)))
        communicator = self._tables.communicators.get(handle & ~PEER_BRIDGE_BIT)
        if communicator is None or not self._tables.is_active:
            return None
        if handle & PEER_BRIDGE_BIT:
            context = communicators.hash_integers((communicator.context, BRIDGE_CONTEXT))
            return CommunicatorDescriptor(context, tuple(range(self._rank_count)))
        return topologies.describe_communicator(communicator)

    def describe_datatype(self, handle: int) -> DatatypeDescriptor | None:
        datatype = find_datatype(self._tables, handle)
        if datatype is None or not datatype.is_committed or not self._tables.is_active:
            return None
        return describe_map(datatype.type_map)

    def allows_all_threads(self) -> bool:
        return self._tables.allows_all_threads

    def describe_operation(self, handle: int) -> OperationDescriptor | None:
        operation = self._tables.operations.get(handle)
        if operation is None or not operation.function:
            return None
        return OperationDescriptor(operation.adapter, operation.function, operation.is_commutative)

    def save(self) -> bytes:
        return encode_tables(self._tables)

    def restore(self, data: bytes) -> None:
        self._tables = decode_tables(data)


def _run_handler(context: Context, routine: Routine, handler: Handler) -> Outcome:
    inputs = decode_inputs(context, routine)
    check_output_addresses(context, routine)
    result = handler.function(context, *inputs)
    if isinstance(result, Invoke | Callback | Fatal):
        return result
    write_outputs(context, routine, result)
    if not handler.is_cached:
        return barriers.create_final_barrier(context, result) or 0
    return Cached(sum(not (item.direction or item.is_hidden) for item in routine.parameters))


def _find_owner(call: Call, routine: Routine) -> int:
    """Return the handle of the call's file, window or first communicator, or 0."""
    for parameter, argument in zip(routine.parameters, call.arguments, strict=True):
        if parameter.kind in ("comm", "file", "win") and parameter.direction != ">":
            if not parameter.direction:
                return argument
            with contextlib.suppress(OSError):
                return int.from_bytes(call.memory.read(argument, 4), "little", signed=True)
    return 0
