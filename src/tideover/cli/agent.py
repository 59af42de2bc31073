"""`tideover agent`."""

import os
import secrets
import shlex
import socket
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli import fleet_options
from tideover.cli.options import JobOptions, add_job_options, create_option, parse_listen_address
from tideover.cli.resume_command import format_resume_command
from tideover.errors import ConfigurationError, StoreError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.agent.settings import NodeSettings

DEFAULT_RUN_ID = "1"


@add_job_options
def start_agent(
    options: JobOptions,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where to listen. Port 0 is any free port.")
    ] = "0.0.0.0:0",
    advertise: Annotated[
        str | None,
        typer.Option(
            metavar="HOST",
            help="The name or address under which other nodes reach this one.",
            show_default="the host of --listen, or the host name",
        ),
    ] = None,
    failure_domain: Annotated[
        str | None,
        typer.Option(
            metavar="ZONE/POOL",
            help="Nodes of a pool tend to be lost together. Copies go to another pool of the zone.",
            show_default="from --notice-source, or the host name",
        ),
    ] = None,
    node_id: Annotated[
        str | None,
        create_option(
            "PREFIX",
            fleet_options.parse_name,
            "The node's id is PREFIX and a random suffix.",
            show_default="the host name",
        ),
    ] = None,
    work_directory: Annotated[
        Path | None,
        typer.Option(
            metavar="PATH",
            help="A node-local directory for the ranks' files.",
            show_default="the temporary directory, or /var/tmp if /tmp is in memory",
        ),
    ] = None,
    run_id: fleet_options.RunIdOption = None,
    notice_source: fleet_options.NoticeSourceOption = None,
    metadata_url: fleet_options.MetadataUrlOption = None,
    preemption_notice: fleet_options.PreemptionNoticeOption = 30.0,
    scheduler_notice: fleet_options.SchedulerNoticeOption = None,
    request_command: fleet_options.RequestCommandOption = None,
    release_command: fleet_options.ReleaseCommandOption = None,
    fallback_command: fleet_options.FallbackCommandOption = None,
    fallback_delay: fleet_options.FallbackDelayOption = 600.0,
    boot_timeout: fleet_options.BootTimeoutOption = 600.0,
    max_nodes: fleet_options.MaxNodesOption = None,
) -> None:
    """Run one node of a real cluster. It finds the other nodes through the store."""
    import tempfile
    from contextlib import ExitStack, closing

    from msgspec.structs import replace

    from tideover.agent.main import has_pending_notice, run_agent
    from tideover.agent.settings import NoticeSettings, ProvisioningSettings
    from tideover.agent.startup.cpu_features import probe_cpu_features
    from tideover.cli.node_settings import (
        create_node_settings,
        create_parameters,
        prepare_directory,
    )
    from tideover.cli.removal_guard import RemovalGuard
    from tideover.cli.summary_file import check_summary_file

    notice = provisioning = None
    if notice_source:
        notice = NoticeSettings(
            source=notice_source, url=metadata_url, preemption_seconds=preemption_notice
        )
    elif metadata_url:
        raise ConfigurationError("--metadata-url needs --notice-source")
    if request_command and release_command:
        if max_nodes is not None and max_nodes < options.nodes:
            raise ConfigurationError(f"--max-nodes {max_nodes} is below --nodes {options.nodes}")
        provisioning = ProvisioningSettings(
            request_command=tuple(shlex.split(request_command)),
            release_command=tuple(shlex.split(release_command)),
            fallback_command=tuple(shlex.split(fallback_command or "")),
            fallback_delay_seconds=fallback_delay,
            boot_timeout_seconds=boot_timeout,
            spare_count=options.spares,
            max_node_count=max_nodes or 2 * (options.nodes + options.spares),
        )
    elif request_command or release_command or fallback_command or max_nodes:
        raise ConfigurationError("provisioning needs both --request-command and --release-command")
    _apply_rank_environment(options.cpu_level)
    listen_host, listen_port = parse_listen_address(listen)
    check_summary_file(options.summary)
    settings = create_node_settings(options, create_parameters(options), _load_token(options))
    run_id = run_id or (DEFAULT_RUN_ID if notice or provisioning else None)
    settings = replace(
        settings,
        cpu_features=probe_cpu_features(options.cpu_level),
        run_id=run_id,
        resume_command=format_resume_command(len(options.command), run_id),
    )
    if options.is_fresh and not has_pending_notice():
        _discard_previous_job(settings)
    host_name = socket.gethostname()
    with closing(RemovalGuard()) as removal_guard, ExitStack() as stack:

        def create_directory(parent: str) -> str:
            path = stack.enter_context(
                tempfile.TemporaryDirectory(
                    prefix="tideover-node-", dir=parent, ignore_cleanup_errors=True
                )
            )
            removal_guard.add_path(path)
            return path

        settings = replace(
            settings,
            node_id=f"{node_id or host_name.partition('.')[0]}-{secrets.token_hex(4)}",
            failure_domain=failure_domain or ("" if notice else host_name),
            notice_source=notice,
            scheduler_notice_seconds=scheduler_notice,
            provisioning=provisioning,
            listen_host=listen_host,
            listen_port=listen_port,
            advertised_host=advertise
            or (host_name if listen_host in ("0.0.0.0", "::") else listen_host),
            work_directory=create_directory(
                prepare_directory(work_directory, "--work-directory") or settings.work_directory
            ),
            cache_directory=settings.cache_directory and create_directory(settings.cache_directory),
        )
        exit_code = run_agent(settings, None)
    if options.summary:
        _write_summary(options.summary, settings, exit_code)
    raise typer.Exit(exit_code)


