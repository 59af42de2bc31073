"""The real fork server, with an agent that starts one child and reports that child's id."""

import signal
import subprocess

from tideover.launcher import fork_server
from tideover.launcher.fork_messages import ForkServerSettings
from tideover.launcher.helper_process import connect_to_launcher


def run_idle_agent(settings, supervisor):
    child = subprocess.Popen(["sleep", "600"], start_new_session=settings.node_id == "detached")
    supervisor.sendall(str(child.pid).encode())
    signal.pause()


if __name__ == "__main__":
    fork_server.run_agent = run_idle_agent
    fork_server.ForkServer(*connect_to_launcher(ForkServerSettings)).run()
