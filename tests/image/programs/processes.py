"""Programs with threads, children, sessions, signals, timers and attributes."""

import concurrent.futures
import ctypes
import os
import queue
import resource
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from steps import (
    SYS_MEMBARRIER,
    check_result,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)


def run_identity():
    """Ids, /proc/self, the growth of the stack, and the clocks."""
    marker = object()

    def read_identity():
        links = [os.readlink(f"/proc/self/{name}") for name in ("exe", "cwd")]
        files = [Path(f"/proc/self/{name}").read_bytes() for name in ("cmdline", "environ", "comm")]
        return os.getpid(), threading.get_native_id(), os.getsid(0), id(marker), links, files

    def recurse_natively(depth):
        return depth and sum(map(recurse_natively, [depth - 1])) + 1

    def read_clocks():
        thread_clock = time.pthread_getcpuclockid(threading.get_ident())
        clocks = (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_PROCESS_CPUTIME_ID)
        return [time.clock_gettime_ns(clock) for clock in (*clocks, thread_clock)]

    sys.setrecursionlimit(20_000)
    identity, clocks = read_identity(), read_clocks()
    for step in iterate_steps():
        previous_clocks, clocks = clocks, read_clocks()
        are_monotonic = all(map(int.__le__, previous_clocks, clocks))
        record_values(read_identity() == identity, are_monotonic, recurse_natively(step * 700))
        if (pid := os.fork()) == 0:
            os._exit(0)
        record_values(os.waitpid(pid, 0)[0] - os.getpid())


def run_clock_loop():
    """A thread is in the vDSO much of the time."""
    backward_count, is_running = 0, True

    def read_clock():
        nonlocal backward_count
        previous_ns = 0
        while is_running:
            backward_count += (now_ns := time.monotonic_ns()) < previous_ns
            previous_ns = now_ns

    (thread := threading.Thread(target=read_clock)).start()
    for _ in iterate_steps():
        record_values(backward_count, time.time() > 1e9, libc.sched_getcpu() >= 0)
    is_running = False
    thread.join()


def run_threads():
    """A writer thread, an executor, and a child of a thread other than the main one."""
    items, lines = queue.Queue(), []

    def write_items():
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        while (item := items.get()) is not None:
            child.stdin.write(b"%d\n" % item)
            lines.append(child.stdout.readline())
            time.sleep(0.002)
        child.communicate()

    (writer := threading.Thread(target=write_items)).start()
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        for step in iterate_steps():
            for value in executor.map(
                lambda base, step=step: pow(base, 9999 + step, 1009), range(9)
            ):
                items.put(value)
    items.put(None)
    writer.join()
    record_values(lines)


def run_subprocesses():
    """Unread data in pipes, a shell pipeline, a blocked writer, and zombies."""
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    script = "total=0; while read value; do total=$((total+value)); echo $total; echo extra; done"
    child = subprocess.Popen(["bash", "-c", script], **options)
    pipeline = subprocess.Popen("cat | gzip -n | cksum", shell=True, **options)
    blocked_writer = subprocess.Popen(["seq", "1000000"], stdout=subprocess.PIPE)
    zombies = [subprocess.Popen(["sh", "-c", text]) for text in ("exit 7", "kill -USR1 $$")]
    for step in iterate_steps():
        child.stdin.write(b"%d\n" % step)
        pipeline.stdin.write(b"step %d\n" % step * 1000)
        record_values(child.stdout.readline(), blocked_writer.stdout.read(50_000)[-14:])
    blocked_writer.terminate()
    record_values(child.communicate(), pipeline.communicate(), blocked_writer.wait())
    record_values([zombie.wait() for zombie in zombies])


def run_sessions():
    """Orphans, and sessions and process groups whose leaders are reaped or have left."""
    reader, writer = os.pipe()

    def fork_child(*functions):
        if pid := os.fork():
            return pid
        for function in functions:
            function()
        os._exit(0)

    def report_and_pause():
        os.write(writer, struct.pack("i", os.getpid()))
        signal.pause()

    def fork_paused_child():
        fork_child(report_and_pause)

    def create_group():
        os.setpgid(0, 0)

    def rejoin_first_group():
        os.setpgid(0, os.getsid(0))

    os.waitpid(fork_child(fork_paused_child), 0)
    os.waitpid(fork_child(os.setsid, fork_paused_child), 0)
    os.waitpid(fork_child(create_group, fork_paused_child), 0)
    pids = [struct.unpack("i", os.read(reader, 4))[0] for _ in range(3)]
    fork_child(fork_paused_child, os.setsid, report_and_pause)
    fork_child(create_group, fork_paused_child, rejoin_first_group, report_and_pause)
    os.waitid(os.P_PID, fork_child(os.setsid, fork_paused_child), os.WEXITED | os.WNOWAIT)
    pids += [struct.unpack("i", os.read(reader, 4))[0] for _ in range(5)]

    def read_relations():
        return [Path(f"/proc/{pid}/stat").read_text().split()[3:6] for pid in pids]

    def list_pids():
        return sorted(name for name in os.listdir("/proc") if name.isdigit())

    relations, all_pids = read_relations(), list_pids()
    for _ in iterate_steps():
        record_values(read_relations() == relations, list_pids() == all_pids)


