"""Veros's ACC set-up with all six diagnostics, at frequencies that suit a short run."""

from driver import poll_gate, run_until_gate
from veros import veros_routine
from veros.setups.acc import ACCSetup

OUTPUT_STEP_COUNTS = {
    "averages": 7,
    "cfl_monitor": 4,
    "energy": 11,
    "overturning": 9,
    "snapshot": 10,
    "tracer_monitor": 3,
}


class GatedSetup(ACCSetup):
    @veros_routine
    def set_diagnostics(self, state):
        super().set_diagnostics(state)
        for name, diagnostic in state.diagnostics.items():
            diagnostic.output_frequency = OUTPUT_STEP_COUNTS[name] * state.settings.dt_tracer
            if diagnostic.sampling_frequency:
                diagnostic.sampling_frequency = 2 * state.settings.dt_tracer

    @veros_routine
    def after_timestep(self, state):
        poll_gate(state)


run_until_gate(GatedSetup())
