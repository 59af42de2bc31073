"""Applies the provisioning policy on the coordinator, and releases all machines at the end."""

import contextlib
import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.structs import replace

from tideover.agent.context import NodeContext
from tideover.agent.provisioning.commands import Action, CommandResult, run_command
from tideover.agent.provisioning.ledger import Ledger, LedgerStore
from tideover.agent.provisioning.policy import Policy, get_backoff_seconds, get_machine_name
from tideover.agent.settings import NodeSettings, ProvisioningSettings
from tideover.errors import StoreError
from tideover.protocol import history
from tideover.protocol.liveness import HeartbeatTracker
from tideover.protocol.status import JobStatus
from tideover.store import heartbeats
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.rank_logs import Marker, RankLogWriter

MAX_CONCURRENT_COMMANDS = 32
FINAL_RELEASE_ATTEMPT_COUNT = 3
# After this many failure timeouts, the coordinator may have died during the final release.
FINAL_RELEASE_TIMEOUTS = 6
# A new coordinator counts the nodes only after this many reconnection times.
SETTLING_RECONNECTIONS = 3
_ENDING_STATES = ("stopping", "stopped", "failed", "finished")


class Provisioner:
    """Runs on every agent, and acts while that agent coordinates."""

    def __init__(
        self, provisioning: ProvisioningSettings, settings: NodeSettings, store: Store, job_id: str
    ) -> None:
        self._provisioning, self._settings, self._store = provisioning, settings, store
        self._policy = Policy(provisioning, settings.parameters)
        self._logs = RankLogWriter(store, job_id)
        self._ledger_store = LedgerStore(store, job_id)
        self._current: tuple[int, Ledger] | None = None
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_COMMANDS)
        self._commands: dict[str, Future[CommandResult]] = {}
        self._heartbeats = HeartbeatTracker(settings.parameters.failure_timeout_seconds)
        # For each absent machine, the tracker's `watched_seconds` at the first read for it.
        self._watched_since: dict[str, float] = {}

    async def run(self, context: NodeContext, get_status: Callable[[], JobStatus | None]) -> None:
        """Provision until cancelled."""
        parameters = self._settings.parameters
        settling_seconds = SETTLING_RECONNECTIONS * parameters.reconnection_seconds
        follower_at = time.monotonic()
        while True:
            await context.ticker.wait(parameters.heartbeat_seconds)
            if get_status() is None:
                follower_at, self._current, self._watched_since = time.monotonic(), None, {}
            elif time.monotonic() - follower_at >= settling_seconds:
                await self.reconcile(context, get_status)

    async def reconcile(
        self, context: NodeContext, get_status: Callable[[], JobStatus | None]
    ) -> None:
        """Record the ledger's next version, then start the commands that it calls for."""
        self._current = self._current or await context.call_store(self._ledger_store.read)
        version, previous = self._current
        cut_off_names = await context.call_store(self._list_cut_off_names, previous)
        status = get_status()
        if status is None or status.state in _ENDING_STATES:
            return
        results = [future.result() for future in self._commands.values() if future.done()]
        free_count = MAX_CONCURRENT_COMMANDS - len(self._commands) + len(results)
        new_names = (f"tideover-{secrets.token_hex(6)}" for _ in range(free_count))
        now = time.time()
        ledger = self._policy.advance(
            previous, status, results, cut_off_names, new_names, now, self._commands
        )
        if ledger != previous:
            if not await context.call_store(self._ledger_store.replace, version, ledger):
                self._current = None
                return
            self._current = version + 1, ledger
        for result in results:
            del self._commands[result.name]
            if result.error:
                context.record(history.Problem(result.error, is_provisioning=True))
        for name, machine in ledger.machines.items():
            if name not in previous.machines:
                self._start_command("fallback" if machine.is_fallback else "request", name)
            elif machine.state == "releasing" and machine.since <= now:
                if self._policy.is_overdue(previous.machines[name], now):
                    message = f"{name} did not join within --boot-timeout, and is released"
                    context.record(history.Problem(message, is_provisioning=True))
                if name not in self._commands:
                    self._start_command("release", name)

    def release_all(self) -> None:
        """Wait for this node's commands. If the job has ended, release every requested machine."""
        self._executor.shutdown()
        try:
            # The ledger is read first, so that it holds no machine of a concurrent resume.
            names = set(self._ledger_store.read()[1].machines)
            tail = CommitLog(self._store).read_tail()
            if tail is not None and tail.outcome is not None:
                own_name = get_machine_name(self._settings.node_id)
                self._release(names - {own_name})
                self._release(names & {own_name})
        except StoreError as error:
            print(f"tideover: requested machines may still be running: {error}", file=sys.stderr)

    def release_own_machine(self) -> None:
        """After the job's end, release this machine unless the coordinator does so in time.

        The first node to do so also releases the machines that have no agent any more.
        """
        name = get_machine_name(self._settings.node_id)
        failure_timeout_seconds = self._settings.parameters.failure_timeout_seconds
        deadline = time.monotonic() + FINAL_RELEASE_TIMEOUTS * failure_timeout_seconds
        with contextlib.suppress(StoreError):
            while name in self._ledger_store.read()[1].machines:
                tail = CommitLog(self._store).read_tail()
                if tail is None or tail.outcome is None:
                    return  # The job was deleted, or a new run has the ledger.
                if time.monotonic() > deadline:
                    if self._claim_final_release(tail.index):
                        self.release_all()
                    else:
                        self._release({name})
                    return
                time.sleep(self._settings.parameters.heartbeat_seconds)

    def _claim_final_release(self, record_index: int) -> bool:
        while True:
            version, ledger = self._ledger_store.read()
            if ledger.final_release_index == record_index:
                return False
            # The ledger's `replace` also succeeds for a second writer of the same bytes.
            claim = replace(ledger, final_release_index=record_index, retry_at=time.time())
            if self._ledger_store.replace(version, claim):
                return True

    def _release(self, names: set[str]) -> None:
        with ThreadPoolExecutor(MAX_CONCURRENT_COMMANDS) as executor:
            results = list(executor.map(self._release_with_retries, names))
        with contextlib.suppress(StoreError):  # The failures are on standard error too.
            self._logs.flush()
        released = {result.name for result in results if not result.error}
        while released:
            version, ledger = self._ledger_store.read()
            kept = {name: item for name, item in ledger.machines.items() if name not in released}
            successor = Ledger(kept, final_release_index=ledger.final_release_index)
            if self._ledger_store.replace(version, successor):
                return

    def _release_with_retries(self, name: str) -> CommandResult:
        for failure_count in range(FINAL_RELEASE_ATTEMPT_COUNT):
            time.sleep(failure_count and get_backoff_seconds(failure_count))
            result = run_command("release", name, self._provisioning, self._settings)
            if not result.error:
                break
            print(f"tideover: {result.error}", file=sys.stderr)
            self._logs.add(Marker(time.time(), result.error))
        return result

    def _list_cut_off_names(self, ledger: Ledger) -> set[str]:
        """Return the absent machines whose heartbeats are not known to have stopped."""
        names = {name for name, machine in ledger.machines.items() if machine.state == "absent"}
        writer_ids = heartbeats.list_heartbeat_writers(self._store) if names else []
        node_ids = [node_id for node_id in writer_ids if get_machine_name(node_id) in names]
        found = heartbeats.read_heartbeats(self._store, node_ids)
        self._heartbeats.observe(found, time.monotonic())
        now = self._heartbeats.watched_seconds
        self._watched_since = {name: self._watched_since.get(name, now) for name in names}
        timeout = self._settings.parameters.failure_timeout_seconds
        new_names = {name for name, since in self._watched_since.items() if now - since < timeout}
        return new_names | {
            get_machine_name(item.node_id) for item in self._heartbeats.list_alive()
        }

    def _start_command(self, action: Action, name: str) -> None:
        self._commands[name] = self._executor.submit(
            run_command, action, name, self._provisioning, self._settings
        )
