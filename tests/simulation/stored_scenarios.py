"""Scenarios that have failed, as JSON lines, so that a change of the generator does not alter them.

`python -m tests.simulation --save SEED` appends one.
"""

import dataclasses
from pathlib import Path

import msgspec

from tests.simulation.scenarios import Scenario

SCENARIO_PATH = Path(__file__).with_name("failed_scenarios.jsonl")


def load_scenarios():
    return msgspec.json.Decoder(Scenario).decode_lines(SCENARIO_PATH.read_bytes())


def encode_scenario(scenario):
    """Return one line with every field but the infinite ones, which JSON cannot represent."""
    fields = dataclasses.asdict(scenario)
    finite_fields = {name: value for name, value in fields.items() if value != float("inf")}
    return msgspec.json.encode(finite_fields) + b"\n"


def save_scenario(scenario):
    with SCENARIO_PATH.open("ab") as file:
        file.write(encode_scenario(scenario))
