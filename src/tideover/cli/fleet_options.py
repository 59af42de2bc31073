"""The options of `agent` for notice sources and provisioning, and their validation."""

import re
from typing import Annotated, Any, Literal

import typer

from tideover.cli.options import (
    create_count_option,
    create_option,
    parse_command,
    parse_positive_duration,
)
from tideover.errors import ConfigurationError
from tideover.support import units


def parse_name(text: str) -> str:
    """Return `text` if it can be part of a key in the store."""
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,99}", text):
        raise ConfigurationError(
            f"expected up to 100 letters, digits, '.', '_' and '-', not {text!r}"
        )
    return text


def parse_metadata_url(text: str) -> str:
    """Return `http://HOST[:PORT]` without a trailing `/`."""
    match = re.fullmatch(r"(http://(?:[\w.-]+|\[[0-9a-fA-F:]+\])(?::([0-9]{1,5}))?)/?", text)
    if match is None or int(match[2] or 0) > 65535:
        raise ConfigurationError(f"expected http://HOST or http://HOST:PORT, not {text!r}")
    return match[1]


def _create_command_option(help_text: str) -> Any:
    return create_option("COMMAND", parse_command, help_text)


RunIdOption = Annotated[
    str | None,
    create_option(
        "ID",
        parse_name,
        "Once the job has stopped or failed, only an agent with a new ID resumes it.",
        show_default="1 with --notice-source or --request-command, else any agent resumes",
    ),
]
NoticeSourceOption = Annotated[
    Literal["aws", "aws-rebalance", "gcp", "azure"] | None,
    typer.Option(help="Poll this cloud's metadata service for reclaim notices."),
]
MetadataUrlOption = Annotated[
    str | None,
    create_option(
        "URL", parse_metadata_url, "The address of --notice-source.", show_default="the cloud's"
    ),
]
SchedulerNoticeOption = Annotated[
    float | None,
    create_option(
        "DURATION",
        units.parse_duration,
        "From a scheduler's SIGUSR1 or SIGUSR2 until the end of the node.",
        show_default="--notice",
    ),
]
PreemptionNoticeOption = Annotated[
    float,
    create_option(
        "DURATION",
        units.parse_duration,
        "With --notice-source gcp: from the notice until the end of the VM.",
        show_default="30s",
    ),
]
RequestCommandOption = Annotated[
    str | None, _create_command_option("Starts the machine $TIDEOVER_NODE_ID, with an agent.")
]
ReleaseCommandOption = Annotated[
    str | None, _create_command_option("Deletes the machine $TIDEOVER_NODE_ID, if it exists.")
]
FallbackCommandOption = Annotated[
    str | None, _create_command_option("Replaces --request-command after --fallback-delay.")
]
FallbackDelayOption = Annotated[
    float,
    create_option(
        "DURATION",
        units.parse_duration,
        "The time with fewer than N usable nodes until --fallback-command is used.",
        show_default="10m",
    ),
]
BootTimeoutOption = Annotated[
    float,
    create_option(
        "DURATION",
        parse_positive_duration,
        "The time in which a requested machine must join.",
        show_default="10m",
    ),
]
MaxNodesOption = Annotated[
    int | None,
    create_count_option(
        "COUNT", 1, "No request takes the job above COUNT machines.", show_default="2 x (N + K)"
    ),
]
