"""Seeded faults: isolated ones by direct signals, and overlapping ones in a trace."""

import os
import random
import signal
import time

from benchmarks.promise_audit.history import read_log
from benchmarks.promise_audit.recording import Item, LocalRecording

SIGNAL_FAULTS = [
    "notice",
    "notice_coordinator",
    "kill",
    "kill_coordinator",
    "pause_coordinator",
    "kill_rank",
    "kill_pair",
    "kill_all",
]
OPERATOR_FAULTS = [
    "notice_largest",
    "notice_pair",
    "notice_all",
    "drain_coordinator",
    "stop",
    "interrupt",
    "kill_largest",
    "kill_agent",
    "kill_rank",
    "kill_pair",
    "pause_largest",
    "corrupt_store",
]
PAUSE_SECONDS = 8
TRACE_SECONDS = 70


def inject_signals(recording: LocalRecording, seed: int, rounds: list[list[str]]) -> None:
    """Apply each round's faults in random order, each after the recovery from the previous one."""
    generator = random.Random(seed)
    status = wait_for_recovery(recording, set())
    kinds = [kind for items in rounds for kind in generator.sample(items, len(items))]
    for kind in kinds:
        if status is None:
            return
        owners = [node for node in status["nodes"] if node["ranks"]]
        victims = [generator.choice(owners)]
        if kind.endswith("coordinator"):
            victims = [node for node in status["nodes"] if node["is_coordinator"]]
        elif kind.endswith("largest"):
            victims = [max(owners, key=lambda node: node["state_bytes"])]
        elif kind.endswith("pair"):
            replica_ids = victims[0]["replica_nodes"]
            victims += [node for node in status["nodes"] if node["id"] in replica_ids]
        elif kind.endswith("all") or kind in ("stop", "interrupt", "corrupt_store"):
            victims = status["nodes"]
        pids = [node["pid"] for node in victims]
        fault = {"kind": kind, "node_pids": pids, "start": time.time(), "end": float("inf")}
        recording.faults.append(fault)
        if kind.startswith("drain"):
            recording.run_command("drain", victims[0]["id"]).check_returncode()
        else:
            send_signals(recording, kind, pids)
        is_node_kept = kind.startswith(("pause", "kill_rank"))
        status = wait_for_recovery(recording, set() if is_node_kept else set(pids))
        if status is not None:
            fault["end"] = status["time"]


