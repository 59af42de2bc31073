"""The System V shared memory, semaphores and message queues of the sandbox's IPC namespace."""

import contextlib
import ctypes
import functools
import os
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from tideover.image.contents import PagePlan, ReadInto, find_shared_ranges
from tideover.image.errors import RestoreError
from tideover.image.hierarchy import write_last_pid
from tideover.image.records import (
    MessageQueue,
    SemaphoreSet,
    SharedSegment,
    SystemVObject,
    SystemVObjects,
)
from tideover.image.sections import PageSections
from tideover.support import procfs
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, Call, call_kernel

_Object = TypeVar("_Object", bound=SystemVObject)

_IPC_PRIVATE, _IPC_CREAT, _IPC_EXCL, _IPC_NOWAIT = 0, 0o1000, 0o2000, 0o4000
_IPC_RMID, _IPC_SET, _IPC_STAT, _GETPID, _GETALL, _SETVAL = 0, 1, 2, 11, 13, 16
_SHM_NORESERVE = 0o10000  # Without it, a sparse segment must fit into the memory.
_OPERATION = struct.Struct("Hhh")  # struct sembuf
_MSG_COPY, _SHM_DEST, _PERMISSION_MASK = 0o40000, 0o1000, 0o777
_QUEUE_STATUS_BYTES, _CAPACITY_OFFSET = 120, 88  # struct msqid64_ds and its msg_qbytes.
_MESSAGE_TYPE_BYTES = 8
_INDEX_COUNT = 1 << 15  # An id is a sequence number times this, plus an index.


def save_objects(pages: PagePlan) -> SystemVObjects:
    return SystemVObjects(
        [_save_segment(row, pages) for row in _read_table("shm")],
        [_save_semaphores(row) for row in _read_table("sem")],
        [_save_queue(row) for row in _read_table("msg")],
    )


def _read_table(name: str) -> list[dict[str, int]]:
    header, *lines = procfs.read_file(f"/proc/sysvipc/{name}").decode().splitlines()
    return [
        {
            column: int(value, 8 if column == "perms" else 10)
            for column, value in zip(header.split(), line.split(), strict=True)
        }
        for line in lines
    ]


@contextlib.contextmanager
def _attach_segment(identifier: int, size: int) -> Iterator[tuple[int, memoryview]]:
    """Yield the address and a view of the segment."""
    address = call_kernel(Call.SHMAT, identifier, None, 0)
    try:
        array = (ctypes.c_char * round_up(size, PAGE_SIZE)).from_address(address)
        yield address, memoryview(array).cast("B")
    finally:
        call_kernel(Call.SHMDT, address)


@contextlib.contextmanager
def _open_segment_source(identifier: int, size: int) -> Iterator[ReadInto]:
    with _attach_segment(identifier, size) as (_, memory):

        def read_into(view: memoryview, offset: int) -> None:
            view[:] = memory[offset : offset + len(view)]

        yield read_into


