"""The relations of processes: parents, zombies, sessions and process groups, and all their ids."""

import errno
import functools
import itertools
import os
import resource
import signal
import struct
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from tideover.errors import RetryError
from tideover.image.attributes import get_stack_limits
from tideover.image.context import SUPERVISOR_PID, ImageContext, RootRequest
from tideover.image.errors import RestoreError, refuse_object
from tideover.image.records import Process
from tideover.image.retention import find_retained_path
from tideover.image.state import InspectedProcess, Restoration
from tideover.support import procfs
from tideover.support.libc import Call, call_kernel
from tideover.tracing.batch import CallBatch
from tideover.tracing.ptrace import SIGNAL_INFO_BYTES, WAIT_ALL
from tideover.tracing.queries import ProcessAnswers
from tideover.tracing.stopped import StoppedProcess, StoppedThread

_LAST_PID_PATH = "/proc/sys/kernel/ns_last_pid"
# Fields of /proc/PID/stat.
_NAME, _STATE, _PARENT, _GROUP, _SESSION, _EXIT_SIGNAL, _WAIT_STATUS = 2, 3, 4, 5, 6, 38, 52
_CLONE_VM = 0x100
_CHILD_STATUS = struct.Struct("24xi")  # si_status of siginfo_t
_KCMP_RESOURCES = {1: "memory", 2: "descriptor table", 3: "working directory"}


def read_last_pid() -> int:
    return int(procfs.read_file(_LAST_PID_PATH))


def write_last_pid(pid: int) -> None:
    try:
        procfs.write_file(_LAST_PID_PATH, str(pid))
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        raise RestoreError(
            f"the image has the id {pid}, above this node's kernel.pid_max"
        ) from None


def save_hierarchy(
    context: ImageContext,
    stopped: Mapping[int, StoppedProcess],
    answers: Mapping[int, ProcessAnswers],
) -> tuple[list[Process], list[InspectedProcess]]:
    """Return all processes, parents first and without their state, and those that are alive."""
    sections = {pid: index for index, pid in enumerate(context.root_pids) if pid is not None}
    for pid in sections.keys() - stopped.keys():
        raise RetryError(f"rank {context.first_rank + sections[pid]} is exiting")
    stat_fields = {pid: procfs.read_stat_fields(pid) for pid in stopped}
    pending = [
        (pid, SUPERVISOR_PID, sections.get(pid, sections.get(int(fields[_SESSION]), 0)))
        for pid, fields in stat_fields.items()
        if int(fields[_PARENT]) == SUPERVISOR_PID
    ]
    processes, live_processes, labels = [], [], {}
    for pid, parent_tid, section in pending:
        fields = stat_fields.get(pid) or procfs.read_stat_fields(pid)
        parent_pid, name = int(fields[_PARENT]), os.fsdecode(fields[_NAME])
        labels[pid] = label = f"rank {context.first_rank + section} (process {pid}, {name})"
        if int(fields[_EXIT_SIGNAL]) not in (0, signal.SIGCHLD):
            refuse_object(label, "an exit signal other than SIGCHLD")
        process = Process(pid, parent_pid, parent_tid, int(fields[_GROUP]), int(fields[_SESSION]))
        process.has_exit_signal = bool(int(fields[_EXIT_SIGNAL]))
        processes.append(process)
        if pid not in stopped:
            if fields[_STATE] != b"Z":
                raise RetryError(f"{label} is exiting")
            process.wait_status = int(fields[_WAIT_STATUS])
            continue
        for resource_type, resource_name in _KCMP_RESOURCES.items():
            if not call_kernel(Call.KCMP, pid, parent_pid, resource_type):
                raise RetryError(f"{label} shares the {resource_name} of its parent")
        process.is_stopped = stopped[pid].is_group_stopped
        if process.is_stopped and parent_pid in stopped:
            process.stop_signal = _wait_for_stop(stopped[parent_pid], pid, os.WNOWAIT)
        elif parent_pid in stopped:
            process.is_continued = stopped[pid].trees.statuses.is_continued(pid)
        live_processes.append(InspectedProcess(stopped[pid], section, label, answers[pid], fields))
        for tid in stopped[pid].threads:
            children = procfs.read_file(f"/proc/{pid}/task/{tid}/children").split()
            pending += ((int(child), tid, section) for child in children)
    if len(live_processes) != len(stopped):
        raise RetryError("a process is changing its parent")
    if (adopted := _Relations(processes).find_adopted_process()) is not None:
        raise RetryError(f"{labels[adopted.pid]} was adopted from another session")
    return processes, live_processes


