"""The runtime's audit handlers get every event but that of `id`."""

import subprocess
import sys

PROGRAM = """
import sys
from tideover.rank.audit_hooks import add_audit_handler
events = []
add_audit_handler(lambda event, arguments: events.append((1, event)))
add_audit_handler(lambda event, arguments: events.append((2, event)))
id(events)
sys.audit("example")
print(events)
"""


def test_call_of_id_reaches_no_handler():
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True)
    assert output == "[(1, 'example'), (2, 'example')]\n"
