"""Seeded faults: isolated ones by direct signals, and overlapping ones in a trace."""

import os
import random
import signal
import time

from benchmarks.promise_audit.recording import Recording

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
SIGNAL_FAULT_COUNT = 2 * len(SIGNAL_FAULTS)
PAUSE_SECONDS = 8
TRACE_SECONDS = 70


def inject_signals(recording: Recording, seed: int) -> None:
    """Apply each of `SIGNAL_FAULTS` twice, always after the recovery from the previous one."""
    generator = random.Random(seed)
    status = wait_for_recovery(recording, set())
    kinds = [kind for _ in range(2) for kind in generator.sample(SIGNAL_FAULTS, len(SIGNAL_FAULTS))]
    for kind in kinds:
        if status is None:
            return
        owners = [node for node in status["nodes"] if node["ranks"]]
        victims = [generator.choice(owners)]
        if kind.endswith("coordinator"):
            victims = [node for node in status["nodes"] if node["is_coordinator"]]
        elif kind == "kill_pair":
            replica_ids = victims[0]["replica_nodes"]
            victims += [node for node in status["nodes"] if node["id"] in replica_ids]
        elif kind == "kill_all":
            victims = status["nodes"]
        pids = [node["pid"] for node in victims]
        fault = {"kind": kind, "node_pids": pids, "start": time.time(), "end": float("inf")}
        recording.faults.append(fault)
        send_signals(recording, kind, pids)
        is_node_kept = kind in ("pause_coordinator", "kill_rank")
        status = wait_for_recovery(recording, set() if is_node_kept else set(pids))
        if status is not None:
            fault["end"] = status["time"]


def send_signals(recording: Recording, kind: str, pids: list[int]) -> None:
    """Apply one fault to the nodes whose agents have `pids`."""
    if kind.startswith("notice"):
        os.kill(pids[0], signal.SIGTERM)
    elif kind == "pause_coordinator":
        os.killpg(pids[0], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.killpg(pids[0], signal.SIGCONT)
    elif kind == "kill_rank":
        record = next(item for item in reversed(recording.records) if item["node_pid"] == pids[0])
        os.kill(record["pid"], signal.SIGKILL)
    elif kind == "kill_all":
        recording.launcher.kill()
        recording.launcher.wait()
        time.sleep(2)
        recording.launch()
    else:
        for pid in pids:
            os.killpg(pid, signal.SIGKILL)


def wait_for_recovery(recording: Recording, departing_pids: set[int]) -> dict | None:
    """Return a status with a ready spare, none of `departing_pids`, and a newer commit."""

    def is_settled(status: dict) -> bool:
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


def create_trace(seed: int) -> dict:
    """Return a trace of overlapping faults of random kinds, selectors and triggers."""
    generator = random.Random(seed)
    events = [
        {"kind": "kill", "trigger": "takeover", "selector": selector, "is_silent": False}
        | {"time_s": generator.uniform(0, TRACE_SECONDS), "trigger_delay_s": generator.random()}
        for selector in ("takeover_source", "takeover_target")
    ]
    events.append({"kind": "kill", "trigger": "final_output", "time_s": 0, "is_silent": False})
    for _ in range(16):
        duration = {"duration_s": generator.uniform(1, 9)}
        event = generator.choice(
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
