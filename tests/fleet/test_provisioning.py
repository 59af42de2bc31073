"""The provisioning policy on a clock that the test sets, its ledger, and its commands."""

import asyncio
import itertools
import json
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tideover.agent.provisioning.commands import CommandResult, run_command
from tideover.agent.provisioning.ledger import Ledger, LedgerStore, Machine
from tideover.agent.provisioning.policy import Policy
from tideover.agent.provisioning.provisioner import Provisioner
from tideover.agent.settings import ProvisioningSettings
from tideover.protocol.messages import StoreHeartbeat
from tideover.protocol.parameters import Parameters
from tideover.protocol.status import JobStatus, NodeStatus
from tideover.store.heartbeats import write_heartbeat
from tideover.store.location import open_store
from tideover.store.rank_logs import RankLogReader

PARAMETERS = Parameters(group_count=2, group_size=1)
PROVISIONING = ProvisioningSettings(
    request_command=("true",),
    release_command=("true",),
    fallback_command=(),
    fallback_delay_seconds=300,
    boot_timeout_seconds=600,
    spare_count=1,
    max_node_count=4,
)
SETTINGS = SimpleNamespace(
    parameters=PARAMETERS, run_id="7", store_location="/store; $(false)", job_name="job"
)


def create_node(name, ranks=(), seconds_to_deadline=None, replica_nodes=()):
    return NodeStatus(
        id=f"{name}-0123abcd",
        pid=1,
        address="",
        failure_domain="",
        ranks=ranks,
        incoming_ranks=(),
        is_coordinator=name == "first",
        replica_nodes=replica_nodes,
        seconds_to_deadline=seconds_to_deadline,
        state_bytes=0,
    )


class Fleet:
    """Starts with one node that was started by hand. Requested machines are m0, m1, ..."""

    def __init__(self, **changes):
        self.policy = Policy(replace(PROVISIONING, **changes), PARAMETERS)
        self.ledger, self.now = Ledger(), 1000.0
        self.nodes = {"first": create_node("first", (0,))}
        self.names = (f"m{index}" for index in itertools.count())

    def advance(self, seconds=0, results=(), cut_off_names=()):
        self.now += seconds
        status = JobStatus(state="running", nodes=tuple(self.nodes.values()))
        self.ledger = self.policy.advance(
            self.ledger, status, results, cut_off_names, self.names, self.now
        )
        return {name: machine.state for name, machine in self.ledger.machines.items()}

    def join(self, *names, **fields):
        self.nodes.update({name: create_node(name, **fields) for name in names})
        return self.advance()

    def fail_requests(self):
        names = list(self.ledger.machines)
        states = self.advance(results=[CommandResult("request", name, "full") for name in names])
        assert states == dict.fromkeys(names, "releasing")
        assert self.advance(results=[CommandResult("release", name) for name in names]) == {}


def test_warned_nodes_are_replaced_within_the_node_limit():
    fleet = Fleet()
    assert fleet.advance() == fleet.advance(60) == {"m0": "requested", "m1": "requested"}
    states = fleet.join("m0", "m1", seconds_to_deadline=120)
    assert states == {"m0": "warned", "m1": "warned", "m2": "requested"}
    del fleet.nodes["m0"]
    assert fleet.advance()["m0"] == "absent"
    assert fleet.advance(11) == {"m0": "releasing", "m1": "warned", "m2": "requested"}
    assert "m3" not in fleet.advance(results=[CommandResult("release", "m0", "denied")])
    assert fleet.ledger.machines["m0"].since == fleet.now + 1
    states = fleet.advance(1, [CommandResult("release", "m0")])
    assert states == {"m1": "warned", "m2": "requested", "m3": "requested"}


def test_draining_node_is_replaced():
    fleet = Fleet()
    fleet.advance()
    fleet.join("m0", "m1")
    fleet.nodes["m0"] = replace(fleet.nodes["m0"], is_draining=True)
    assert fleet.advance() == {"m0": "warned", "m1": "joined", "m2": "requested"}


def test_backoff_doubles_per_round_and_ends_when_a_machine_joins():
    fleet = Fleet()
    fleet.advance()
    for delay_seconds in (1, 2, 4, 8, 16, 32, 60, 60):
        fleet.fail_requests()
        assert fleet.advance(delay_seconds - 0.5) == {}
        assert len(fleet.advance(0.5)) == 2
    fleet.join(*fleet.ledger.machines)
    assert fleet.ledger.failure_count == 0


