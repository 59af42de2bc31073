"""Refuses a machine that cannot run its nodes, before any rank starts."""

import importlib
import socket

from tideover.agent.memory import read_memory
from tideover.agent.settings import NodeSettings
from tideover.errors import ConfigurationError
from tideover.support import limits
from tideover.support.console import print_message
from tideover.support.listener import create_listener
from tideover.support.units import format_size

# Measured in journal/preflight.md. Memory is a lower bound, for a program without state.
_BYTES_PER_PROCESS = 5_000_000
_PROCESSES_PER_NODE = 2
_MIN_FREE_ADDRESS_SPACE_BYTES = 640 << 20
_ADDRESS_SPACE_PER_RANK = 2 * limits.MIN_ARENA_BYTES
CONNECT_TIMEOUT_SECONDS = 3.0


def check_memory(settings: NodeSettings, local_node_count: int) -> None:
    """Compare with the total, not the free memory: a replacement must survive a passing load."""
    process_count = local_node_count * (settings.parameters.group_size + _PROCESSES_PER_NODE)
    process_bytes = process_count * _BYTES_PER_PROCESS
    cache_bytes = local_node_count * (settings.cache_memory_bytes or 0)
    total_bytes = read_memory().total_bytes
    if process_bytes + cache_bytes > total_bytes:
        raise ConfigurationError(
            f"not enough memory for {local_node_count} node(s) on this machine: {process_count} "
            f"processes need at least {format_size(process_bytes)} and --cache-memory reserves "
            f"{format_size(cache_bytes)} in all, but the machine or its control group has "
            f"{format_size(total_bytes)}"
        )


def check_limits(rank_count: int, node_count: int) -> None:
    """Check `ulimit` for nodes of `rank_count` ranks. Any node may become the coordinator."""
    required_count = limits.count_required_descriptors(rank_count, node_count)
    if (hard_limit := limits.get_descriptor_limit()) < required_count:
        raise ConfigurationError(
            f"{node_count} nodes with --ranks-per-node {rank_count} need {required_count} file "
            f"descriptors per agent, but the hard limit (`ulimit -Hn`) is {hard_limit}"
        )
    if (limit_bytes := limits.get_address_space_limit()) is None:
        return
    importlib.import_module("tideover.agent.main")  # This process then has an agent's size.
    required_bytes = max(
        limits.measure_initial_address_space() + _MIN_FREE_ADDRESS_SPACE_BYTES,
        _ADDRESS_SPACE_PER_RANK * rank_count,
    )
    if limit_bytes < required_bytes:
        raise ConfigurationError(
            f"a node with --ranks-per-node {rank_count} needs an address space of "
            f"{format_size(required_bytes)}, but the limit (`ulimit -v`) is "
            f"{format_size(limit_bytes)}"
        )


def check_address(settings: NodeSettings) -> None:
    """Listen briefly, and connect to that socket by the advertised host."""
    host = settings.advertised_host
    advice = "set --advertise to a name or address of this machine that --listen covers"
    if host in ("0.0.0.0", "::"):
        raise ConfigurationError(f"other nodes cannot connect to {host}; {advice}")
    with create_listener(settings.listen_host, settings.listen_port) as listener:
        port = listener.getsockname()[1]
        problem = (
            f"this node listens on {settings.listen_host}:{port}, but cannot reach itself at the "
            f"advertised host {host!r}"
        )
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        try:
            with socket.create_connection((host, port), CONNECT_TIMEOUT_SECONDS):
                listener.accept()[0].close()
        except (OSError, UnicodeError) as error:
            # Peers may reach an address that a NAT does not loop back, and DNS may recover.
            if isinstance(error, TimeoutError) or error.args[0] == socket.EAI_AGAIN:
                print_message(f"warning: {problem}: {error}")
            else:
                raise ConfigurationError(f"{problem}: {error}; {advice}") from error
