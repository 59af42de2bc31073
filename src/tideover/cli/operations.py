"""`tideover checkpoint`, `tideover drain` and `tideover stop`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.job_lookup import open_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_option,
    parse_positive_duration,
)
from tideover.errors import TideoverError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.admin.operations import Operation

TimeoutOption = Annotated[
    float | None,
    create_option(
        "DURATION",
        parse_positive_duration,
        "The longest wait.",
        show_default="as long as a coordinator answers",
    ),
]


def save_checkpoint(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    timeout: TimeoutOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Take a checkpoint now, and wait until it is in the store."""
    step = _create_operation(store, job, timeout, token_file).save_checkpoint()
    print(f"the checkpoint of step {step} is in the store")


def drain_node(
    node: Annotated[
        str,
        typer.Argument(metavar="NODE", help="An id from `tideover status`, or a unique prefix."),
    ],
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    is_cancelled: Annotated[
        bool, typer.Option("--cancel", help="Withdraw the node's drain.")
    ] = False,
    timeout: TimeoutOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Move a node's ranks to a replacement, and wait until its agent has exited."""
    operation = _create_operation(store, job, timeout, token_file)
    node_id = operation.drain_node(node, is_cancelled=is_cancelled)
    print(f"{node_id} is not draining" if is_cancelled else f"{node_id} has left the job")


def stop_job(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    timeout: TimeoutOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Save the job to the store and end its nodes. The command that started it resumes it."""
    record = _create_operation(store, job, timeout, token_file).stop_job()
    outcome, stored = record.outcome, record.newest_store_commit
    if outcome is not None and outcome.state == "failed":
        raise TideoverError(f"the job has failed: {outcome.message}")
    if record.kind == "finish":
        print("the job has finished")
    else:
        print(
            f"the job has stopped, and resumes from step {stored.step if stored else 0}; "
            "agents that have a run id need a new --run-id"
        )


def _create_operation(
    location: str, job: str | None, timeout_seconds: float | None, token_file: Path | None
) -> "Operation":
    from tideover.admin.operations import Operation
    from tideover.agent.startup.store_identity import check_store_identity

    client = open_job(location, job, token_file)[1]
    check_store_identity(client, location)
    return Operation(client, timeout_seconds, print_message)
