"""Particles that migrate between ranks, with input files, many kinds of output and uneven load.

Usage: particles.py CASE_DIRECTORY. The recorder's address and the step duration do not affect the
result, so they come from AUDIT_HOST, AUDIT_PORT and AUDIT_STEP_SECONDS. The arithmetic uses no
libm function, so that machines with different CPUs agree.
"""

import ctypes
import gzip
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xxhash

import tideover

PARTICLE_DTYPE = np.dtype([("id", "<i8"), ("x", "<f8"), ("velocity", ">f4")])
FORCING_ITEM_COUNT = 64


def compute_digest(value: Any) -> int:
    """Return a digest of the types, order, layouts and bits of a nested value."""
    if isinstance(value, np.ndarray):
        layout = repr((value.dtype, value.shape, value.flags.f_contiguous)).encode()
        return xxhash.xxh3_64_intdigest(value.tobytes("A"), xxhash.xxh32_intdigest(layout))
    if isinstance(value, np.random.Generator):
        value = value.bit_generator.state
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, list | tuple):
        value = (type(value).__name__, [compute_digest(item) for item in value])
    return xxhash.xxh3_64_intdigest(repr(value).encode())


class Model:
    """One rank's cell of a ring. `values` is its state."""

    def __init__(self, job: tideover.Job, case_directory: Path) -> None:
        self.comm: Any = job.comm
        self.rank: int = self.comm.rank
        self.directory = job.output_directory
        self.forcing_path = case_directory / "forcing.bin"
        self.parameters = json.loads((case_directory / "parameters.json").read_text())
        seed = self.parameters["seed"]
        self.is_large = (self.rank + seed) % 5 == 0
        self.step_seconds = float(os.environ["AUDIT_STEP_SECONDS"])
        self.recorder = socket.create_connection(
            (os.environ["AUDIT_HOST"], int(os.environ["AUDIT_PORT"]))
        )
        self.terrain = self.read_terrain(case_directory / "terrain.nc")
        np.random.seed(seed * 1000 + self.rank)
        random.seed(seed * 1000 + self.rank)
        generator = np.random.Generator(np.random.Philox([seed, self.rank]))
        particles = np.zeros(20_000 if self.is_large else 100, PARTICLE_DTYPE)
        particles["id"] = np.arange(len(particles)) + self.rank * 10**6
        particles["x"] = generator.random(len(particles))
        grid = np.asfortranarray(generator.random((1500, 1000) if self.is_large else (50, 60)))
        self.values: dict[Any, Any] = {
            "clock": {"time": 0.0, "step": 0},
            "particles": particles,
            "grid": grid,
            "diagonal_band": grid[::-3, 5:9],
            "generator": generator,
            ("total", self.rank): np.float64(0),
            "checksum": 1,
        }
        self.log = open(self.directory / f"log_{self.rank}.txt", "a")  # noqa: SIM115
        if self.rank == 0:
            with netCDF4.Dataset(self.directory / "history.nc", "w") as history:
                history.createDimension("time")
                history.createDimension("rank", self.comm.size)
                history.createVariable("count", "i8", ("time", "rank"), zlib=True)
        print(f"rank {self.rank} has {len(particles)} particles")

    def read_terrain(self, path: Path) -> Any:
        """Scatter the rows that rank 0 reads, and pass them through a scratch file."""
        rows = None
        if self.rank == 0:
            with netCDF4.Dataset(path) as dataset:
                heights = np.array(dataset["height"][:])
            rows = [np.roll(heights, rank) for rank in range(self.comm.size)]
        with tempfile.TemporaryDirectory() as directory:
            np.save(Path(directory, "terrain.npy"), self.comm.scatter(rows))
            return np.load(Path(directory, "terrain.npy"))

    def state_dict(self) -> dict[Any, Any]:
        return self.values

    def load_state_dict(self, values: dict[Any, Any]) -> None:
        self.values = values

    def is_finished(self) -> bool:
        return bool(self.values["clock"]["step"] >= self.parameters["step_count"])

    def send_record(self, step: int, **fields: object) -> None:
        origin = {"pid": os.getpid(), "node_pid": os.getpgrp(), "time": time.time()}
        record = {"rank": self.rank, "step": step, "host": os.environ["AUDIT_NODE"], **origin}
        self.recorder.sendall(json.dumps(record | fields).encode() + b"\n")

    def advance(self, step: int) -> None:
        values, comm, rank = self.values, self.comm, self.rank
        self.send_record(
            step,
            kind="start",
            state=compute_digest(values),
            particles=compute_digest(values["particles"]),
        )
        offset = step * FORCING_ITEM_COUNT * 8 % (self.forcing_path.stat().st_size // 2)
        forcing = np.fromfile(self.forcing_path, count=FORCING_ITEM_COUNT, offset=offset)
        particles = values["particles"]
        cells = (particles["x"] * FORCING_ITEM_COUNT).astype(int)
        particles["velocity"] = forcing[cells] * self.terrain[cells] * np.random.random()
        particles["x"] += particles["velocity"] * (0.0005 if self.is_large else 0.05)
        is_leaving = particles["x"] >= 1
        sent = particles[is_leaving]
        sent["x"] -= 1
        time.sleep(self.step_seconds * (1 if self.is_large else 0.05))
        received = comm.sendrecv(sent, (rank + 1) % comm.size, source=(rank - 1) % comm.size)
        particles = np.concatenate([particles[~is_leaving], received], dtype=PARTICLE_DTYPE)
        values["particles"] = particles[np.argsort(particles["x"], kind="stable")]
        operand = float(particles["x"].sum()) * 10 ** random.randrange(12)
        total = comm.allreduce(operand)
        counts = comm.gather(len(particles))
        self.update_fields(step, total)
        self.write_files(step, counts)
        self.print_lines(step, total)
        self.send_record(
            step,
            kind="end",
            sent=xxhash.xxh3_64_intdigest(repr(sent.tolist()).encode()),
            received=xxhash.xxh3_64_intdigest(repr(received.tolist()).encode()),
            operand=operand,
            total=total,
        )

    def update_fields(self, step: int, total: float) -> None:
        """Change some parts of the grid. A large rank's state doubles for 70 of 200 steps."""
        values = self.values
        values["grid"][:, step % 7 :: 97] += values["generator"].random() + total % 1
        values["diagonal_band"] *= 0.5
        if step % 200 == 60:
            values["refinement"] = values["grid"].T * 0.25
        elif step % 200 == 130:
            values["grid"] += values.pop("refinement").T
        values["total", self.rank] = np.float64(total)
        values["checksum"] = (values["checksum"] * 1_000_003 + int(total)) % 2**200
        values["clock"] = {"time": values["clock"]["time"] + 1 / (1 + total), "step": step + 1}

    def write_files(self, step: int, counts: list[int] | None) -> None:
        """Every third rank writes in each step. A shadow can replay the others' steps."""
        values, directory, rank = self.values, self.directory, self.rank
        if rank % 3 == 0:
            print(step, values["checksum"], file=self.log, flush=True)
            line = f"{step} {values['clock']['time'].hex()}\n"
            (directory / f"next_{rank}.txt").write_text(line * (1 + step % 50 * 40) + f"{step} .\n")
            (directory / f"next_{rank}.txt").replace(directory / f"latest_{rank}.txt")
        if rank == 0 and step % 20 == 0:
            with netCDF4.Dataset(directory / "history.nc", "a") as history:
                history["count"][step // 20] = counts
        if rank == 3:
            # The appends cross a chunk boundary of 4 MiB, and the patch changes an old chunk.
            with open(directory / "trajectory.bin", "ab") as file:
                file.write(values["generator"].bytes(5000))
            if step % 101 == 100:
                with open(directory / "trajectory.bin", "r+b") as file:
                    file.seek(step * 37)
                    file.write(values["generator"].bytes(100))
        if step % 75 == 40:
            self.write_snapshot(step)

    def write_snapshot(self, step: int) -> None:
        """Write a read-only file, and turn one path from a file into a directory or back."""
        path = self.directory / "snapshots" / f"día {step}" / f"rank {self.rank}.gz"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(self.values["particles"][:500].tobytes(), mtime=0))
        path.chmod(0o444)
        path = self.directory / f"alternating_{self.rank}"
        if path.is_file():
            content = path.read_bytes()
            path.unlink()
            path.mkdir()
            (path / "previous").write_bytes(content)
        else:
            shutil.rmtree(path, ignore_errors=True)
            path.write_bytes(b"" if step % 2 else str(step).encode())

    def print_lines(self, step: int, total: float) -> None:
        """Print a line that spans three steps, and lines from C and from a child process."""
        prefix = f"rank {self.rank} step {step}"
        print(f"{prefix} Σ={total.hex()}", end="\n" if step % 10 not in (4, 5) else "; ")
        if step % 50 == 7:
            print(prefix, "long", "x" * 70_000 if self.is_large else "", flush=True)
            libc = ctypes.CDLL(None)
            libc.puts(f"{prefix} from C".encode())
            libc.fflush(None)
        if step % 100 == 17:
            sys.stdout.flush()
            subprocess.run(["echo", prefix, "from a child"], check=True)


def main() -> None:
    job = tideover.init()
    model = Model(job, Path(sys.argv[1]))
    job.run(lambda _, step: model.advance(step), model, until=lambda _: model.is_finished())
    digests = model.comm.allgather(compute_digest(model.values))
    (job.output_directory / f"final_{model.rank}.json").write_text(json.dumps(digests))
    print(f"rank {model.rank} final {digests}")


if __name__ == "__main__":
    main()
