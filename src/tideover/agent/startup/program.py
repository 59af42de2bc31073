"""The user's program, and a description of it that is equal on every compatible node."""

import hashlib
import os
import re
import shlex
from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import starmap
from pathlib import Path

import msgspec

from tideover.agent.startup.executable import is_python, resolve_libraries
from tideover.errors import ConfigurationError
from tideover.protocol.records import SANDBOX_KEY
from tideover.supervisor.messages import RankCommand
from tideover.support.comparison import compute_file_digest

STORE_NAME = "tideover-store"
# The default store, Python's bytecode and a node's own directories.
_GENERATED_DIRECTORY = re.compile(
    rf"{STORE_NAME}|__pycache__|tideover-([0-9a-f]{{32}}|nodes?-\w{{8}})"
)
EXPORTED_KEY_PREFIX = "the value of -x "
EXPORTED_KEY_FORMAT_VERSION = 4  # A job that an earlier format has created lacks those keys.
POST_KEY = "--post"
POST_FILE_FORMAT_VERSION = 4  # The images of an earlier format hold the text of that command.
INPUT_KEY_PATTERN = re.compile(r"input file (?P<index>\d+) \((?P<name>.*)\)", re.DOTALL)


class FurtherCommand(msgspec.Struct, frozen=True):
    """A command after a colon, and the number of its ranks."""

    command: RankCommand
    rank_count: int


class Program(msgspec.Struct, frozen=True, kw_only=True):
    """The command of each rank, and what it can reach. Directories are real paths.

    Attributes:
        target: The absolute path of an executable.
        working_directory: Where `target` starts, or empty for `launch_directory`.
        further_commands: The last ranks run these, in order.
        pre_command: A shell command that runs once before the ranks' programs, or empty.
        post_command: Likewise, after them.
        job_directories: Directories besides `launch_directory` in which the ranks may write.
        secret_paths: The token and key files, which are hidden from the ranks.
        passed_variables: Variables that reach the ranks although they hold a credential.
        exported_variables: The values of those that are no credential or private directory.
        variables: The values that the command line gives to the variables of `target`.
        may_reset_connections: A restore may reset a connection to an outside service.
        stdin_path: The standard input of rank 0, or None for a pipe.
    """

    target: str
    arguments: tuple[str, ...] = ()
    launch_directory: str
    job_directories: tuple[str, ...] = ()
    secret_paths: tuple[str, ...] = ()
    passed_variables: tuple[str, ...] = ()
    exported_variables: dict[str, bytes] = {}
    variables: dict[str, str] = {}
    may_reset_connections: bool = False
    stdin_path: str | None = os.devnull
    working_directory: str = ""
    further_commands: tuple[FurtherCommand, ...] = ()
    pre_command: str = ""
    post_command: str = ""

    def list_commands(self) -> list[RankCommand]:
        """Return the command of `target`, and then the further ones."""
        directory = self.working_directory or self.launch_directory
        first = RankCommand((self.target, *self.arguments), directory, self.variables, 0)
        return [first, *(item.command for item in self.further_commands)]

    def select_command(self, rank: int, rank_count: int) -> RankCommand:
        """Return the command of `rank`, in a job of `rank_count` ranks."""
        for item in reversed(self.further_commands):
            rank_count -= item.rank_count
            if rank >= rank_count:
                return item.command
        return self.list_commands()[0]


def get_default_job_name(program: Program) -> str:
    """Return the stem of the executable or the script, or the module's last component."""
    if is_python(program.target) and len(program.arguments) > 1 and program.arguments[0] == "-m":
        return program.arguments[1].rpartition(".")[2]
    return (_find_script(program.list_commands()[0]) or Path(program.target)).stem


def _find_script(command: RankCommand) -> Path | None:
    """Return the script of a command `python [OPTIONS] SCRIPT`."""
    words = iter(command.words[1:] if is_python(command.words[0]) else ())
    for word in words:
        if not word.startswith("-"):
            return Path(command.working_directory, word)
        if word in ("-W", "-X", "--check-hash-based-pycs"):
            next(words, None)
        elif word == "-" or re.match(r"-[^-WX]*[cm]", word):
            break
    return None