def _save_segment(row: dict[str, int], pages: PagePlan) -> SharedSegment:
    identifier, size = row["shmid"], row["size"]
    with _attach_segment(identifier, size) as (address, memory):
        residency = ctypes.create_string_buffer(len(memory) // PAGE_SIZE)
        call_kernel(Call.MINCORE, address, len(memory), residency)
    source = functools.partial(_open_segment_source, identifier, size)
    runs = pages.add_ranges(0, source, find_shared_ranges(residency.raw, 0))
    return SharedSegment(identifier, row["key"], row["perms"], size, runs)


def _save_semaphores(row: dict[str, int]) -> SemaphoreSet:
    values = ctypes.create_string_buffer(2 * row["nsems"])
    call_kernel(Call.SEMCTL, row["semid"], 0, _GETALL, values)
    pids = [call_kernel(Call.SEMCTL, row["semid"], index, _GETPID) for index in range(row["nsems"])]
    return SemaphoreSet(row["semid"], row["key"], row["perms"], values.raw, pids, row["otime"] != 0)


def _save_queue(row: dict[str, int]) -> MessageQueue:
    identifier, messages = row["msqid"], []
    buffer = ctypes.create_string_buffer(_MESSAGE_TYPE_BYTES + row["cbytes"])
    flags = _MSG_COPY | _IPC_NOWAIT
    for index in range(row["qnum"]):
        size = call_kernel(Call.MSGRCV, identifier, buffer, row["cbytes"], index, flags)
        messages.append(buffer.raw[: _MESSAGE_TYPE_BYTES + size])
    capacity = struct.unpack_from("Q", _read_queue_status(identifier), _CAPACITY_OFFSET)[0]
    return MessageQueue(identifier, row["key"], row["perms"], capacity, messages)


def _read_queue_status(identifier: int) -> "ctypes.Array[ctypes.c_char]":
    status = ctypes.create_string_buffer(_QUEUE_STATUS_BYTES)
    call_kernel(Call.MSGCTL, identifier, _IPC_STAT, status)
    return status


def restore_objects(objects: SystemVObjects, sections: PageSections) -> None:
    """Create `objects` with their former ids, before any process of the image exists.

    Call `remove_marked_segments` once all is mapped.
    """
    _create_objects(
        objects.segments,
        lambda item, key, flags: call_kernel(Call.SHMGET, key, item.size, flags | _SHM_NORESERVE),
        lambda identifier: call_kernel(Call.SHMCTL, identifier, _IPC_RMID),
    )
    _create_objects(
        objects.semaphore_sets,
        lambda item, key, flags: call_kernel(Call.SEMGET, key, len(item.values) // 2, flags),
        lambda identifier: call_kernel(Call.SEMCTL, identifier, 0, _IPC_RMID),
    )
    _create_objects(
        objects.queues,
        lambda _, key, flags: call_kernel(Call.MSGGET, key, flags),
        lambda identifier: call_kernel(Call.MSGCTL, identifier, _IPC_RMID),
    )
    for segment in objects.segments:
        with _attach_segment(segment.identifier, segment.size) as (_, memory):
            for offset, data in sections.iterate_data(segment.pages):
                memory[offset : offset + len(data)] = data
    _restore_semaphores(objects.semaphore_sets)
    for queue in objects.queues:
        for message in queue.messages:
            size = len(message) - _MESSAGE_TYPE_BYTES
            call_kernel(Call.MSGSND, queue.identifier, message, size, _IPC_NOWAIT)
        status = _read_queue_status(queue.identifier)
        struct.pack_into("Q", status, _CAPACITY_OFFSET, queue.capacity)
        call_kernel(Call.MSGCTL, queue.identifier, _IPC_SET, status)


def _restore_semaphores(semaphore_sets: list[SemaphoreSet]) -> None:
    """The kernel records who sets a value, so a temporary process with the former pid does."""
    indices_by_pid: dict[int, list[tuple[SemaphoreSet, int]]] = defaultdict(list)
    for item in semaphore_sets:
        for index, pid in enumerate(item.pids or [os.getpid()] * (len(item.values) // 2)):
            indices_by_pid[pid].append((item, index))
    indices_by_pid.pop(0, None)  # No process has changed these values of 0.
    _set_semaphores(indices_by_pid.pop(os.getpid(), []))
    for pid, indices in indices_by_pid.items():
        write_last_pid(pid - 1)
        if (child_pid := os.fork()) == 0:
            try:
                _set_semaphores(indices)
                os._exit(0)
            finally:
                os._exit(1)
        if (status := os.waitpid(child_pid, 0)[1]) or child_pid != pid:
            raise RestoreError(
                f"process {child_pid} set the semaphores of process {pid}, with status {status:#x}"
            )


def _set_semaphores(indices: list[tuple[SemaphoreSet, int]]) -> None:
    for item, index in indices:
        value = struct.unpack_from("H", item.values, 2 * index)[0]
        if item.has_operation_time:  # Adds `value` to 0, or finds that it is 0.
            call_kernel(Call.SEMOP, item.identifier, _OPERATION.pack(index, value, _IPC_NOWAIT), 1)
        else:
            call_kernel(Call.SEMCTL, item.identifier, index, _SETVAL, value)


def remove_marked_segments(objects: SystemVObjects) -> None:
    """Mark the segments again that end with their last attachment."""
    for segment in objects.segments:
        if segment.mode & _SHM_DEST:
            call_kernel(Call.SHMCTL, segment.identifier, _IPC_RMID)


def _create_objects(
    objects: Sequence[_Object],
    create_object: Callable[[_Object, int, int], int],
    remove_object: Callable[[int], object],
) -> None:
    """Create and remove objects until each gets its id. Linux 5.14 denies the `*_next_id` sysctls.

    The kernel takes the next free index. It starts at 0 again, with the next sequence number, above
    1.5 times the number of objects. So fillers stay while a higher index is needed.
    """
    used_indices: set[int] = set()
    fillers: list[int] = []
    last_identifier = -1
    for item in sorted(objects, key=lambda item: item.identifier):
        sequence, index = divmod(item.identifier, _INDEX_COUNT)
        flags = _IPC_CREAT | _IPC_EXCL | item.mode & _PERMISSION_MASK
        while last_identifier != item.identifier:
            last_sequence, last_index = divmod(last_identifier, _INDEX_COUNT)
            if last_sequence < sequence:
                while fillers:
                    remove_object(fillers.pop())
            elif not used_indices.issuperset(range(last_index + 1, index)):
                fillers.append(last_identifier := create_object(item, _IPC_PRIVATE, flags))
                continue
            last_identifier = create_object(item, item.key, flags)
            if last_identifier > item.identifier:
                raise RestoreError(
                    f"a System V object got the id {last_identifier}, expected {item.identifier}"
                )
            if last_identifier != item.identifier:
                remove_object(last_identifier)
        used_indices.add(index)
    for identifier in fillers:
        remove_object(identifier)
