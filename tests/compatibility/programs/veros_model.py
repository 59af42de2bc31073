"""A Veros set-up for every release. From step 5 on, a step is slow while `~/gate` exists."""

import os
import time

from veros import veros_routine
from veros.setups.acc_basic import ACCBasicSetup

from tideover.veros import run_setup


class Setup(ACCBasicSetup):
    @veros_routine
    def after_timestep(self, state):
        if state.variables.itt >= 5 and os.path.exists(os.path.expanduser("~/gate")):
            print("gate", flush=True)
            time.sleep(3)


run_setup(Setup(override={"runlen": 20 * 86400}))
