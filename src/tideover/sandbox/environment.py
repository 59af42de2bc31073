"""Keeps credentials out of the ranks, whose memory is stored like a core dump."""

import re
from collections.abc import Collection, Mapping

_CREDENTIAL_NAME = re.compile(
    r"(^|_)(TOKEN|SECRET|CREDENTIALS?|AUTH|COOKIE|WEBHOOK|JWT)(_|$)|PASSW(OR)?D|PASSPHRASE"
    r"|(API|ACCESS|PRIVATE|LICEN[CS]E)_?KEY(_ID)?$"
    r"|^TIDEOVER_\w+_COMMAND$"  # The text of a command may hold any secret.
    # The other variables from which the store's clients take keys.
    r"|^AZURE_\w*(KEY|CONNECTION_STRING)$|^GOOGLE_SERVICE_ACCOUNT|_AUTHORIZATION(_|$)",
    re.IGNORECASE,
)
# A name with one of these endings is a credential's, unless its value matches the pattern.
_PARAMETER_VALUES = {
    "_KEY": re.compile(r".{0,15}", re.DOTALL),
    "_PASS": re.compile(r"[-+]?\d*(\.\d*)?([de][-+]?\d+)?|true|false|yes|no", re.IGNORECASE),
    "_PWD": re.compile(r"/.*", re.DOTALL),
}
_URL_CREDENTIALS = re.compile(r"(?<=://)[^/\s]+(?=@)")


def create_rank_environment(
    environment: Mapping[str, str], passed_names: Collection[str] = ()
) -> dict[str, str]:
    """Return `environment` with a placeholder for each credential that is not in `passed_names`."""
    return {
        name: value if name in passed_names else _replace_credentials(name, value)
        for name, value in environment.items()
    }


def list_ambiguous_names(
    environment: Mapping[str, str], passed_names: Collection[str]
) -> list[str]:
    """Return the replaced variables whose names could also be those of parameters."""
    return sorted(
        name
        for name, value in environment.items()
        if value and name not in passed_names and not _CREDENTIAL_NAME.search(name)
        if _has_credential_value(name, value)
    )


def _has_credential_value(name: str, value: str) -> bool:
    return any(
        name.upper().endswith(ending) and not pattern.fullmatch(value)
        for ending, pattern in _PARAMETER_VALUES.items()
    )


def _replace_credentials(name: str, value: str) -> str:
    if value and (_CREDENTIAL_NAME.search(name) or _has_credential_value(name, value)):
        return f"<hidden by tideover; pass it with -x {name}>"
    return _URL_CREDENTIALS.sub(lambda _: f"hidden-by-tideover-pass-it-with--x-{name}", value)
