"""The `tideover` command. Each command imports the runtime only when it runs."""

import gc
import sys
from typing import Annotated, cast

import typer
from typer.core import TyperGroup

from tideover.cli import (
    agent,
    check,
    checkpoints,
    clean,
    configuration,
    demo,
    doctor,
    export,
    jobs,
    logs,
    metrics,
    migrate,
    operations,
    plan,
    removed,
    report,
    run,
    status,
    store,
    verify,
)
from tideover.cli.options import ProgramCommand
from tideover.errors import TideoverError
from tideover.support.console import print_message
from tideover.support.limits import describe_shortage, limit_thread_reservations

app = typer.Typer(
    help="Keeps tightly coupled simulations running on preemptible machines.",
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode=None,
)
app.command("demo")(demo.run_demo)
app.command("run", cls=ProgramCommand)(run.run_program)
app.command("agent", cls=ProgramCommand)(agent.start_agent)
app.command("migrate", cls=ProgramCommand)(migrate.migrate_job)
app.command("verify", cls=ProgramCommand)(verify.verify_program)
app.command("doctor")(doctor.diagnose_machine)
app.command("jobs")(jobs.list_jobs)
app.command("status")(status.show_status)
app.command("logs")(logs.show_logs)
app.command("checkpoint")(operations.save_checkpoint)
app.command("checkpoints")(checkpoints.list_checkpoints)
app.command("drain")(operations.drain_node)
app.command("stop")(operations.stop_job)
app.command("metrics")(metrics.serve_metrics)
app.command("clean")(clean.clean_job)
app.command("check")(check.check_promises)
app.command("report")(report.write_report)
app.command("export")(export.export_job)
app.command("plan")(plan.plan_job)
app.command("include-directory", hidden=True)(removed.refuse_include_directory)
app.add_typer(store.app, name="store")


def print_version(is_requested: bool) -> None:
    """Print the installed version and exit."""
    if is_requested:
        from importlib.metadata import version

        print(f"tideover {version('tideover')}")
        raise typer.Exit


@app.callback()
def load_configuration(
    context: typer.Context,
    version: Annotated[
        bool,
        typer.Option("--version", callback=print_version, is_eager=True, help="Show the version."),
    ] = False,
) -> None:
    context.default_map = configuration.read_defaults(cast(TyperGroup, context.command))


def main() -> None:
    """Run the command line, and print a `TideoverError` without a traceback."""
    group = cast(TyperGroup, typer.main.get_command(app))
    configuration.bind_variables(group)
    limit_thread_reservations()
    try:
        group.main(prog_name="tideover")
    except TideoverError as error:
        print_message(f"error: {error}")
        sys.exit(1)
    except (OSError, MemoryError, RuntimeError) as error:
        if (shortage := describe_shortage(error)) is None:
            raise
        print_message(f"error: {shortage}")
        sys.exit(1)
    finally:
        gc.freeze()  # The collections at the interpreter's exit would traverse every module.
