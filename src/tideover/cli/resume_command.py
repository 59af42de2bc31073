"""The command line that resumes the job which this process starts."""

import os
import re
import shlex
import sys

from tideover.cli.configuration import list_option_variables
from tideover.sandbox.environment import create_rank_environment

# Stands for the text of `--pre`, `--post` and each `--...-command`, which may hold any secret.
COMMAND_PLACEHOLDER = "COMMAND"
VALUE_PLACEHOLDER = "VALUE"  # Likewise, for a credential that `-x` or `-env` sets.


def format_resume_command(program_word_count: int, run_id: str | None = None) -> str:
    """Return this command line without `--fresh`, and with the run id after `run_id`.

    The last `program_word_count` words are the program and its arguments. An agent's variables
    are left out, since some of them describe its machine.
    """
    from tideover.cli.program_options import locate_stdin  # It imports the whole runtime.

    name, *words = sys.argv[1:] or [""]
    program_index = len(words) - program_word_count
    words = _hide_credentials(words)
    options = iter(words[:program_index])
    kept = ["--run-id", _get_next_run_id(run_id)] if run_id else []
    for word in options:
        option = word.partition("=")[0]
        is_command = re.fullmatch(r"--(pre|post|[a-z-]+-command)", option)
        if (is_command or option == "--run-id") and word == option:
            next(options, None)
        if is_command:
            kept += [option, COMMAND_PLACEHOLDER]
        elif option not in ("--run-id", "--fresh"):
            kept.append(word)
    option_variables = list_option_variables() if name == "run" else ()
    variables = [
        f"{key}={shlex.quote(value)} "
        for key, value in sorted(os.environ.items())
        if key in option_variables and not key.endswith(("_COMMAND", "_EXPORT", "_PRE", "_POST"))
    ]
    command = shlex.join(["tideover", name, *kept, *words[program_index:]])
    text = f"cd {shlex.quote(os.getcwd())} && {''.join(variables)}{command}"
    if (stdin_path := locate_stdin()) not in (None, os.devnull):
        text += f" < {shlex.quote(stdin_path or '')}"
    return text.encode(errors="backslashreplace").decode()


def _hide_credentials(words: list[str]) -> list[str]:
    hidden = words.copy()
    for index, word in enumerate(words):
        if index >= 2 and words[index - 2] in ("-env", "-genv"):
            prefix, name, value = "", words[index - 1], word
        elif match := re.fullmatch(r"((?:-x|--export=)?([^=]+)=)(.*)", word, re.DOTALL):
            prefix, name, value = match.groups()
        else:
            continue
        if create_rank_environment({name: value})[name] != value:
            hidden[index] = prefix + VALUE_PLACEHOLDER
    return hidden


def _get_next_run_id(run_id: str) -> str:
    prefix = run_id.rstrip("0123456789")
    return f"{prefix}{int(run_id[len(prefix) :]) + 1}" if prefix != run_id else f"{run_id}-2"
