"""What one job leaves: its files, its declared state and its printed lines."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import xxhash

from tideover.admin.client import JobClient
from tideover.agent.settings import NodeSettings
from tideover.archive.files import CheckpointFiles
from tideover.archive.reader import StoredJob
from tideover.archive.states import map_states
from tideover.archive.variables import list_variables
from tideover.errors import ConfigurationError
from tideover.protocol.records import Outcome
from tideover.store.location import open_store
from tideover.store.rank_logs import OutputLines, RankLogReader
from tideover.support.comparison import compare_contents, compute_file_digest


@dataclass
class Result:
    """One job, through all of its launches.

    Attributes:
        step_count: The steps that the job completed.
        running_seconds: From the launch of the ranks to the job's end.
        longest_step_seconds: Of the steps after the first.
        has_declared_steps: The program calls `job.run`.
        is_truncated: The job ended before the program's own end.
        files: The digests of the output files, by path.
        state: The digests of the final state's values, by rank and key.
        state_problem: Why the state cannot be read.
        lines: The standard output of each rank, without the lines that a rollback has undone.
        faults: A description of each fault that the job has survived.
        problem: Why the job shows nothing, such as a fault that came too late.
    """

    outcome: Outcome = field(default_factory=lambda: Outcome("stopped"))
    step_count: int = 0
    running_seconds: float = 0.0
    longest_step_seconds: float = 0.0
    has_declared_steps: bool = False
    is_truncated: bool = False
    files: dict[str, str] = field(default_factory=dict)
    state: dict[int, dict[str, str]] = field(default_factory=dict)
    state_problem: str = ""
    lines: dict[int, list[bytes]] = field(default_factory=dict)
    faults: list[str] = field(default_factory=list)
    problem: str = ""

    def read_job(self, node: NodeSettings) -> None:
        """Fill `files`, `state` and `lines` from the job of `node`, which has ended."""
        is_finished = self.outcome.state == "finished"
        self.files = _hash_output(node) if is_finished else _hash_checkpoint_files(node)
        client = JobClient(open_store(node.store_location, node.job_name), None)
        records = RankLogReader(client.store, client.job.job_id).read_new_records()
        printed = [record for record in records if isinstance(record, OutputLines)]
        for record in sorted(printed, key=lambda item: (item.generation, item.first_index)):
            self.lines.setdefault(record.rank, [])[record.first_index :] = record.lines
        if self.has_declared_steps:
            job = StoredJob(node.store_location, node.job_name, None)
            try:
                ranks = list(range(job.rank_count))
                self.state = dict(map_states(job.open_checkpoint(), ranks, _compute_digests))
            except ConfigurationError as error:
                self.state_problem = str(error)


class IgnoredNames:
    """The values of `--ignore`. `*` matches any text, and a name covers its items or files."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self.patterns = list(patterns)
        self._expressions = [
            re.compile(re.escape(text.replace('"', "'")).replace(r"\*", ".*") + r"(?:$|[\[/'])")
            for text in self.patterns
        ]

    def __contains__(self, name: str) -> bool:
        return any(expression.match(name) for expression in self._expressions)


def list_differences(expected: Result, actual: Result, ignored_names: IgnoredNames) -> list[str]:
    """Describe each output file that differs, and each key of the state on its first rank."""
    texts = {
        path: f"output file {path} {problem}"
        for path, problem in compare_contents(expected.files, actual.files).items()
    }
    for rank in sorted(expected.state.keys() & actual.state.keys()):
        for key, problem in compare_contents(expected.state[rank], actual.state[rank]).items():
            texts.setdefault(key, f"rank {rank}: {key} {problem}")
    return [text for name, text in texts.items() if name not in ignored_names]


def _hash_output(node: NodeSettings) -> dict[str, str]:
    directory = Path(node.store_location, node.job_name, "output")
    return {
        str(path.relative_to(directory)): compute_file_digest(path)
        for path in sorted(directory.rglob("*"))
        if path.is_file()
    }


def _hash_checkpoint_files(node: NodeSettings) -> dict[str, str]:
    """Until the finish, `output/` may have a file of an earlier commit than the last."""
    job = StoredJob(node.store_location, node.job_name, None)
    checkpoint = job.open_retained_checkpoint(job.list_retained_commits()[0].checkpoint_id)
    tree, digests = CheckpointFiles(checkpoint).open_output(), {}
    for name, file in sorted(tree.files.items()):
        digest = xxhash.xxh3_128()
        for part in tree.read_file(file):
            digest.update(part)
        digests[name] = digest.hexdigest()
    return digests


def _compute_digests(state: object) -> dict[str, str]:
    return {
        item.key: f"{item.array.dtype} {item.array.shape} "
        + xxhash.xxh3_128_hexdigest(item.array.tobytes())
        for _, item in list_variables(state)
    }