def _apply_rank_environment(cpu_level: str) -> None:
    """Start this command again if a variable that the interpreter reads at its start differs."""
    from tideover.agent.startup.rank_environment import get_rank_environment

    environment = {**os.environ, **get_rank_environment(cpu_level)}
    if environment != dict(os.environ):
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)


def _discard_previous_job(settings: "NodeSettings") -> None:
    """Discard the job in a child process, since the store's client may start threads."""
    from concurrent.futures import ProcessPoolExecutor

    from tideover.launcher.preparation import discard_idle_job

    with ProcessPoolExecutor(max_workers=1) as executor:
        executor.submit(discard_idle_job, settings).result()


def _load_token(options: JobOptions) -> str:
    from tideover.support.job_token import TOKEN_VARIABLE, load_token

    if token := load_token(options.token_file):
        return token
    raise ConfigurationError(
        "every agent of a job needs the same token. Create one with\n"
        "  (umask 077; python -c 'import secrets; print(secrets.token_hex())' > token)\n"
        f"and give it to each agent with --token-file or in {TOKEN_VARIABLE}."
    )


def _write_summary(path: Path, settings: "NodeSettings", exit_code: int) -> None:
    """Write nothing if the job goes on: reading its log could outlast the deadline of a notice."""
    from tideover.admin.client import read_stored_status
    from tideover.agent.main import EXIT_NOT_FINISHED
    from tideover.analysis.condensing import condense_entries
    from tideover.analysis.summary import summarize
    from tideover.cli.summary_file import write_summary_file
    from tideover.store.event_log import iterate_events
    from tideover.store.location import open_store

    try:
        store = open_store(
            settings.store_location, settings.job_name, settings.token, has_long_timeouts=True
        )
        state = read_stored_status(store).state
        if exit_code == EXIT_NOT_FINISHED and state != "stopped":
            print_message(f"--summary {path} was not written: this agent left before the job ended")
        else:
            write_summary_file(
                path, summarize(condense_entries(iterate_events(store, skips_corrupt=True)), state)
            )
    except StoreError as error:  # The exit code must still tell a scheduler how the job stands.
        print_message(f"--summary {path} was not written: {error}")