def _wait_for_stop(parent: StoppedProcess, pid: int, options: int = 0) -> int:
    """Return the stop signal that waitid(2) reports to `parent` for its child `pid`, or 0."""
    batch = CallBatch()
    address = batch.add_data(bytes(SIGNAL_INFO_BYTES))
    options |= os.WSTOPPED | os.WNOHANG | WAIT_ALL
    batch.add_call(Call.WAITID, os.P_PID, pid, address, options, 0)
    parent.leader.run_batch(batch)
    return int(_CHILD_STATUS.unpack(batch.get_data(address, _CHILD_STATUS.size))[0])


class _Relations:
    def __init__(self, processes: Sequence[Process]) -> None:
        self.processes = {process.pid: process for process in processes}
        self.children: dict[int, list[Process]] = defaultdict(list)
        for process in processes:
            self.children[process.parent_pid].append(process)

    def find_inherited_session(self, process: Process) -> int | None:
        """Return the session in which `process` must be created, or None if any will do."""
        if process.session_id != process.pid:
            return process.session_id
        sessions = map(self.find_inherited_session, self.children[process.pid])
        return next((session for session in sessions if session not in (None, process.pid)), None)

    def find_adopted_process(self) -> Process | None:
        """Return a process that its parent cannot create, since a subreaper has adopted it."""
        for process in self.processes.values():
            if parent := self.processes.get(process.parent_pid):
                sessions = (None, parent.session_id, self.find_inherited_session(parent))
                if self.find_inherited_session(process) not in sessions:
                    return process
        return None


@functools.cache
def find_executable() -> bytes:
    """Return what a process executes before its restore. Any will do, since none of it runs."""
    return os.fsencode(os.path.realpath(sys.executable))


def restore_hierarchy(restoration: Restoration) -> dict[int, StoppedProcess]:
    """Create all processes, threads and zombies, and return the processes that are alive."""
    builder = _HierarchyBuilder(restoration)
    builder.create_retained_roots()
    builder.create_trees()
    builder.join_groups()
    builder.end_processes()
    builder.stop_processes()
    return builder.created


