"""Falsifies copies of a correct record, to show that each check can fail."""

import copy

from benchmarks.promise_audit import checks
from benchmarks.promise_audit.fault_checks import MAX_LOSS_SECONDS
from benchmarks.promise_audit.tokens import create_token


def find_operations(record, kind):
    """Return the surviving operations of `kind` that have the first one's key."""
    reports = checks.list_surviving_reports(record)
    found = [item for report in reports for item in report["operations"] if item[0] == kind]
    return [item for item in found if item[1] == found[0][1]]


def lose_message(record):
    find_operations(record, "receive")[-1][0] = "ignored"


def duplicate_message(record):
    first, *others = find_operations(record, "receive")
    next(item for item in others if item[2] != first[2])[2] = first[2]


def reorder_messages(record):
    first, *others = find_operations(record, "receive")
    second = next(item for item in others if item[2] != first[2])
    first[2], second[2] = second[2], first[2]


def repeat_swap(record):
    first, second, *_ = find_operations(record, "swap")
    second[2] = first[2]


def change_read(record):
    find_operations(record, "read")[0][2][0] = create_token()


def keep_undone_append(record):
    record.files["shared.log"] += f"0 {create_token()}\n".encode()


def flip_output_bit(record):
    data = record.files["field.bin"]
    record.files["field.bin"] = data[:-1] + bytes([data[-1] ^ 1])


def publish_undone_write(record):
    record.published_tokens[create_token()] = "slots.bin"


def repeat_line(record):
    record.logged_lines.append(record.logged_lines[0])


def undo_all_work(record):
    for report in checks.list_surviving_reports(record):
        report_id = create_token()
        record.reports[report_id] = report | {"id": report_id}


def add_fault(record, kind, start_time, end_time, ended_pids=()):
    fault = {"kind": kind, "start": start_time, "end": end_time, "ended_pids": ended_pids}
    record.isolated_faults.append(fault)


def end_survivor(record):
    add_fault(record, "notice", 0, 1, ended_pids=[1])


def stall_in_drain(record):
    add_fault(record, "drain", 0, MAX_LOSS_SECONDS + 1)


def repeat_step_after_stop(record):
    report = checks.list_surviving_reports(record)[1]
    record.reports["undone"] = report | {"id": "undone", "time": report["time"] - 0.001}
    add_fault(record, "stop", report["time"] - 0.0005, report["time"] + 1)


def revoke_after_one_loss(record):
    record.log.insert(0, {"kind": "revoke", "checkpoint_id": "1-0-0", "time": 1})
    add_fault(record, "kill", 0, 2)


def report_unrecorded_step(record):
    record.statuses[-1]["committed_step"] = 10**9


def restart_before_saved_step(record):
    record.statuses[-1]["store_step"] = 10**9
    record.events.append({"event": "recovery_finished", "time": float("inf"), "step": 0})


def lose_logged_line(record):
    del record.logged_lines[0]


def lose_printed_line(record):
    for host in record.hosts:
        host["lines"] = [line for line in host["lines"] if line != record.logged_lines[0]]


EXPECTED_PREFIXES = {
    lose_message: "messages",
    duplicate_message: "messages",
    reorder_messages: "messages",
    repeat_swap: "atomicity",
    change_read: "reads",
    keep_undone_append: "P3",
    flip_output_bit: "P3",
    publish_undone_write: "output",
    repeat_line: "lines",
    undo_all_work: "P2",
    end_survivor: "P5",
    stall_in_drain: "P4: drain",
    repeat_step_after_stop: "P4: stop",
    revoke_after_one_loss: "P1: kill",
    report_unrecorded_step: "P1: the status",
    restart_before_saved_step: "P2: a restart",
    lose_logged_line: "lines: logs lacks",
    lose_printed_line: "lines: standard output lacks",
}


def check_falsifications(record):
    """Yield a violation for each falsification of `record` that the checks accept."""
    for falsify, prefix in EXPECTED_PREFIXES.items():
        falsify(falsified := copy.deepcopy(record))
        if not any(text.startswith(prefix) for text in checks.check_record(falsified)):
            yield f"audit: the checks accept the falsification {falsify.__name__}"
