"""`tideover doctor`."""

import typer


def diagnose_machine() -> None:
    """Test what a sandbox needs of this machine, and print the remedy for each gap."""
    from tideover.agent.startup.preflight import check_limits
    from tideover.sandbox.machine import check_machine
    from tideover.sandbox.remedies import Requirement

    check_limits(rank_count=1, node_count=1)
    problems = check_machine()
    if not problems:
        print("This machine can run a job. It has:")
        print(*(f"  {requirement.value}" for requirement in Requirement), sep="\n")
        print("Its limits are:", *(f"  {line}" for line in _describe_limits()), sep="\n")
        return
    for problem in problems:
        print(f"Missing: {problem.requirement.value}; {problem.description}")
    for remedy in dict.fromkeys(problem.remedy for problem in problems):
        print(f"\n{remedy}")
    raise typer.Exit(1)


def _describe_limits() -> list[str]:
    from tideover.agent.memory import read_memory
    from tideover.agent.startup.file_systems import select_work_directory
    from tideover.support import limits
    from tideover.support.units import format_size

    address_bytes, directory = limits.get_address_space_limit(), select_work_directory()
    return [
        f"descriptors (`ulimit -Hn`): {limits.get_descriptor_limit()}",
        f"address space (`ulimit -v`): {format_size(address_bytes) if address_bytes else 'none'}",
        f"memory, within the control group: {format_size(read_memory().total_bytes)}",
        f"usable disk space in {directory}: {format_size(limits.measure_usable_disk(directory))}",
    ]
