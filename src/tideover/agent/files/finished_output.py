"""Compares a finished job's `output/` with the manifests of its output commit."""

from tideover.agent.files.settings import create_server_settings
from tideover.agent.settings import NodeSettings
from tideover.errors import ConfigurationError
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.manifests import map_in_threads, read_manifests
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.publication.publishers import get_output_key, list_output_paths
from tideover.store.base import Store


def check_copied_output(store: Store, settings: NodeSettings, job_id: str, output_id: str) -> None:
    """Raise `ConfigurationError` for any difference: the job may have finished during the copy."""
    prefix = f"{get_record_prefix(job_id)}/final/{output_id}"
    if (manifests := read_manifests(store, prefix, settings.parameters.group_count)) is None:
        raise ConfigurationError(
            f"the job has finished, but its directory is a copy that lacks {prefix}/, so its "
            "output/ may be incomplete; nothing was changed. Copy it again, or run it again with "
            "--fresh."
        )
    tree = OutputTree(
        store, create_server_settings(settings, job_id, 0), manifests, {}, lambda _: None
    )
    results = map_in_threads(
        lambda path: tree.is_stored(get_output_key(path), tree.files[path]), tree.files
    )
    paths = {path for path, is_stored in zip(tree.files, results, strict=True) if not is_stored}
    paths |= list_output_paths(store) - tree.files.keys()
    if paths:
        raise ConfigurationError(
            "the job has finished, but its directory is a copy whose output/ differs from the "
            f"job's last commit in {len(paths)} files, such as {min(paths)!r}; nothing was "
            "changed. Copy it again, or run it again with --fresh."
        )
