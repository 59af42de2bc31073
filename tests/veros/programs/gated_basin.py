"""A closed basin with the surface pressure solver, and each kind of state that a user may add.

It starts from the restart file that is its argument, if there is one. At the step in
BLOCKED_ITERATION, the last rank waits for gate 0 ahead of a routine with `dist_safe=False`.
"""

import os
import sys
import time

import gate
import numpy as np
from driver import poll_gate, run_until_gate
from veros import VerosSetup, runtime_state, veros_routine
from veros.core.operators import at, update
from veros.diagnostics.base import VerosDiagnostic
from veros.variables import Variable

STEP_SECONDS = 600
BLOCKED_ITERATION = 12


class PeakSpeed(VerosDiagnostic):
    """Keeps its running value in a plain attribute, and writes a new file for each record."""

    name = "peak"
    output_path = "peaks/{identifier}.{itt:0>4d}.nc"
    output_variables = ("peak_u",)
    sampling_frequency = STEP_SECONDS
    output_frequency = 4 * STEP_SECONDS

    def initialize(self, state):
        self.var_meta = {"peak_u": Variable("Peak zonal speed", ("xu", "yt"), "m/s")}
        self.initialize_variables(state)

    def diagnose(self, state):
        speed = np.abs(state.variables.u).max(axis=(2, 3))
        self.running_peak = np.maximum(getattr(self, "running_peak", 0), speed)

    def output(self, state):
        self.variables.peak_u = self.running_peak
        del self.running_peak
        if not os.path.isfile(self.get_output_file_name(state)):
            self.initialize_output(state)
        self.write_output(state)


class BasinSetup(VerosSetup):
    tideover_constants = ("wind_profile",)

    @veros_routine
    def set_parameter(self, state):
        state.settings.update(
            identifier="basin",
            nx=12,
            ny=8,
            nz=4,
            dt_mom=STEP_SECONDS,
            dt_tracer=STEP_SECONDS,
            runlen=1e9,
            enable_streamfunction=False,
            enable_hor_friction=True,
            A_h=1000.0,
            restart_frequency=5 * STEP_SECONDS,
        )

    @veros_routine
    def set_grid(self, state):
        vs = state.variables
        vs.dxt, vs.dyt = np.full_like(vs.dxt, 20e3), np.full_like(vs.dyt, 20e3)
        vs.dzt = np.full_like(vs.dzt, 100)

    @veros_routine
    def set_coriolis(self, state):
        vs = state.variables
        vs.coriolis_t = update(vs.coriolis_t, at[...], 1e-4 + 2e-11 * vs.yt)

    @veros_routine
    def set_topography(self, state):
        vs = state.variables
        vs.kbot = update(vs.kbot, at[...], np.where(vs.xt[:, None] < 60e3, 2, 1))

    @veros_routine
    def set_initial_conditions(self, state):
        vs = state.variables
        vs.temp = update(vs.temp, at[...], ((20 + vs.zt / 40) * vs.maskT)[..., None])
        vs.salt = update(vs.salt, at[...], 35.0 * vs.maskT[..., None])
        self.wind_profile = np.polynomial.Polynomial([-0.1, 1e-6])
        self.generator = np.random.default_rng(1)
        self.gust_factor = 1.0

    @veros_routine
    def set_forcing(self, state):
        vs = state.variables
        self.gust_factor = 0.9 * self.gust_factor + 0.2 * self.generator.random()
        vs.surface_taux = self.gust_factor * self.wind_profile(vs.yt) * vs.maskU[:, :, -1]

    @veros_routine
    def set_diagnostics(self, state):
        state.diagnostics["peak"] = PeakSpeed(state)
        state.diagnostics["snapshot"].output_frequency = 6 * STEP_SECONDS
        averages = state.diagnostics["averages"]
        averages.output_variables = ["u", "temp", "ssh"]
        averages.sampling_frequency, averages.output_frequency = STEP_SECONDS, 5 * STEP_SECONDS

    @veros_routine(dist_safe=False, local_variables=["salt"])
    def relax_salinity(self, state):
        state.variables.salt = 0.999 * state.variables.salt + 0.001 * state.variables.salt.mean()

    @veros_routine
    def after_timestep(self, state):
        if runtime_state.proc_rank == 3 and state.variables.itt == BLOCKED_ITERATION:
            while not gate.is_open(0):
                time.sleep(0.05)
        self.relax_salinity(state)
        with state.settings.unlock():
            state.settings.A_h *= 1.001
        poll_gate(state)


run_until_gate(BasinSetup(override={"restart_input_filename": next(iter(sys.argv[1:]), None)}))
