"""Checks that a finished job's output is the result of the command that is started again."""

from tideover.agent.files.finished_output import check_finished_output
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.input_comparison import list_added_names
from tideover.agent.stdin import has_other_stdin
from tideover.archive.released.jobs import is_released_job
from tideover.errors import ConfigurationError
from tideover.filesystem.inputs.changes import list_changed_inputs
from tideover.protocol.records import JobDescription, Record
from tideover.store.base import Store

_ADVICE = "nothing was run. Choose another --job, or discard its output with --fresh."


def check_finished_job(
    store: Store,
    settings: NodeSettings,
    job: JobDescription,
    identity: dict[str, str],
    tail: Record,
) -> None:
    """Raise `ConfigurationError` if an input or the output differs. `identity` is the command's."""
    assert tail.kind == "finish"
    if tail.output is None or is_released_job(job):
        return
    output_id = tail.output.checkpoint_id
    if paths := list_changed_inputs(store, job, output_id):
        raise ConfigurationError(
            f"the job has finished, but {len(paths)} of the files that it read have changed "
            f"since, such as {paths[0]!r}; {_ADVICE}"
        )
    if names := list_added_names(job, identity, settings):
        raise ConfigurationError(
            f"the job has finished, but its --input directories have {len(names)} new files, "
            f"such as {names[0]!r}; nothing was run. Choose another --job, discard its output "
            "with --fresh, or exempt them with --ignore-file."
        )
    if has_other_stdin(store, job, settings):
        raise ConfigurationError(
            f"the job has finished, but it had another standard input; {_ADVICE}"
        )
    check_finished_output(store, settings, job, output_id)
