"""Everything that one agent process is started with."""

import os

import msgspec

from tideover.agent.startup.program import Program
from tideover.agent.startup.rank_environment import NATIVE_LEVEL
from tideover.archive.migration.options import MigrationOptions
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import ReductionOrder
from tideover.support.checks import Check
from tideover.support.notice_signals import SCHEDULER_SIGNALS


class NoticeSettings(msgspec.Struct, frozen=True, kw_only=True):
    """A cloud's metadata service.

    Attributes:
        source: A key of `notices.sources.SOURCES`.
        url: None for the cloud's own address.
        preemption_seconds: The length of a notice that carries no deadline.
    """

    source: str
    url: str | None
    preemption_seconds: float


class ProvisioningSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The commands that start and delete machines. `fallback_command` may be empty."""

    request_command: tuple[str, ...]
    release_command: tuple[str, ...]
    fallback_command: tuple[str, ...]
    fallback_delay_seconds: float
    boot_timeout_seconds: float
    spare_count: int
    max_node_count: int


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The settings of one agent.

    Attributes:
        input_files: Files that are part of the program's identity.
        log_paths: The real paths that the command writes: its logs, its summary and its store.
        cpu_level: `native`, or the x86-64 level to which the ranks' libraries are pinned.
        cpu_features: The result of `probe_cpu_features` for `cpu_level` on this machine, and the
            job's once the agent has joined it.
        store_location: A directory, `s3://bucket/prefix` or the file server's URL.
        restart_from: The name of the job, in the same store, from which a new job starts.
        restart_step: The step of that job's checkpoint; None for its newest.
        is_state_only: Import although that job's steps have changed more than `state` and files.
        output_umask: The umask of the published output; None leaves it as it is.
        reduction_order: The job's, once the agent has joined it.
        has_piped_stdin: Likewise.
        node_id: Unique in the job's whole history.
        failure_domain: Empty for the one that `notice_source` reports.
        advertised_host: The name or address under which other nodes reach this one.
        work_directory: An existing, private, node-local directory for the ranks' output.
        cache_memory_bytes: The cache's memory budget; None to derive it from free memory.
        cache_directory: Where the cache spills beyond its budget; None for `work_directory`.
        memory_share: The fraction of this machine's memory and disk that the node may use.
        link_bytes_per_second: A cap on the node's piece transfers, in each direction.
        start_index: An outcome in the commit log up to this index belongs to an earlier run. None
            for the tail at the time when the agent starts.
        may_bind: Ranks may be bound to cores.
        run_id: Agents with the same id share the `start_index` of the first of them.
        notify_command: The words of `--notify-command`, or none.
        released_checkpoint_ids: Those from before an upgrade, which the job must not delete.
        checks_output_writers: A release has given each Python rank its own output directory.
        migration: Set under `tideover migrate`.
        resume_command: The command line that `tideover status` shows for a resume.
    """

    program: Program
    input_files: tuple[str, ...] = ()
    log_paths: tuple[str, ...] = ()
    cpu_level: str = NATIVE_LEVEL
    cpu_features: dict[str, str] = msgspec.field(default_factory=dict)
    parameters: Parameters
    store_location: str
    job_name: str
    restart_from: str | None = None
    restart_step: int | None = None
    is_state_only: bool = False
    output_umask: int | None = None
    has_piped_stdin: bool = False
    released_checkpoint_ids: tuple[str, ...] = ()
    checks_output_writers: bool = False
    reduction_order: ReductionOrder = "mpich"
    token: str
    node_id: str
    failure_domain: str
    listen_host: str = "127.0.0.1"
    listen_port: int = 0
    advertised_host: str = "127.0.0.1"
    notice_seconds: float = 120.0
    scheduler_notice_seconds: float | None = None
    work_directory: str
    cache_memory_bytes: int | None = None
    cache_directory: str | None = None
    memory_share: float = 1.0
    link_bytes_per_second: float | None = None
    start_index: int | None = None
    may_bind: bool = True
    ignored_checks: frozenset[Check] = frozenset()
    is_local_node: bool = False  # Its launcher has checked this machine's software.
    ignored_files: tuple[str, ...] = ()
    run_id: str | None = None
    notice_source: NoticeSettings | None = None
    provisioning: ProvisioningSettings | None = None
    notify_command: tuple[str, ...] = ()
    notify_delay_seconds: float = 600.0
    resume_command: str = ""
    migration: MigrationOptions | None = None

    @property
    def is_loopback(self) -> bool:
        """Whether all nodes of the job are on this machine."""
        return self.advertised_host in ("127.0.0.1", "localhost", "::1")

    @property
    def machine_rank_count(self) -> int:
        """The number of the job's ranks that share this machine."""
        return self.parameters.rank_count if self.is_loopback else self.parameters.group_size

    @property
    def piece_count(self) -> int:
        """The number of pieces in a bundle: one for each rank, and one for the group's files."""
        return self.parameters.group_size + 1

    @property
    def hidden_paths(self) -> tuple[str, ...]:
        """The real paths that the ranks must not see."""
        directories = filter(None, (self.work_directory, self.cache_directory))
        return (*self.log_paths, *map(os.path.realpath, directories), *self.program.secret_paths)

    @property
    def job_location(self) -> str:
        """The job's directory or prefix in the store."""
        return f"{self.store_location.rstrip('/')}/{self.job_name}"

    @property
    def output_location(self) -> str:
        """Where the store holds the job's output files."""
        return f"{self.job_location}/output/"


def get_notice_seconds(settings: NodeSettings, signal_number: int) -> float:
    """Return the time from the signal until the end of the node."""
    if signal_number in SCHEDULER_SIGNALS and settings.scheduler_notice_seconds is not None:
        return settings.scheduler_notice_seconds
    return settings.notice_seconds
