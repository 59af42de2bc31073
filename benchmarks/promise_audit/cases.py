"""Creates the input files and the executable of a workload, and the arguments that run it."""

import json
import subprocess
import sys
from dataclasses import dataclass
from importlib import resources
from pathlib import Path

import msgspec
import netCDF4
import numpy as np

WORKLOADS = ("particles", "waves_client", "waves_marker", "workload", "mpi_workload")
SOURCE_DIRECTORY = Path(__file__).parent


@dataclass
class Case:
    """One workload with its seed and length. All machines need `directory` at the same path."""

    workload: str
    seed: int
    step_count: int
    directory: str

    @property
    def is_compiled(self) -> bool:
        return self.workload.startswith("waves")

    @property
    def has_operator(self) -> bool:
        """Whether the workload writes the files and lines that `operations.py` examines."""
        return self.is_compiled or self.workload == "particles"

    def get_command(self) -> list[str]:
        """Return the arguments of the executable, or of the interpreter."""
        if self.is_compiled:
            return [f"{self.directory}/waves", self.workload.removeprefix("waves_")]
        script = str(SOURCE_DIRECTORY / f"{self.workload}.py")
        if self.workload == "particles":
            return [script, self.directory]
        return [script, str(self.seed), str(self.step_count)]

    def get_arguments(self) -> list[str]:
        """Return the last arguments of `tideover run` or `tideover agent`."""
        options, input_names = [], []
        if self.workload == "particles":
            input_names = ["forcing.bin", "terrain.nc"]
        if self.workload == "waves_marker":
            options += ["--restart-marker", "wrote restart ([0-9]+)"]
            options += ["--restart-files", "restart_{step:06}.{rank}"]
            options += ["--restart-hook", "sed -i 's/start = .*/start = {step}/' waves.nml"]
            options += ["--final-step", str(self.step_count)]
        if self.is_compiled:
            input_names = ["waves.nml", "depth.bin"]
            options.append("--exec")
        inputs = [f"--input={self.directory}/{name}" for name in input_names]
        return [*inputs, *options, *self.get_command()]


def create_case(workload: str, seed: int, step_count: int, directory: Path) -> Case:
    """Write the workload's files and `case.json` to the new `directory`."""
    directory.mkdir(parents=True)
    case = Case(workload, seed, step_count, str(directory))
    (directory / "case.json").write_bytes(msgspec.json.encode(case))
    generator = np.random.default_rng(seed)
    if case.is_compiled:
        (directory / "waves.nml").write_text(f"seed = {seed}\nsteps = {step_count}\nstart = 0\n")
        generator.random(200_000).tofile(directory / "depth.bin")
        compiler = Path(sys.executable).with_name("mpicc")
        include_option = f"-I{resources.files('tideover') / 'client'}"
        source_path, executable_path = SOURCE_DIRECTORY / "waves.c", directory / "waves"
        subprocess.run(
            [compiler, "-O2", include_option, source_path, "-o", executable_path], check=True
        )
    elif workload == "particles":
        parameters = {"seed": seed, "step_count": step_count}
        (directory / "parameters.json").write_text(json.dumps(parameters))
        generator.random(300_000).tofile(directory / "forcing.bin")
        with netCDF4.Dataset(directory / "terrain.nc", "w") as dataset:
            dataset.createDimension("x", 64)
            dataset.createVariable("height", "f8", ("x",))[:] = generator.random(64) + 0.5
    return case


def load_case(directory: Path) -> Case:
    """Return the case in `directory`, which may be a copy on another machine."""
    case = msgspec.json.decode((directory / "case.json").read_bytes(), type=Case)
    case.directory = str(directory)
    return case
