"""Tells from the source whether a call changes what a checkpoint restores, or needs other ranks.

A restored program must not repeat such a call when it fills a cache again.
"""

import ast
import logging
import re
from collections.abc import Set
from pathlib import Path

from tideover.rank.outside.library_contents import is_console_handler, list_loggers
from tideover.rank.outside.syntax import get_identifier, list_identifiers

_COMMUNICATION = re.compile(
    r"(neighbor_)?i?(all(gather|reduce|toall)|barrier|bcast|exscan|gather|recv|reduce_scatter|scan"
    r"|scatter|[bs]?send|sendrecv|reduce)[vw]?",
    re.IGNORECASE,
)
# Plots, arrays and `functools` have functions of these names too.
_AMBIGUOUS_NAMES = ("gather", "reduce", "scan", "scatter")
_LOGGING_METHODS = ("critical", "debug", "error", "exception", "info", "log", "warning")
_OPENERS = re.compile(r"open\w*|\w*File|Dataset|memmap|netcdf_file")
_WRITE_MODE = re.compile(r"[wax][bt+-]*|rb?\+b?")
# A library's functions that change the program's arrays, files, figures or the saved options.
_CHANGING_FUNCTIONS = re.compile(
    r"copy\w*|fill_diagonal|heap\w+|imsave|imwrite|move|next|place|rc|remove|rename|replace|rmtree"
    r"|unlink|annotate|ax[hv](line|span)|colorbar|contourf?|imshow|pcolor\w*|quiver|text"
)
_IDEMPOTENT_METHODS = ("close", "flush", "mkdir")


def is_communication(call: ast.Call) -> bool:
    """Return whether `call` looks like one that sends or receives a message."""
    name = get_identifier(call.func)
    is_certain = name not in _AMBIGUOUS_NAMES or "comm" in ast.unparse(call.func).lower()
    return is_certain and type(call.func) is ast.Attribute and bool(_COMMUNICATION.fullmatch(name))


def has_effect_besides_result(call: ast.Call) -> bool:
    """Return whether `call` opens a file for writing, or uses a global random generator."""
    match call.func:
        case ast.Attribute(owner, name) if get_identifier(owner) == "random":
            return name.islower() and name != "default_rng"
    arguments = [*call.args, *(item.value for item in call.keywords if item.arg == "mode")]
    modes = (str(item.value) for item in arguments if isinstance(item, ast.Constant))
    is_opener = bool(_OPENERS.fullmatch(get_identifier(call.func)))
    return is_opener and any(map(_WRITE_MODE.fullmatch, modes))


def changes_saved_value(call: ast.Call, unsaved_names: Set[str], output_directory: Path) -> bool:
    """Judge a call whose result is dropped. No restore changes the objects of `unsaved_names`."""
    name = get_identifier(call.func)
    if name in _LOGGING_METHODS:
        loggers = list_loggers(logging.Logger.manager).values()
        handlers = (handler for logger in loggers for handler in logger.handlers)
        return any(_is_reproducible_log(item, output_directory) for item in handlers)
    if not isinstance(call.func, ast.Attribute):
        return bool(_CHANGING_FUNCTIONS.fullmatch(name))
    if unsaved_names.isdisjoint(list_identifiers(call.func.value)):
        return name not in _IDEMPOTENT_METHODS
    return bool(call.args and _CHANGING_FUNCTIONS.fullmatch(name))


def _is_reproducible_log(handler: logging.Handler, output_directory: Path) -> bool:
    """A log that is no output, or that records when the block ran, may show a repetition."""
    fields, formatter = vars(handler), handler.formatter
    path = fields.get("baseFilename") or getattr(fields.get("stream"), "name", None)
    return not (
        is_console_handler(handler)
        or (isinstance(path, str | Path) and not Path(path).is_relative_to(output_directory))
        or (isinstance(formatter, logging.Formatter) and formatter.usesTime())
    )
