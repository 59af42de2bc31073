"""Falsifies copies of a correct record, to show that each check can fail."""

import copy

from benchmarks.promise_audit import checks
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


def end_survivor(record):
    record.notices.append({"start": 0, "end": 0, "ended_pids": [1]})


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
}


def check_falsifications(record):
    """Yield a violation for each falsification of `record` that the checks accept."""
    for falsify, prefix in EXPECTED_PREFIXES.items():
        falsify(falsified := copy.deepcopy(record))
        if not any(text.startswith(prefix) for text in checks.check_record(falsified)):
            yield f"audit: the checks accept the falsification {falsify.__name__}"