def test_fallback_follows_its_delay_and_is_not_used_for_spares():
    fleet = Fleet(fallback_command=("true",))
    fleet.advance()
    for seconds, expected in ((299, [False, False]), (2, [True, False])):
        fleet.fail_requests()
        fleet.advance(seconds)
        assert [machine.is_fallback for machine in fleet.ledger.machines.values()] == expected


def test_machine_that_does_not_join_is_released():
    fleet = Fleet()
    fleet.advance()
    fleet.join("m0")
    assert fleet.advance(601) == {"m0": "joined", "m1": "releasing"}


def test_lost_node_is_replaced_at_once_but_kept_while_it_writes_heartbeats():
    fleet = Fleet()
    fleet.advance()
    fleet.join("m0", "m1")
    del fleet.nodes["m0"]
    assert (
        fleet.advance() == fleet.advance(99) == {"m0": "absent", "m1": "joined", "m2": "requested"}
    )
    assert fleet.advance(2, cut_off_names={"m0"})["m0"] == "absent"
    assert fleet.advance()["m0"] == "releasing"


def test_surplus_is_released_only_if_it_is_idle():
    fleet = Fleet()
    fleet.advance()
    fleet.join("m1", "second", "third")
    fleet.join("m0", ranks=(1,), replica_nodes=("m1-0123abcd",))
    assert fleet.advance(101) == {"m0": "joined", "m1": "joined"}
    assert fleet.join("m0", ranks=(1,)) == {"m0": "joined", "m1": "releasing"}


def test_stale_writer_cannot_replace_the_ledger(tmp_path):
    ledger_store = LedgerStore(open_store(str(tmp_path), "job", create=True), "id")
    ledgers = [Ledger({name: Machine("requested", 0.0)}) for name in "abc"]
    assert ledger_store.read() == (0, Ledger())
    for version in range(2):
        assert ledger_store.replace(version, ledgers[version])
        assert not ledger_store.replace(0, ledgers[2])
    assert ledger_store.read() == (2, ledgers[1])


def test_two_coordinators_request_each_machine_once(tmp_path):
    store = open_store(str(tmp_path), "job", create=True)
    request = ("sh", "-c", 'echo "$TIDEOVER_NODE_ID" >> "$0"', str(tmp_path / "requests"))
    provisioning = replace(PROVISIONING, request_command=request)
    provisioners = [Provisioner(provisioning, SETTINGS, store, "id") for _ in range(2)]
    status = JobStatus(state="starting", nodes=(create_node("first"),))

    async def call_store(function, *arguments):
        await asyncio.sleep(0)  # Both read the empty ledger before either writes.
        return function(*arguments)

    async def reconcile_twice():
        context = SimpleNamespace(call_store=call_store)
        for _ in range(2):
            await asyncio.gather(
                *(item.reconcile(context, lambda: status) for item in provisioners)
            )

    asyncio.run(reconcile_twice())
    for provisioner in provisioners:
        provisioner.release_all()  # Only waits for the commands, since the job has not ended.
    names = (tmp_path / "requests").read_text().split()
    assert len(names) == 2
    assert sorted(names) == sorted(LedgerStore(store, "id").read()[1].machines)


@pytest.mark.parametrize("is_alive", [True, False])
def test_new_coordinator_releases_an_absent_machine_only_if_its_heartbeats_have_stopped(
    tmp_path, monkeypatch, is_alive
):
    """CORE-34. The machine has been absent for longer than the grace period."""
    store, now = open_store(str(tmp_path), "job", create=True), 0
    clock = SimpleNamespace(time=lambda: now, monotonic=lambda: now)
    monkeypatch.setattr("tideover.agent.provisioning.provisioner.time", clock)
    ledger_store = LedgerStore(store, "id")
    ledger_store.replace(ledger_store.read()[0], Ledger({"m0": Machine("absent", 0.0)}))
    provisioner, commands = Provisioner(PROVISIONING, SETTINGS, store, "id"), []
    monkeypatch.setattr(provisioner, "_start_command", lambda *command: commands.append(command))
    status = JobStatus(state="recovering", nodes=(create_node("first"),))
    context = SimpleNamespace(call_store=asyncio.to_thread)
    for now in range(10_000, 10_000 + 2 * int(PARAMETERS.failure_timeout_seconds)):
        write_heartbeat(store, StoreHeartbeat("m0-0123abcd", now * is_alive, None, True, ()))
        asyncio.run(provisioner.reconcile(context, lambda: status))
    assert (("release", "m0") in commands) != is_alive


