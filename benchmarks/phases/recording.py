"""Runs one machine's command, applies its fault, and records what the machine does."""

import contextlib
import gzip
import os
import select
import signal
import subprocess
import threading
import time

import msgspec
import psutil

from benchmarks.phases.profiler import Profiler

SAMPLE_SECONDS = 0.25
HOT_SPOT_COUNT = 200
SUFFIX = ".recording.gz"


class Sample(msgspec.Struct, array_like=True):
    """`profile` covers the time since the previous sample. The other counters are cumulative."""

    time: float
    profile: dict[str, int]
    stopped_rank_count: int
    rank_bytes: int
    used_bytes: int
    sent_bytes: int
    received_bytes: int
    disk_seconds: float
    steal_seconds: float


class Recording(msgspec.Struct):
    """Times are Unix times. `marks` has "start", "exit", "notice", "loss" and "kill"."""

    name: str
    core_count: int
    marks: list[tuple[float, str]] = []
    lines: list[tuple[float, str]] = []
    samples: list[Sample] = []
    hot_spots: dict[str, int] = {}
    exit_code: int | None = None

    def list_times(self, mark):
        return [mark_time for mark_time, name in self.marks if name == mark]

    def write(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"{self.name}{SUFFIX}").write_bytes(gzip.compress(msgspec.json.encode(self)))


def read_recordings(directory):
    paths = sorted(directory.rglob(f"*{SUFFIX}"))
    if not paths:
        raise SystemExit(f"{directory} has no *{SUFFIX} file")
    return [msgspec.json.decode(gzip.decompress(p.read_bytes()), type=Recording) for p in paths]


def read_sample(profiler):
    profile, stopped_count, rank_bytes = profiler.count_samples(), 0, 0
    for pid in list(profiler.rank_pids):
        try:
            with open(f"/proc/{pid}/stat") as file:
                fields = file.read().rpartition(") ")[2].split()
        except OSError:
            profiler.rank_pids.remove(pid)
            continue
        stopped_count += fields[0] in "tT"
        rank_bytes += int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    # A tunnel's bytes appear on two interfaces, so the busiest one counts.
    links = [item for name, item in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    disks = psutil.disk_io_counters(perdisk=True).values()
    memory = psutil.virtual_memory()
    return Sample(
        round(time.time(), 3),
        profile,
        stopped_count,
        rank_bytes,
        memory.total - memory.available,
        max((link.bytes_sent for link in links), default=0),
        max((link.bytes_recv for link in links), default=0),
        max((disk.busy_time for disk in disks), default=0) / 1000,
        psutil.cpu_times().steal,
    )


def signal_descendants(number):
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Recorder:
    def __init__(self, options):
        self._options = options
        self._recording = Recording(options.name, len(os.sched_getaffinity(0)))
        self._profiler = Profiler(options.executable)
        self._end_time = options.start_time + options.timeout

    def run(self):
        """Return the exit code of the last command. SIGTERM ends the recording early."""
        options, recording = self._options, self._recording
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_end_time", 0.0))
        self._sample_until(options.start_time + options.delay)
        process = self._start_command()
        if (fault_seconds := options.reclaim_at or options.lose_at) is not None:
            self._sample_until(options.start_time + fault_seconds, process)
            if process.poll() is None:
                self._apply_fault(process)
                if options.boot_delay is not None:
                    self._sample_until(time.time() + options.boot_delay)
                    process = self._start_command()
        self._sample_until(self._end_time, process)
        self._add_mark("kill" if process.poll() is None else "exit")
        signal_descendants(signal.SIGKILL)
        recording.exit_code = process.wait()
        self._reader.join(5)
        recording.hot_spots = dict(self._profiler.hot_spots.most_common(HOT_SPOT_COUNT))
        recording.write(options.output)
        return recording.exit_code

    def _start_command(self):
        self._add_mark("start")
        process = subprocess.Popen(
            self._options.command,
            cwd=self._options.directory,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            errors="replace",
        )
        self._reader = threading.Thread(target=self._read_lines, args=[process], daemon=True)
        self._reader.start()
        return process

    def _read_lines(self, process):
        for line in process.stdout:
            self._recording.lines.append((round(time.time(), 4), line.rstrip()))

    def _apply_fault(self, process):
        """A lost node is silent for `--notice`, so that its connections time out."""
        if self._options.reclaim_at is not None:
            self._add_mark("notice")
            process.terminate()
        else:
            self._add_mark("loss")
            signal_descendants(signal.SIGSTOP)
        self._sample_until(time.time() + self._options.notice, process)
        self._add_mark("kill" if process.poll() is None else "exit")
        signal_descendants(signal.SIGKILL)
        process.wait()

    def _add_mark(self, name):
        self._recording.marks.append((time.time(), name))

    def _sample_until(self, end_time, process=None):
        while (now := time.time()) < min(end_time, self._end_time):
            self._recording.samples.append(read_sample(self._profiler))
            seconds = min(SAMPLE_SECONDS - now % SAMPLE_SECONDS, end_time - now)
            if process is None:
                time.sleep(seconds)
            elif has_exited(process, seconds):
                return


def has_exited(process, timeout):
    """Unlike `Popen.wait`, this does not poll, so it wakes once."""
    if process.poll() is None:
        descriptor = os.pidfd_open(process.pid)
        select.select([descriptor], [], [], timeout)
        os.close(descriptor)
    return process.poll() is not None
