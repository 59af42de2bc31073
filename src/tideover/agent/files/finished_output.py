"""Compares a finished job's `output/` with the manifests of its output commit."""

from tideover.agent.files.copied_store import is_new_copy
from tideover.agent.files.settings import create_server_settings
from tideover.agent.settings import NodeSettings
from tideover.errors import ConfigurationError
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.file_writer import get_output_key
from tideover.filesystem.publication.manifests import map_in_threads, read_manifests
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.publication.publishers import list_output_sizes
from tideover.filesystem.publication.receipts import read_receipts
from tideover.protocol.records import JobDescription
from tideover.store.base import Store


def check_finished_output(
    store: Store, settings: NodeSettings, job: JobDescription, output_id: str
) -> None:
    """Raise `ConfigurationError` for a file that a backup or a late upload may have left.

    In the directory in which the job has run, the user may have removed and added files.
    """
    prefix, is_copy = f"{get_record_prefix(job.job_id)}/final/{output_id}", is_new_copy(store, job)
    if (manifests := read_manifests(store, prefix, settings.parameters.group_count)) is None:
        if not is_copy:  # `tideover clean` has deleted them.
            return
        raise ConfigurationError(
            f"the job has finished, but its directory is a copy that lacks {prefix}/, so its "
            "output/ may be incomplete; nothing was changed. Copy it again, or run it again with "
            "--fresh."
        )
    tree = OutputTree(
        store, create_server_settings(settings, job.job_id, 0), manifests, {}, lambda _: None
    )
    stored_paths = list_output_sizes(store).keys()
    compared_paths = [path for path in tree.files if is_copy or path in stored_paths]
    results = map_in_threads(
        lambda path: tree.is_stored(get_output_key(path), tree.files[path]), compared_paths
    )
    paths = {path for path, is_stored in zip(compared_paths, results, strict=True) if not is_stored}
    surplus = stored_paths - tree.files.keys()
    paths |= surplus if is_copy else surplus & read_receipts(store, job.job_id).keys()
    if paths:
        raise ConfigurationError(
            f"the job has finished, but its output/ differs from its last commit in {len(paths)} "
            f"files, such as {min(paths)!r}, as after an edit or a backup of the running job; "
            "nothing was changed. Copy it again, or run it again with --fresh."
        )
