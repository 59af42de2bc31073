"""The constants that the client and the server share. The C source gets them as macros.

The channel is one shared mapping, at the same address in every model process. Offsets count from
its start, and a word has 8 bytes.

| Region | Writer | Contents |
|---|---|---|
| Header | both | The words named `*_WORD` |
| Constants | client | The addresses of Open MPI's predefined objects |
| Ranks | server | Slots of (communicator, rank, size), so that queries need no round trip |
| Completions | both | Slots of (request, status), for requests that ended before their wait |
| Offer | server | The record of a predicted receive, its commands and its message |
| Commands | server | What the client executes before the current call returns |
| Queue | client | Records: an opcode and binding, a size, argument words, and inline data |
| Heap | both | Message data, allocated by the server |
"""

# An image holds the client's code, so a later server must speak this protocol to restore it. The
# version also covers the order of `routines.ROUTINES`, to which routines may only be appended.
PROTOCOL_VERSION = 1

CHANNEL_ADDRESS = 0x1000_0000_0000
CHANNEL_SIZE = 1 << 36  # Address space. Only the pages in use take memory.
CONSTANTS_OFFSET = 1 << 12
RANKS_OFFSET = 1 << 13
RANK_SLOT_COUNT = 61
COMPLETIONS_OFFSET = 1 << 14
COMPLETION_SLOT_COUNT = 1024  # Of 4 words. The client clears the first when it takes the request.
OFFER_OFFSET = 3 << 14
OFFER_COMMANDS_OFFSET = OFFER_OFFSET + 128
OFFER_DATA_OFFSET = OFFER_OFFSET + 384
COMMANDS_OFFSET = 1 << 16
QUEUE_OFFSET = 1 << 20
HEAP_OFFSET = 1 << 23
# A deferred call is served at once if the queue has less room than this.
QUEUE_RESERVE_BYTES = 1 << 21
INLINE_LIMIT_BYTES = 1 << 18

QUEUE_END_WORD = 0  # The offset after the last complete record.
TAG_UPPER_BOUND_WORD = 1  # C gets the attribute MPI_TAG_UB as an address.
FIRST_ATTRIBUTE_WORD = 8  # And the other predefined attributes, in 7 words.
# The offset at which the offered record would be written, or 0. If the client is about to send
# that record there, it executes the offer's commands instead, and sets the word to `OFFER_TAKEN`.
OFFER_WORD = 2
OFFER_TAKEN = -1
# The mode of the last OPCODE_FLOAT_MODE, or 0: these bits of MXCSR, those of the x87 control word
# shifted by 16, and bit 32.
FLOAT_MODE_WORD = 3
SSE_MODE_MASK, X87_MODE_MASK = 0xE040, 0x0F00

DOORBELL_DESCRIPTOR = 1000  # An eventfd that wakes the server.
REPLY_DESCRIPTOR = 1001  # A pipe that wakes the client.
EXIT_SERVER_LOST = 70

# A command is 4 words, (kind, address, size, operand), and data padded to words.
COMMAND_RETURN = 0  # Return from the call.
COMMAND_YIELD = 1  # Send OPCODE_YIELD and wait for more commands.
COMMAND_STORE = 2  # Copy the data that follows to `address`.
COMMAND_COPY = 3  # Copy from `operand` to `address`.
COMMAND_GATHER = 4  # Copy runs at `address` plus offsets to `operand`. Data: count, offsets.
COMMAND_SCATTER = 5  # The reverse.
COMMAND_CALL = 6  # Call `address` with the 7 words of data, and then yield.
COMMAND_HOOK = 7  # Call tideover_run_hook, and then yield.

# A record's first word is 2 * opcode + binding. Its second is its size, plus this flag.
RECORD_WAITS = 1
OPCODE_YIELD = 0
OPCODE_REFUSE = 1  # Its data is the name of an unsupported routine.
FIRST_ROUTINE_OPCODE = 2
OPCODE_FLOAT_MODE = 0x1000  # Precedes a reduction. Its word is the mode.

BINDING_C = 0
BINDING_FORTRAN = 1

# The client replaces each binding's special addresses with these. MPI_BOTTOM becomes 0, as does
# an ignored status.
ADDRESS_IN_PLACE = -1
ADDRESS_UNWEIGHTED = -2

# Handles that are not predefined. All are below 4 MiB, so none is the address of an object.
FIRST_OBJECT_HANDLE = 0x1000
COMPLETED_REQUEST = 0x1F_FFFF  # Every standard send gets it, since its data has been copied.
FIRST_CLIENT_REQUEST = 0x20_0000  # The client numbers requests itself, to defer their calls.
CLIENT_REQUEST_COUNT = 0x20_0000