def compute_identity(
    program: Program, input_files: Sequence[Path], log_paths: Container[str] = ()
) -> dict[str, str]:
    """Describe the command, the executable's libraries and the files of `--input`.

    The real paths `log_paths` are no inputs. The file server checks every other file that the ranks
    read. Raise `ConfigurationError` if the program or an input file is missing.
    """
    # An image holds absolute paths.
    identity = {SANDBOX_KEY: shlex.join((program.launch_directory, *program.job_directories))}
    for command in program.list_commands():
        suffix = f" of command {command.index + 1}" if command.index else ""
        items = _describe_command(command, program.launch_directory).items()
        identity |= {key + suffix: value for key, value in items}
    for item in program.further_commands:
        identity[f"-n of command {item.command.index + 1}"] = str(item.rank_count)
    for name, value in program.exported_variables.items():
        identity[EXPORTED_KEY_PREFIX + name] = _hash_value(value)
    phases = {"--pre": program.pre_command, POST_KEY: program.post_command}
    identity |= {option: text for option, text in phases.items() if text}
    inputs = [
        item for item in iterate_inputs(input_files) if os.path.realpath(item[1]) not in log_paths
    ]
    for index, (name, path) in enumerate(inputs, start=1):
        identity[format_input_key(index, name)] = _hash_file(path, "input file")
    return dict(sorted(identity.items()))


def format_input_key(index: int, name: str) -> str:
    """Return the key of an input file in an identity. `INPUT_KEY_PATTERN` matches it."""
    return f"input file {index} ({name})"


def list_input_names(identity: dict[str, str]) -> tuple[str, ...]:
    """Return the names of the input files of `identity`."""
    return tuple(match["name"] for key in identity if (match := INPUT_KEY_PATTERN.fullmatch(key)))


def _describe_command(command: RankCommand, launch_directory: str) -> dict[str, str]:
    target = command.words[0]
    identity = {
        "command": shlex.join(command.words),
        "program file": _hash_file(Path(target), "executable"),
    }
    if command.working_directory != launch_directory:
        identity["-wdir"] = command.working_directory
    if (script := _find_script(command)) and not script.is_dir():
        identity["script"] = _hash_file(script, "script")
    for name, value in command.variables.items():  # A value may be a credential.
        identity[f"-x {name}"] = _hash_value(value.encode())
    for name, path in resolve_libraries(target, command.variables).items():
        identity[f"library {name}"] = _hash_file(path, "library")
    return identity


def describe_differences(expected: dict[str, str], actual: dict[str, str]) -> list[str]:
    """Return one line for each item in which two identities differ.

    An added or removed input file changes the index of every later one. Those are listed only if
    nothing else differs.
    """

    def format_value(value: str | None) -> str:
        return "none" if value is None else f'"{value}"'

    def remove_index(key: str, value: str) -> tuple[str, str]:
        return re.sub(r"^input file \d+", "", key), value

    common = set(starmap(remove_index, expected.items()))
    common &= set(starmap(remove_index, actual.items()))
    changes = expected.items() ^ actual.items()
    keys = {key for key, value in changes if remove_index(key, value) not in common}
    return [
        f"{key}: expected {format_value(expected.get(key))}, found {format_value(actual.get(key))}"
        for key in sorted(keys or dict(changes))
    ]


def _hash_value(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:32]


def _hash_file(path: Path, description: str) -> str:
    """`description` names the file's role in the error message."""
    try:
        return compute_file_digest(path)
    except OSError as error:
        raise ConfigurationError(f"cannot read {description} {path}: {error.strerror}") from error


def is_generated_name(name: str) -> bool:
    """Return whether the relative path `name` is in a directory that running a job creates."""
    return any(map(_GENERATED_DIRECTORY.fullmatch, name.split("/")[:-1]))


def iterate_inputs(paths: Iterable[Path]) -> Iterator[tuple[str, Path]]:
    """Yield each file's name and path. A directory stands for the regular files below it."""
    for path in paths:
        if not path.is_dir():
            yield path.name, path
            continue
        for file in sorted(item for item in _walk_tree(path) if os.path.isfile(item)):
            yield str(file.relative_to(path)), file


def _walk_tree(directory: Path) -> Iterator[Path]:
    for parent, directory_names, names in os.walk(directory, followlinks=True):
        directory_names[:] = (item for item in directory_names if not is_generated_name(f"{item}/"))
        yield from (Path(parent, name) for name in names)
