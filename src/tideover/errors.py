"""Exceptions that the user sees."""


class TideoverError(Exception):
    """Base class. The message is complete, so the command line prints it without a traceback."""


class ConfigurationError(TideoverError):
    """An option, file or environment is invalid."""


class ProgramError(TideoverError):
    """The user's program broke the contract. A retry would fail in the same way."""


class StoreError(TideoverError):
    """A store request failed or timed out. A failed write may still have taken effect."""


class CorruptDataError(TideoverError):
    """Stored or transferred bytes do not match their digest, size or label."""


class RetryError(TideoverError):
    """The ranks cannot be saved at this instant. A later attempt may succeed."""


class StopTimeoutError(RetryError):
    """A thread has not stopped in time. It may wait in a file call, which is not its own fault."""
