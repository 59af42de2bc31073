"""Records what the event log omits: each store request, and when a node starts its capture."""

import os
import time
from pathlib import Path
from typing import NamedTuple

from tideover.agent.sandboxes.cuts import SandboxCuts
from tideover.store.directory import DirectoryStore

PATH_VARIABLE = "SCALING_PROBE_PATH"
STORE_METHODS = (
    *("get", "get_stream", "get_size", "list_keys", "list_directories"),
    *("create", "put_stream", "put_guarded", "delete", "delete_prefix"),
)


class Probe(NamedTuple):
    """`kind` is "cut", with a checkpoint id as `subject`, or a store method, with its key."""

    time: float
    kind: str
    subject: str


def install_probes():
    def wrap_method(owner, name, kind, get_subject):
        method = getattr(owner, name)

        def record_call(self, argument, *arguments, **keywords):
            with open(os.environ[PATH_VARIABLE], "ab", buffering=0) as file:
                file.write(f"{time.time()}\t{kind}\t{get_subject(argument)}\n".encode())
            return method(self, argument, *arguments, **keywords)

        setattr(owner, name, record_call)

    wrap_method(SandboxCuts, "start_capture", "cut", lambda request: request.checkpoint_id)
    for name in STORE_METHODS:
        wrap_method(DirectoryStore, name, name, str)


def read_probes(path):
    rows = (line.split("\t") for line in Path(path).read_text().splitlines())
    return [Probe(float(row[0]), *row[1:]) for row in rows]
