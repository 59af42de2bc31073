"""Finds or creates the secret that authenticates a job's connections and its file server."""

import os
import secrets
import stat
import tempfile
from contextlib import suppress
from pathlib import Path

from tideover.errors import ConfigurationError

TOKEN_VARIABLE = "TIDEOVER_TOKEN"


def get_default_token_file() -> Path:
    """Return `$XDG_STATE_HOME/tideover/token`, by default under `~/.local/state`."""
    state_directory = Path(os.environ.get("XDG_STATE_HOME", ""))
    if not state_directory.is_absolute():
        state_directory = Path.home() / ".local" / "state"
    return state_directory / "tideover" / "token"


def get_environment_token() -> str | None:
    """Return TIDEOVER_TOKEN, or None if it is unset or blank."""
    return os.environ.get(TOKEN_VARIABLE, "").strip() or None


def load_token(token_file: Path | None = None) -> str | None:
    """Return TIDEOVER_TOKEN, else the token in `token_file`, else that in the default file.

    The default file is read only if `token_file` is None, and None is returned if it does not
    exist. A missing `token_file` is a `ConfigurationError`.
    """
    token = get_environment_token() or _read_token(token_file or get_default_token_file())
    if token is None and token_file is not None:
        raise ConfigurationError(f"the token file {token_file} does not exist")
    return token


def load_or_create_token(token_file: Path | None = None) -> str:
    """Like `load_token`, but create a missing file. Concurrent callers get the same token."""
    path = token_file or get_default_token_file()
    token = get_environment_token() or _read_token(path)
    if token is None:
        _create_token_file(path)
        token = _read_token(path)
    if token is None:
        raise ConfigurationError(f"the token file {path} is a link to a missing file")
    return token


def _create_token_file(path: Path) -> None:
    try:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent, prefix=".token-") as file:
            file.write(secrets.token_urlsafe(32) + "\n")
            file.flush()
            os.fsync(file.fileno())
            with suppress(FileExistsError):
                os.link(file.name, path)
    except OSError as error:
        raise ConfigurationError(
            f"cannot create the token file {path}: {error.strerror}; set {TOKEN_VARIABLE} instead"
        ) from error


def _read_token(path: Path) -> str | None:
    try:
        with path.open(encoding="utf-8-sig") as file:
            status = os.fstat(file.fileno())
            if status.st_uid != os.geteuid():
                raise ConfigurationError(
                    f"the token file {path} belongs to user {status.st_uid}, not {os.geteuid()}"
                )
            if status.st_mode & 0o077:
                raise ConfigurationError(
                    f"the token file {path} is accessible to other users "
                    f"(mode {stat.S_IMODE(status.st_mode):o}): run `chmod 600 {path}`"
                )
            token = file.read().strip()
    except FileNotFoundError:
        return None
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"cannot read the token file {path}: {error}") from error
    if not token:
        raise ConfigurationError(f"the token file {path} is empty")
    return token