def test_new_coordinator_makes_the_requests_that_were_only_recorded(tmp_path, monkeypatch):
    """KB-47. The first coordinator dies between the record of its requests and their commands."""
    store, clock, commands = open_store(str(tmp_path), "job", create=True), [10_000], []
    virtual_time = SimpleNamespace(time=lambda: clock[0], monotonic=lambda: clock[0])
    monkeypatch.setattr("tideover.agent.provisioning.provisioner.time", virtual_time)
    monkeypatch.setattr(Provisioner, "_start_command", lambda _, kind, name: commands.append(kind))
    status = JobStatus(state="starting", nodes=(create_node("first"),))
    context = SimpleNamespace(call_store=asyncio.to_thread)
    first, second = (Provisioner(PROVISIONING, SETTINGS, store, "id") for _ in range(2))
    asyncio.run(first.reconcile(context, lambda: status))
    assert "request" in commands
    commands.clear()
    while clock[0] < 10_000 + PROVISIONING.boot_timeout_seconds / 2:
        clock[0] += 10
        asyncio.run(second.reconcile(context, lambda: status))
    assert "request" in commands


def test_confirmed_or_running_request_is_not_repeated():
    fleet, status = Fleet(), JobStatus(state="starting", nodes=(create_node("first"),))
    fleet.advance()
    fleet.advance(1, [CommandResult("request", "m0", None)])
    for running_names, expected_names in [({"m1"}, ["m0", "m1"]), ((), ["m0", "m1", "m2"])]:
        arguments = (status, (), (), fleet.names, fleet.now + 100, running_names)
        assert list(fleet.policy.advance(fleet.ledger, *arguments).machines) == expected_names


def test_one_node_releases_all_machines_if_the_coordinator_dies_at_the_end(tmp_path, monkeypatch):
    """KB-47. The first follower's release of `lost` fails, and no other follower repeats it."""
    store, names = open_store(str(tmp_path), "job", create=True), []
    tail = SimpleNamespace(index=9, outcome="finished")
    module = "tideover.agent.provisioning.provisioner"
    monkeypatch.setattr(f"{module}.FINAL_RELEASE_TIMEOUTS", -1)
    monkeypatch.setattr(f"{module}.CommitLog.read_tail", lambda _: tail)

    def release_machine(_, name):
        names.append(name)
        return CommandResult("release", name, "refused" if name != "first" else None)

    monkeypatch.setattr(Provisioner, "_release_with_retries", release_machine)
    machines = dict.fromkeys(("first", "second", "lost"), Machine("joined", 0.0))
    LedgerStore(store, "id").replace(0, Ledger(machines))
    for name in ("first", "second"):
        settings = SimpleNamespace(**vars(SETTINGS), node_id=f"{name}-0123abcd")
        Provisioner(PROVISIONING, settings, store, "id").release_own_machine()
    assert sorted(names[:2]) + names[2:] == ["lost", "second", "first", "second"]


def test_failure_of_the_final_release_is_logged(tmp_path, monkeypatch):
    monkeypatch.setattr("tideover.agent.provisioning.provisioner.FINAL_RELEASE_ATTEMPT_COUNT", 1)
    store = open_store(str(tmp_path), "job", create=True)
    provisioning = replace(PROVISIONING, release_command=("false",))
    Provisioner(provisioning, SETTINGS, store, "id")._release({"m0"})
    [marker] = RankLogReader(store, "id", (), 0.0).read_new_records()
    assert marker.text == "--release-command failed for m0: exit code 1"


def test_command_gets_variables_but_no_token(monkeypatch, capfd):
    monkeypatch.setenv("TIDEOVER_TOKEN", "secret-value")
    script = "import json, os; print(json.dumps(dict(os.environ)))"
    provisioning = replace(PROVISIONING, request_command=(sys.executable, "-c", script))
    assert run_command("request", "m0", provisioning, SETTINGS).error is None
    environment = json.loads(capfd.readouterr().err)
    assert "secret-value" not in environment.values()
    keys = ("NODE_ID", "RUN_ID", "STORE", "JOB")
    assert [environment[f"TIDEOVER_{key}"] for key in keys] == [
        "m0",
        "7",
        "/store; $(false)",
        "job",
    ]


@pytest.mark.parametrize(
    ("command", "timeout_seconds", "expected"),
    [
        (("false",), 200, "exit code 1"),
        (("/missing",), 200, "No such file"),
        (("sleep", "1000"), 0.01, "--boot-timeout"),
    ],
)
def test_command_failure_is_described(command, timeout_seconds, expected):
    provisioning = replace(
        PROVISIONING, release_command=command, boot_timeout_seconds=timeout_seconds
    )
    error = run_command("release", "m0", provisioning, SETTINGS).error
    assert error.startswith("--release-command failed for m0")
    assert expected in error
