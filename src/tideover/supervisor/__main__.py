"""Started by an agent, with the channel to it as standard input."""

import os
import socket

from tideover.supervisor.startup import run_group

channel = socket.socket(fileno=os.dup(0))
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
run_group(channel)
