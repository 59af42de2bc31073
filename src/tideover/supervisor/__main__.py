"""The fork server. An agent starts it, with the channel to it as standard input."""

import os
import socket

from tideover.supervisor.fork_server import ForkServer

channel = socket.socket(fileno=os.dup(0))
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
ForkServer(channel).serve()
