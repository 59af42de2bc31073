"""The architecture of this machine. `tracing.arch` and `image.arch` have what differs."""

import os

SUPPORTED_MACHINES = ("x86_64", "aarch64")
MACHINE = os.uname().machine
IS_AARCH64 = MACHINE == "aarch64"
