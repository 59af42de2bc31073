"""The environment of a model's process."""

import os

# By default MPICH reduces inside each node first, so a sum's bits depend on the node layout. These
# algorithms depend only on the rank count.
COLLECTIVE_VARIABLES = {
    "MPIR_CVAR_DEVICE_COLLECTIVES": "none",
    "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM": "sched_recursive_doubling",
    "MPIR_CVAR_REDUCE_INTRA_ALGORITHM": "binomial",
    "MPIR_CVAR_IREDUCE_INTRA_ALGORITHM": "sched_binomial",
    "MPIR_CVAR_SCAN_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_ISCAN_INTRA_ALGORITHM": "sched_recursive_doubling",
    "I_MPI_CBWR": "1",  # Intel MPI's switch for reproducible collectives.
}
# For a cluster on one machine, whose sockets must not be reachable from other machines.
LOOPBACK_VARIABLES = {
    "MPIR_CVAR_CH4_NETMOD": "ofi",
    "FI_PROVIDER": "tcp",
    "FI_TCP_IFACE": "lo",
    "UCX_NET_DEVICES": "lo",
}
# A batch system's variables would connect MPI to that system's process manager.
_FOREIGN_PREFIXES = ("PMI_", "PMIX_", "I_MPI_PMI")


def get_collective_variables() -> dict[str, str]:
    """Return the pinned algorithms. The user's own value replaces a default."""
    return {name: os.environ.get(name, value) for name, value in COLLECTIVE_VARIABLES.items()}


def create_model_environment(
    is_loopback: bool, signal_library: str | None = None
) -> dict[str, str]:
    """Return the agent's environment with the runtime's defaults."""
    environment = {
        # hwloc's x86 back end visits every core, which takes half of MPI_Init. It only annotates
        # the topology that Linux reports.
        "HWLOC_COMPONENTS": "-x86",
        **(LOOPBACK_VARIABLES if is_loopback else {}),
        **{
            key: value for key, value in os.environ.items() if not key.startswith(_FOREIGN_PREFIXES)
        },
        **get_collective_variables(),
        "MPIR_CVAR_PMI_VERSION": "1",
        "GFORTRAN_UNBUFFERED_PRECONNECTED": "y",
    }
    if signal_library:
        # AddressSanitizer would refuse to start after another library.
        additions = {"LD_PRELOAD": signal_library, "ASAN_OPTIONS": "verify_asan_link_order=0"}
        for name, value in additions.items():
            environment[name] = ":".join(filter(None, [environment.get(name), value]))
    return environment