def send_signals(recording: LocalRecording, kind: str, pids: list[int]) -> None:
    """Apply one fault to the nodes whose agents have `pids`."""
    if kind.startswith("notice"):
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
    elif kind == "kill_agent":
        os.kill(pids[0], signal.SIGKILL)
    elif kind.startswith("pause"):
        os.killpg(pids[0], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.killpg(pids[0], signal.SIGCONT)
    elif kind == "kill_rank":
        record = next(item for item in reversed(recording.records) if item["node_pid"] == pids[0])
        os.kill(int(record["pid"].partition("-")[0]), signal.SIGKILL)
    elif kind in ("kill_all", "corrupt_store", "stop", "interrupt"):
        if kind == "stop":
            recording.run_command("stop").check_returncode()
        else:
            recording.launcher.send_signal(signal.SIGINT if kind == "interrupt" else signal.SIGKILL)
        recording.faults[-1]["exit_code"] = recording.launcher.wait()
        time.sleep(2)
        if kind == "corrupt_store":
            recording.faults[-1]["corrupt_step"] = corrupt_newest_checkpoint(recording)
        recording.launch()
    else:
        for pid in pids:
            os.killpg(pid, signal.SIGKILL)


def corrupt_newest_checkpoint(recording: LocalRecording) -> int | None:
    """Flip one bit in the largest piece of the newest store checkpoint, and return its step."""
    for commit in read_log(recording.job_directory)[-1].get("commits", []):
        if commit["level"] == "store":
            paths = recording.job_directory.glob(f"checkpoints/*/{commit['checkpoint_id']}/*.piece")
            path = max(paths, key=lambda path: path.stat().st_size)
            data = bytearray(path.read_bytes())
            data[len(data) // 3] ^= 1
            path.write_bytes(data)
            return int(commit["step"])
    return None


def wait_for_recovery(recording: LocalRecording, departing_pids: set[int]) -> Item | None:
    """Return a status with a ready spare, none of `departing_pids`, and a newer commit."""

    def is_settled(status: Item) -> bool:
        nodes = status["nodes"]
        return (
            status["state"] == "running"
            and any(not node["ranks"] for node in nodes)
            and not any(node["incoming_ranks"] or node["pid"] in departing_pids for node in nodes)
            and all(node["seconds_to_deadline"] is None for node in nodes)
        )

    first = recording.wait_until(is_settled)
    return first and recording.wait_until(
        lambda status: is_settled(status) and status["committed_step"] > first["step"]
    )


def create_trace(seed: int) -> Item:
    """Return a trace of overlapping faults of random kinds, selectors and triggers."""
    generator = random.Random(seed)
    events: list[Item] = [
        {"kind": "kill", "trigger": "takeover", "selector": selector, "is_silent": False}
        | {"time_s": generator.uniform(0, TRACE_SECONDS), "trigger_delay_s": generator.random()}
        for selector in ("takeover_source", "takeover_target")
    ]
    events.append({"kind": "kill", "trigger": "final_output", "time_s": 0, "is_silent": False})
    for _ in range(16):
        duration = {"duration_s": generator.uniform(1, 9)}
        event: Item = generator.choice(
            [
                {"kind": "reclaim", "notice_s": generator.choice([1, 4, 15])},
                {"kind": "reclaim", "notice_s": 15, "count": 3, "spread_s": 2},
                {"kind": "reclaim", "notice_s": 6, "kill_after_s": None},
                {"kind": "kill", "is_silent": generator.random() < 0.4},
                {"kind": "pause", **duration},
                {"kind": "partition", "store_reachable": generator.random() < 0.5, **duration},
                {"kind": generator.choice(["store_outage", "no_capacity"]), **duration},
            ]
        )
        event["time_s"] = generator.uniform(0, TRACE_SECONDS)
        event["selector"] = generator.choice(
            ["random", "coordinator", "rank_zero", "largest_state", "newest", "node_and_replica"]
        )
        if generator.random() < 0.5:
            event["trigger"] = generator.choice(["snapshot", "commit", "store_flush", "restore"])
        events.append(event)
    return {"seed": seed, "boot_delays_s": [0, 2, 0, 5], "events": events}


def create_chain_trace(seed: int) -> Item:
    """Return a trace of chains: faults that each hit the recovery from the previous one."""
    generator = random.Random(seed)

    def create_event(kind: str, selector: str = "random", **fields: object) -> Item:
        if kind == "kill":
            fields["is_silent"] = generator.random() < 0.3
        elif kind == "reclaim":
            fields.setdefault("notice_s", generator.uniform(2, 12))
        else:
            fields["duration_s"] = generator.uniform(3, 10)
        if "trigger" in fields:
            fields["trigger_delay_s"] = generator.choice([0, generator.uniform(0, 0.3)])
        return {"kind": kind, "selector": selector, **fields}

    chains = [
        [
            create_event("kill", "largest_state"),
            create_event("kill", "restore_source", trigger="restore"),
        ],
        [
            create_event("store_outage", trigger="commit"),
            create_event("reclaim", "coordinator"),
            create_event("kill", "rank_zero"),
        ],
        [
            create_event("no_capacity"),
            create_event("kill", "spare"),
            create_event("reclaim", "failure_domain", spread_s=1),
        ],
        [
            create_event("reclaim", "largest_state", notice_s=15),
            create_event("pause", "takeover_target", trigger="takeover"),
        ],
        [
            create_event("reclaim", "rank_zero", kill_after_s=None),
            create_event("partition", "takeover_source", trigger="takeover"),
        ],
        [
            create_event("partition", "coordinator", trigger="commit", store_reachable=True),
            create_event("pause", "newest", trigger="restore"),
        ],
        [
            create_event("store_slowdown", bandwidth_factor=0.02),
            create_event("kill", "node_and_replica", trigger="store_flush"),
        ],
        [create_event("kill", "all", trigger="store_flush"), create_event("reclaim", "newest")],
        [
            create_event("reclaim", "all", spread_s=2),
            create_event("kill", "coordinator", trigger="snapshot"),
        ],
    ]
    generator.shuffle(chains)
    events = [
        event | {"time_s": 4 + 13 * chain_index + 0.3 * index}
        for chain_index, chain in enumerate(chains)
        for index, event in enumerate(chain)
    ]
    events.append(create_event("kill", "rank_zero", trigger="final_output", time_s=0))
    return {"seed": seed, "failure_domain_count": 3, "boot_delays_s": [1, 0, 4], "events": events}
