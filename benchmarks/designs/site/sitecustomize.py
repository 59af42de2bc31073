"""Installs a reference design in the launcher's fork server, and so in every agent."""

import sys
import traceback

if "tideover.launcher.fork_server" in sys.orig_argv:
    try:
        from benchmarks.designs.components import install_design

        install_design()
    except Exception:
        # `site` would ignore the exception, and the benchmark would measure the product instead.
        sys.exit(traceback.format_exc())
