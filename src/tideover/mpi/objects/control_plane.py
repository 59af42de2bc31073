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
    FileDescription,
    FileState,
    Input,
    Invoke,
    OperationDescriptor,
    Outcome,
    PooledState,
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
    list_inputs,
    write_outputs,
)
from tideover.mpi.objects.context import HANDLERS, LIBRARY_STATE, Context, Handler, MpiError
from tideover.mpi.objects.pool import Pool
from tideover.mpi.objects.tables import (
    BRIDGE_CONTEXT,
    BRIDGE_HANDLE,
    PEER_BRIDGE_BIT,
    create_tables,
    decode_tables,
    encode_tables,
)
from tideover.mpi.objects.type_maps import TypeMap, describe_map


def create_control_plane(rank: int, rank_count: int, group_size: int) -> ControlPlane:
    return RankControlPlane(rank, rank_count, group_size)


class RankControlPlane:
    def __init__(self, rank: int, rank_count: int, group_size: int) -> None:
        self._rank, self._rank_count, self._group_size = rank, rank_count, group_size
        self._tables = create_tables(rank, rank_count)
        self._pool = Pool(self._tables)

    def _create_context(self, call: Call) -> Context:
        return Context(call, self._tables, self._pool, self._rank_count, self._group_size)

    def handle_call(self, call: Call) -> Outcome:
        context = self._create_context(call)
        if call.stage and (code := errors.find_handled_code(context)) is not None:
            return code
        if call.stage and barriers.has_passed_final_barrier(context):
            return call.result
        routine, handler = ROUTINES.get(call.name), _find_handler(call.name)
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

    def list_inputs(self, name: str) -> list[Input] | None:
        handler = _find_handler(name)
        return list_inputs(ROUTINES[name]) if handler and handler.is_cached else None

    def describe_group(self, handle: int) -> tuple[int, ...] | None:
        group = self._tables.groups.get(handle)
        return group.members if group and self._tables.is_active else None

    def describe_state(self, handle: int) -> PooledState | None:
        return self._pool.describe_state(handle) if self._tables.is_active else None

    def set_state(self, handle: int, value: int) -> None:
        self._pool.set_state(handle, value)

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

    def get_type_map(self, handle: int) -> TypeMap:
        return self._tables.datatypes[handle].type_map

    def describe_type_map(self, type_map: TypeMap) -> DatatypeDescriptor:
        return describe_map(type_map)

    def describe_file(self, handle: int) -> FileDescription | None:
        return files.describe_file(self._tables, handle)

    def set_file_state(self, handle: int, state: FileState) -> None:
        files.set_state(self._tables.files[handle], state)

    def allows_all_threads(self) -> bool:
        return self._tables.allows_all_threads

    def has_fused_products(self) -> bool:
        return self._tables.has_fused_products

    def describe_operation(self, handle: int) -> OperationDescriptor | None:
        operation = self._tables.operations.get(handle)
        if operation is None or not operation.function:
            return None
        return OperationDescriptor(operation.adapter, operation.function, operation.is_commutative)

    def copy(self) -> ControlPlane:
        result = RankControlPlane(self._rank, self._rank_count, self._group_size)
        result.restore(self.save())
        return result

    def save(self) -> bytes:
        return encode_tables(self._tables)

    def restore(self, data: bytes) -> None:
        self._tables = decode_tables(data)
        self._pool.set_tables(self._tables)


def _find_handler(name: str) -> Handler | None:
    return HANDLERS.get(name) or HANDLERS.get(name.removesuffix("_c"))


def _run_handler(context: Context, routine: Routine, handler: Handler) -> Outcome:
    inputs = decode_inputs(context, routine)
    check_output_addresses(context, routine)
    result = handler.function(context, *inputs)
    if isinstance(result, Invoke | Callback | Fatal):
        return result
    write_outputs(context, routine, result)
    if handler.is_cached and context.is_repeatable:
        return Cached(context.dependencies or {LIBRARY_STATE}, context.reused_handle)
    return barriers.create_final_barrier(context, result) or 0


def _find_owner(call: Call, routine: Routine) -> int:
    """Return the handle of the call's file, window or first communicator, or 0."""
    for parameter, argument in zip(routine.parameters, call.arguments, strict=True):
        if parameter.kind in ("comm", "file", "win") and parameter.direction != ">":
            if not parameter.direction:
                return argument
            with contextlib.suppress(OSError):
                return int.from_bytes(call.memory.read(argument, 4), "little", signed=True)
    return 0
