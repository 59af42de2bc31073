"""For each kind of released job: its converter, and the module that starts each of its ranks."""

import pkgutil

from tideover.archive.migration.converter import Converter
from tideover.protocol.records import UpgradeKind

LAUNCHERS: dict[UpgradeKind, str] = {
    "python": "tideover.archive.migration.python_rank",
    "images": "tideover.forwarding",
    "restart_files": "tideover.archive.migration.restart_rank",
}
_CONVERTERS: dict[UpgradeKind, str] = {
    "python": "python_converter:PythonConverter",
    "images": "image_converter:ImageConverter",
    "restart_files": "restart_converter:RestartFileConverter",
}


def get_converter_class(kind: UpgradeKind) -> type[Converter]:
    """Import it now, since the agents of all other jobs need none."""
    converter_class: type[Converter] = pkgutil.resolve_name(f"{__package__}.{_CONVERTERS[kind]}")
    return converter_class
