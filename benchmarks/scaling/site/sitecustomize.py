"""Installs the probes in the launcher's fork server, and so in every agent."""

import sys
import traceback

if "tideover.launcher.fork_server" in sys.orig_argv:
    try:
        from benchmarks.scaling.probes import install_probes

        install_probes()
    except Exception:
        sys.exit(traceback.format_exc())  # `site` would ignore the exception.
