"""`tideover doctor`."""

import typer


def diagnose_machine() -> None:
    """Test what a sandbox needs of this machine, and print the remedy for each gap."""
    from tideover.sandbox.machine import check_machine
    from tideover.sandbox.remedies import Requirement

    problems = check_machine()
    if not problems:
        print("This machine can run a job. It has:")
        print(*(f"  {requirement.value}" for requirement in Requirement), sep="\n")
        return
    for problem in problems:
        print(f"Missing: {problem.requirement.value}; {problem.description}")
    for remedy in dict.fromkeys(problem.remedy for problem in problems):
        print(f"\n{remedy}")
    raise typer.Exit(1)