class _HierarchyBuilder(_Relations):
    """Temporary processes replace the reaped parents, session leaders and group leaders.

    One process of each rank gets the retained address space. The root has it first, and it passes
    down through `CLONE_VM`. Every other process that this gives it to calls exec.
    """

    def __init__(self, restoration: Restoration) -> None:
        super().__init__(processes := restoration.image.processes)
        self.created: dict[int, StoppedProcess] = {}
        self._restoration, self._context = restoration, restoration.context
        self._sharing_pids: set[int] = set()  # These have, or are to get, a retained address space.
        self._temporary_parents: dict[int, StoppedThread | None] = {}
        self._unused_pids = _iterate_unused_pids(processes)

    def create_retained_roots(self) -> None:
        if (memory := self._context.retained_memory) is None:
            return
        requests, paths, tracer = [], [], self._context.tracer
        for index, pid in enumerate(self._restoration.image.root_pids):
            root = self.processes[pid] if pid else None
            if root and root.session_id == pid and self.find_inherited_session(root) is None:
                path = find_retained_path(root, self.children)
                if state := path[-1].state:
                    limit, commands = (
                        get_stack_limits(state.attributes)[0],
                        state.attributes.barrier_commands,
                    )
                    requests.append(RootRequest(index, root.pid, limit, commands))
                    paths.append(path)
        roots = memory.create_roots(requests)
        for (process, mappings), request, path in zip(roots, requests, paths, strict=False):
            self.created[process.pid] = process
            self._sharing_pids.update(item.pid for item in path)
            self._restoration.retained_mappings[path[-1].pid] = mappings
            tracer.watch_child(process.pid)
            # No mapping may outlast its process, since it can hold a lock or unwritten data.
            release = functools.partial(memory.release_memory, request.rank_index)
            tracer.call_before_exit(path[-1].pid, release)

    def create_trees(self) -> None:
        pending = list(self.children[SUPERVISOR_PID])
        for process in pending:
            session = self.find_inherited_session(process)
            if session is None:
                self._create_tree(process, None)
                continue
            if session not in self.processes and session not in self.created:
                self._create_temporary(session, None).leader.run_system_call(Call.SETSID)
            if session not in self.created:  # Its leader is in a later tree.
                pending.append(process)
                continue
            parent = self._create_temporary(next(self._unused_pids), self.created[session])
            self._create_tree(process, parent.leader)

    def join_groups(self) -> None:
        processes = self.processes.values()
        groups = {item.group_id: item.session_id for item in processes}
        for group_id, session_id in groups.items():
            if group_id != session_id:
                if group_id not in self.created:
                    self._create_temporary(group_id, self.created[session_id])
                self.created[group_id].leader.run_system_call(Call.SETPGID, 0, 0)
        # A process that has left its own group must keep it alive until the others have joined.
        for process in sorted(processes, key=lambda item: item.pid in groups):
            if os.getpgid(process.pid) != process.group_id:
                leader = self.created[process.pid].leader
                leader.run_system_call(Call.SETPGID, 0, process.group_id)

    def end_processes(self) -> None:
        for pid, parent in reversed(self._temporary_parents.items()):
            self.created.pop(pid).terminate(0)
            if parent is not None:
                parent.run_system_call(Call.WAIT4, pid, 0, 0, 0)
        for process in self.processes.values():
            if process.state is None:
                self.created.pop(process.pid).terminate(process.wait_status)

    def stop_processes(self) -> None:
        """`restore_signals` discards the SIGCHLD and SIGCONT that this sends."""
        for process in self.processes.values():
            if process.is_continued:
                self.created[process.pid].enter_group_stop(signal.SIGSTOP)
                self.created[process.pid].leave_group_stop()
            elif process.is_stopped:
                self.created[process.pid].enter_group_stop(process.stop_signal or signal.SIGSTOP)
                if not process.stop_signal and process.parent_pid in self.created:
                    _wait_for_stop(self.created[process.parent_pid], process.pid)

    def _create_tree(self, process: Process, parent: StoppedThread | None) -> None:
        stack_limits = get_stack_limits(process.state.attributes) if process.state else None
        created = self._create_process(process.pid, parent, stack_limits)
        for thread in process.state.threads[1:] if process.state else ():
            write_last_pid(thread.tid - 1)
            _check_identifier(created.leader.clone_thread().tid, thread.tid)
        later_children = []
        for child in self.children[process.pid]:
            if self.find_inherited_session(child) in (None, process.session_id):
                later_children.append(child)
            else:
                self._create_tree(child, created.threads[child.parent_tid])
        if process.session_id == process.pid != os.getsid(process.pid):
            created.leader.run_system_call(Call.SETSID)
        for child in later_children:
            self._create_tree(child, created.threads[child.parent_tid])
        if (
            process.pid in self._sharing_pids
            and process.pid not in self._restoration.retained_mappings
        ):
            self._sharing_pids.remove(process.pid)
            created.execute(find_executable())

    def _create_temporary(self, pid: int, parent: StoppedProcess | None) -> StoppedProcess:
        self._temporary_parents[pid] = thread = parent.leader if parent else None
        return self._create_process(pid, thread, None)

    def _create_process(
        self, pid: int, parent: StoppedThread | None, stack_limits: tuple[int, int] | None
    ) -> StoppedProcess:
        def prepare_process() -> None:
            if stack_limits:
                resource.setrlimit(resource.RLIMIT_STACK, stack_limits)
            self._context.confine_process()

        write_last_pid(pid - 1)
        is_shared = parent is not None and parent.process.pid in self._sharing_pids
        if pid in self.created:  # A retained root.
            process = self.created[pid]
        elif parent is None:
            process = self._context.tracer.create_stopped_process(
                find_executable(), prepare_process
            )
        else:
            has_exit_signal = pid not in self.processes or self.processes[pid].has_exit_signal
            process = parent.clone_process(signal.SIGCHLD * has_exit_signal | _CLONE_VM * is_shared)
        _check_identifier(process.pid, pid)
        needs_exec = is_shared
        if stack_limits and resource.prlimit(pid, resource.RLIMIT_STACK)[0] != stack_limits[0]:
            resource.prlimit(pid, resource.RLIMIT_STACK, stack_limits)
            needs_exec = True
        if needs_exec and pid not in self._sharing_pids:
            process.execute(find_executable())
        self.created[pid] = process
        return process


def _iterate_unused_pids(processes: Sequence[Process]) -> Iterator[int]:
    used_ids = {pid for item in processes for pid in (item.pid, item.group_id, item.session_id)}
    used_ids |= {thread.tid for item in processes if item.state for thread in item.state.threads}
    for pid in itertools.count(SUPERVISOR_PID + 1):
        if pid not in used_ids and not os.path.exists(f"/proc/{pid}"):
            yield pid


def _check_identifier(actual: int, expected: int) -> None:
    if actual != expected:
        raise RestoreError(f"a restored thread got the id {actual}, expected {expected}")
