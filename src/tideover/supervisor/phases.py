"""Runs the commands of `--pre` and `--post` in rank 0. See journal/pre-and-post-processing.md.

Each rank is a shell around its program, and the shells synchronize through empty files in a shared
directory. So a checkpoint has the phase like any other state of a program.
"""

import os
import shlex
import shutil
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from tideover.filesystem.settings import PHASE_DIRECTORY
from tideover.sandbox.settings import RUNTIME_DIRECTORY
from tideover.supervisor.messages import GroupSettings
from tideover.support.exits import describe_exit

SHELL = "/bin/sh"
_SHELL_VARIABLES = ("IFS", "OPTIND", "PPID")  # A POSIX shell sets these at its start.
_NICE = shutil.which("nice", path=os.defpath) or "nice"
_SETSID = shutil.which("setsid", path=os.defpath) or "setsid"
# Exists from the start of a command until its success, with its option and then its exit status.
_RESULT_PATH = Path(RUNTIME_DIRECTORY, "phase")
# The text of `--post` is in no process until it starts, so a resume can correct it.
_PENDING_PATH, _STARTED_PATH = (Path(RUNTIME_DIRECTORY, name) for name in ("post", "started-post"))
# A variable of the shell may be one of the program's too, so each has a prefix.
_FUNCTIONS = """
wait_until() {{
  tideover_count=0
  until "$@"; do
    if [ $((tideover_count += 1)) -le 20 ]; then command -p sleep 0.1; else command -p sleep 1; fi
  done
}}
wait_for_file() {{ wait_until [ -e "$1" ]; }}
has_group_ended() {{ ! kill -s 0 -- "-$1" 2>/dev/null; }}
run_command() {{
  (unset {variables}; cd {directory} && exec {setsid} {shell} -c -- "$1") </dev/null
}}
run_pending_commands() {{
  set -- 1
  while [ -e {pending} ] && command -p mv -f {pending} {started}; do
    run_command "$(command -p cat {started})"
    set -- $?
  done
  return $1
}}
record_result() {{
  [ $2 = 0 ] || {{ echo "$1 $2" >{result}; exit 1; }}
  command -p rm {result}
}}
"""
# The signal of a crash is passed on, so that the job tries again as it does without the shell.
_PROGRAM = """
"$@" || {
  set -- $?
  case $1 in 132|134|135|136|137|139) ulimit -c 0; kill -$(($1 - 128)) $$; esac
  exit $1
}
"""


def wrap_command(
    settings: GroupSettings,
    rank: int,
    words: Sequence[str],
    environment: Mapping[str, str],
    rank_variables: Iterable[str],
) -> Sequence[str]:
    """Return what `rank` runs. The commands are serial, so they lack the `rank_variables`."""
    pre_command, post_command = settings.pre_command, settings.post_command
    if not (pre_command or post_command):
        return words
    functions = _FUNCTIONS.format(
        variables=" ".join(rank_variables),
        directory=shlex.quote(settings.files.shared_directories[0]),
        setsid=_SETSID,
        shell=SHELL,
        result=_RESULT_PATH,
        pending=_PENDING_PATH,
        started=_STARTED_PATH,
    )
    lines = [functions]

    def run_after_rank(text: str) -> str:
        """In the background, since the supervisor checks a rank when its first process exits.

        The rank's process group has what the program has left behind, which may still write.
        """
        script = f'{functions}\nwait_until has_group_ended "$1"\n{text}'
        return f"{_SETSID} {SHELL} -c {shlex.quote(script)} tideover $$ &"

    if pre_command and rank:
        lines.append(f"wait_for_file {PHASE_DIRECTORY}/ready")
    elif pre_command:
        lines.append(f"echo --pre >{_RESULT_PATH}; run_command {shlex.quote(pre_command)}")
        lines.append(f"record_result --pre $?; : >{PHASE_DIRECTORY}/ready")
    if not post_command:
        lines.append('exec "$@"')
    elif rank:
        lines += [_PROGRAM, run_after_rank(f": >{PHASE_DIRECTORY}/{rank}")]
    else:
        loop = (
            f"while [ $((tideover_rank += 1)) -lt {settings.rank_count} ]; "
            f"do wait_for_file {PHASE_DIRECTORY}/$tideover_rank; done"
        )
        lines += [_PROGRAM, f"echo --post >{_RESULT_PATH}"]
        text = f"tideover_rank=0; {loop}; run_pending_commands; record_result --post $?"
        lines.append(run_after_rank(text))
    return [SHELL, "-c", "\n".join(lines), "tideover", *_create_env_prefix(environment), *words]


def write_post_command(settings: GroupSettings, *, is_restored: bool) -> None:
    """Make rank 0 run the present `--post`, after any other one that the image has started.

    An image of format version 3 has neither file, since its shell holds the text.
    """
    if settings.group or not settings.post_command:
        return
    text = os.fsencode(settings.post_command)
    if _STARTED_PATH.exists() and _STARTED_PATH.read_bytes() == text:
        _PENDING_PATH.unlink(missing_ok=True)
    elif not is_restored or _STARTED_PATH.exists() or _PENDING_PATH.exists():
        _PENDING_PATH.write_bytes(text)


def _create_env_prefix(environment: Mapping[str, str]) -> list[str]:
    """A shell may drop a variable whose name is no identifier, such as a function of bash."""
    assignments = [
        f"{name}={value}"
        for name, value in environment.items()
        if name in _SHELL_VARIABLES or not (name.isascii() and name.isidentifier())
    ]
    # Without `nice`, `env` would take a program whose path has a `=` for an assignment.
    return ["/usr/bin/env", "--", *assignments, _NICE, "-n0", "--"] if assignments else []


def describe_failure(settings: GroupSettings, *, has_ended: bool) -> str | None:
    """Return how a command has failed, if one has. `has_ended` says that no process is left."""
    if settings.group or not (settings.pre_command or settings.post_command):
        return None
    if has_ended and _PENDING_PATH.exists() and _STARTED_PATH.exists():
        earlier_command = os.fsdecode(_STARTED_PATH.read_bytes())
        return f"--post cannot be changed, since {earlier_command!r} has ended; resume with that"
    try:
        words = _RESULT_PATH.read_text().split()
    except FileNotFoundError:
        return None
    if len(words) < (1 if has_ended else 2):
        return None
    command = settings.pre_command if words[0] == "--pre" else settings.post_command
    ending = describe_exit(int(words[1])) if words[1:] else "was killed"
    return f"the {words[0]} command {command!r} {ending}"