def run_signals():
    """Handlers, masks, queued signals with their values, and an alternate stack."""
    received = []
    signal.signal(signal.SIGUSR1, lambda number, _: received.append(number))
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2, signal.SIGRTMIN])
    os.kill(os.getpid(), signal.SIGUSR1)
    signal.raise_signal(signal.SIGUSR2)
    for value in range(6):
        check_result(libc.sigqueue(os.getpid(), signal.SIGRTMIN, ctypes.c_void_p(value + 10)))
    stack, current = ctypes.create_string_buffer(1 << 16), ctypes.create_string_buffer(24)
    description = struct.pack("QQQ", ctypes.addressof(stack), 0, len(stack))
    check_result(libc.sigaltstack(description, None))
    for step in iterate_steps():
        if step == 4:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
        os.kill(os.getpid(), signal.SIGHUP)
        libc.sigaltstack(None, current)
        info = signal.sigwaitinfo([signal.SIGRTMIN])
        record_values(received, sorted(signal.sigpending()), current.raw == description)
        record_values(info.si_status, info.si_code, info.si_pid == os.getpid())


def run_timers():
    """Interval timers and POSIX timers, also while their signals are pending."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM, signal.SIGRTMIN, signal.SIGRTMAX])
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    signal.setitimer(signal.ITIMER_VIRTUAL, 9000, 7)
    timers, value = [], ctypes.create_string_buffer(32)
    for index, number in enumerate((signal.SIGRTMIN, signal.SIGRTMIN, signal.SIGRTMAX) * 2):
        timers.append(timer := ctypes.c_void_p())
        event = struct.pack("Qii48x", 100 + index, number, 0)
        clock = time.CLOCK_PROCESS_CPUTIME_ID if index == 4 else time.CLOCK_MONOTONIC
        check_result(libc.timer_create(clock, event, ctypes.byref(timer)))
    for index in (0, 3):
        check_result(libc.timer_delete(timers[index]))
    settings = {1: (0, 10**6, 0, 10**6), 2: (0, 0, 0, 1), 4: (3, 0, 9000, 0), 5: (5, 0, 9000, 0)}
    for index, setting in settings.items():
        check_result(libc.timer_settime(timers[index], 0, struct.pack("4q", *setting), None))
    for _ in iterate_steps():
        record_values(signal.sigwait([signal.SIGALRM]), signal.getitimer(signal.ITIMER_VIRTUAL)[1])
        record_values(signal.sigwaitinfo([signal.SIGRTMIN]).si_status)
        for index in (4, 5):
            check_result(libc.timer_gettime(timers[index], value))
            interval, _, remaining, _ = struct.unpack("4q", value.raw)
            record_values(interval, 8000 < remaining <= 9000)
    record_values(signal.sigwaitinfo([signal.SIGRTMAX]).si_status)
    record_values(signal.SIGRTMAX in signal.sigpending())


def run_undumpable():
    set_dumpable, get_dumpable = 4, 3
    reader, writer = os.pipe()
    check_result(libc.prctl(set_dumpable, 0))
    for step in iterate_steps():
        os.write(writer, b"%d%d" % (step, step))
        record_values(libc.prctl(get_dumpable), os.read(reader, 1))


def run_attributes():
    set_name, set_death_signal, set_slack, set_subreaper, disable_huge_pages = 15, 1, 29, 36, 41
    register_private_expedited, private_expedited = 16, 8
    os.umask(0o027)
    os.nice(1)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (200, 300))
    resource.setrlimit(resource.RLIMIT_STACK, (4 << 20, 5 << 20))
    for option, argument in (
        (set_name, b"renamed"),
        (set_death_signal, signal.SIGUSR2),
        (set_slack, 12345),
        (set_subreaper, 1),
        (disable_huge_pages, 1),
    ):
        check_result(libc.prctl(option, argument, 0, 0, 0))
    check_result(libc.syscall(SYS_MEMBARRIER, register_private_expedited, 0, 0))
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    child.stdin.write(b"started\n")
    child.stdout.readline()
    names = ("Name", "Umask", "CapPrm", "CapEff", "CapInh", "CapAmb", "Cpus_allowed", "THP_enabled")
    word = ctypes.c_int()
    for _ in iterate_steps():
        for pid in (os.getpid(), child.pid):
            record_values(
                [
                    line
                    for line in Path(f"/proc/{pid}/status").read_text().splitlines()
                    if line.startswith(names)
                ]
            )
            record_values(Path(f"/proc/{pid}/limits").read_text())
        for option in (set_death_signal + 1, set_subreaper + 1):
            libc.prctl(option, ctypes.byref(word))
            record_values(word.value)
        record_values(os.nice(0), os.sched_getscheduler(0), libc.prctl(set_slack + 1))
        record_values(libc.syscall(SYS_MEMBARRIER, private_expedited, 0, 0))
    child.communicate()


if __name__ == "__main__":
    run_selected_program(globals())
