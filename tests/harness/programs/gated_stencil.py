"""The stencil example, with the gate in the role of --steps."""

from gate import run_until_gate

import tideover
from tideover.examples import stencil

job = tideover.init()
job.run = lambda advance, state, step_count: run_until_gate(job, advance, state)
stencil.main()
