"""Pillow's images, which programs collect for an animation."""

import importlib
from typing import Any

from tideover.state.converters.base import Converter, Identity, Parts, UnsupportedValueError


def _split_image(image: Any) -> Parts:
    if getattr(image, "n_frames", 1) > 1:
        raise UnsupportedValueError("the image has several frames; keep a copy() of each")
    try:
        data = image.tobytes()
    except (OSError, ValueError, AssertionError, AttributeError) as error:
        raise UnsupportedValueError("the image or its file is closed; keep a copy()") from error
    palette_mode = image.palette.mode if image.palette else None
    return {
        "mode": image.mode,
        "size": image.size,
        "data": data,
        "palette_mode": palette_mode,
        "palette": palette_mode and bytes(image.getpalette(palette_mode)),
        "info": image.info,
        "format": image.format,
    }


def _build_image(parts: Parts, existing: Any) -> Any:
    """An image that was read from a file becomes a plain one with the same `format`."""
    image = importlib.import_module("PIL.Image").frombytes(
        parts["mode"], parts["size"], parts["data"]
    )
    if parts["palette_mode"]:
        image.putpalette(parts["palette"], parts["palette_mode"])
    image.info, image.format = parts["info"], parts["format"]
    if not isinstance(existing, type(image)):
        return image
    existing.load()
    vars(existing).update(vars(image))
    return existing


IMAGE = Converter("PIL.Image", _split_image, _build_image, Identity.OBJECT, read=dict)
