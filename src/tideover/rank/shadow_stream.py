"""The frames that a primary rank sends to its shadow.

CAPTURED comes first, unless the wave is refused. Each STEP is one whole step's receive log. CUT and
DIGEST come in pairs. END gives the reason why nothing follows.
"""

import enum
import struct

HEADER = struct.Struct("<BQ")  # The kind, and the size of the payload.
TIMINGS = struct.Struct("<dd")  # The seconds of a step and of the capture.


class FrameKind(enum.IntEnum):
    CAPTURED = 1
    STEP = 2
    CUT = 3
    DIGEST = 4
    END = 5
