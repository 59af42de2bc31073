"""Reads and writes the data, limits and text of matplotlib's objects from set-up.

Only inputs of the drawing are listed, since a cache's key must not be restored without its value.
They are private attributes, because the public getters have effects, such as pending autoscaling.
"""

import copy
import functools
import sys
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.state.codec import encode_state
from tideover.rank.state.value_digests import compute_value_digest

# The key of the number of artists of each class, in the data of an `Axes`.
ARTIST_COUNTS_KEY = "artist counts"
_REMOVED_KEY, _MARGINS_KEY = "is removed", "margins"
_ARTIST_MODULES = {
    "Collection": "collections",
    "Line2D": "lines",
    "Patch": "patches",
    "Text": "text",
}
# The attributes of each class, which its subclasses have too.
_DATA_ATTRIBUTES = {
    "Annotation": "xy",
    "Artist": "_alpha _visible zorder",
    "Axes3D": "azim elev roll",
    "Axis": "_autoscale_on",
    "Bbox": "_ignore _minpos _points",
    "Collection": "_A _edgecolors _facecolors _offsets _offsets3d _original_edgecolor "
    "_original_facecolor _sizes",
    "Ellipse": "_angle _center _height _width",
    "Line2D": "_color _linewidth _markersize _verts3d _xorig _yorig",
    "Normalize": "_vcenter _vmax _vmin",
    "Patch": "_edgecolor _facecolor _original_edgecolor _original_facecolor",
    "Quiver": "U Umask V scale",
    "Rectangle": "_height _width _x0 _y0 angle",
    "Text": "_color _text _x _y",
    "_AxesBase": "_stale_viewlims ignore_existing_data_limits",
    "_ImageBase": "_A _extent",
}
# These hold another of matplotlib's objects, or a list of them.
_PART_ATTRIBUTES = {
    "Artist": "_axes _colorizer _norm _parent_figure",
    "Axis": "label",
    "Colorbar": "ax mappable",
    "Colorizer": "_norm",
    "FigureBase": "_localaxes images lines subfigs texts",
    "ScalarMappable": "_norm",
    "_AxesBase": "_children _left_title _originalPosition _position _right_title _viewLim dataLim "
    "title xaxis yaxis",
    "_ScalarMappable": "_colorizer",
}
_POSITION_ATTRIBUTES = ("_originalPosition", "_position")
_SCALAR_TYPES = (type(None), bool, int, float, str)
_PACKAGE_PREFIXES = ("matplotlib.", "mpl_toolkits.")


def has_plot_data(kind: type) -> bool:
    """Return whether `get_plot_data` applies to the instances of `kind`."""
    return not _DATA_ATTRIBUTES.keys().isdisjoint(_list_class_names(kind))


def is_plot_type(kind: type) -> bool:
    """Return whether `kind` is a part of a figure, and so refers to all others."""
    return not {"Artist", "Colorbar", "Container"}.isdisjoint(_list_class_names(kind))


def list_plot_parts(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Yield an expression and the value of each part of `value`, whose expression is `name`."""
    for key, part in _iterate_attributes(value, _PART_ATTRIBUTES):
        # A layout engine starts from the last positions. A repeated `colorbar` would shrink them.
        if key in _POSITION_ATTRIBUTES and not _has_layout_engine(value.figure):
            continue
        if type(part) is list:
            yield from ((f"{name}.{key}[{index}]", item) for index, item in enumerate(part))
        else:
            yield f"{name}.{key}", part


def get_plot_data(value: Any) -> dict[str, Any]:
    """Return copies of the attributes that a checkpoint can hold."""
    items = _iterate_attributes(value, _DATA_ATTRIBUTES)
    data = {key: _copy_data(item) for key, item in items if _is_savable(item)}
    fields, counts = vars(value), _count_artists(value)
    if _is_removed_without_successor(value):
        data[_REMOVED_KEY] = True
    if "subplotpars" in fields and "_layout_engine" in fields:  # Not a subfigure.
        data[_MARGINS_KEY] = dict(vars(value.subplotpars))
    return data | {ARTIST_COUNTS_KEY: counts} if counts else data


def put_plot_data(value: Any, data: dict[str, Any]) -> None:
    """Invert `get_plot_data`, and invalidate what matplotlib has derived from the old data."""
    if compute_value_digest(get_plot_data(value)) == compute_value_digest(data):
        return
    attributes = {key: _copy_data(item) for key, item in data.items()}
    missing = Counter(attributes.pop(ARTIST_COUNTS_KEY, {})) - Counter(_count_artists(value))
    for class_name in missing.elements():
        _add_placeholder(value, class_name, data[ARTIST_COUNTS_KEY][class_name])
    if attributes.pop(_REMOVED_KEY, False):
        _remove_artist(value)
    if (margins := attributes.pop(_MARGINS_KEY, None)) and margins != vars(value.subplotpars):
        value.subplots_adjust(**margins)
    vars(value).update(attributes)
    kind: type = type(value)
    class_names = _list_class_names(kind)
    if "Line2D" in class_names:
        value._invalidx = value._invalidy = True
    elif "_ImageBase" in class_names:
        value._imcache = None
    elif "Bbox" in class_names:
        value.invalidate()
    elif "Normalize" in class_names:
        value._changed()  # Updates a colorbar.


def list_recreated_classes(owner: Any, artist: Any, *, is_cache: bool) -> list[str]:
    """Return the classes of `owner`'s artists that the program creates again with `artist`.

    The block of a cache may add any others to the same axes, and a colorbar to the figure.
    """
    kind: type = type(artist)
    names = set(_count_artists(owner))
    if not is_cache:
        names.intersection_update(_list_class_names(kind))
    is_owner = getattr(artist, "axes", None) is owner or (is_cache and "_colorbar" in vars(owner))
    return sorted(names if is_owner else names & {"Colorbar"})


def list_artists(value: Any) -> list[Any]:
    """Return one artist in `value` for each class and axes. A `BarContainer` is a tuple."""
    items, visited_ids = [value], set[int]()
    for item in items:  # The list grows.
        if issubclass(type(item), list | tuple | dict) and id(item) not in visited_ids:
            visited_ids.add(id(item))
            items += item.values() if isinstance(item, dict) else item
    artists = (item for item in items if is_plot_type(type(item)))
    return list({(type(item), id(getattr(item, "axes", None))): item for item in artists}.values())


def get_figure(value: Any) -> Any:
    """Return the figure that shows the artist or colorbar `value`, or None."""
    kind: type = type(value)
    return getattr(vars(value).get("ax", value), "figure", None) if is_plot_type(kind) else None


def _is_removed_without_successor(artist: Any) -> bool:
    """A restored process needs `artist` in place of a successor, which the next frame removes."""
    fields = vars(artist)
    siblings = getattr(remove := fields.get("_remove_method"), "__self__", [])
    return bool(
        remove
        and fields.get("_parent_figure", fields.get("figure", 0)) is None
        and type(siblings) is list
        and not any(isinstance(item, type(artist)) for item in siblings)
    )


def _remove_artist(artist: Any) -> None:
    """A colorbar replaces its own artists. The program may still remove the one that it holds."""
    if artist.axes and "_colorbar" not in vars(artist.axes) and artist in artist.axes._children:
        artist.remove()
        artist._remove_method = lambda _: None


def _count_artists(owner: Any) -> dict[str, int]:
    """Omit images, meshes and filled contours, since each frame's covers the previous one."""
    counts = Counter[str]()
    for artist in vars(owner).get("_children", ()):
        kind: type = type(artist)
        if kind.__name__ != "QuadMesh" and vars(artist).get("filled") is not True:
            counts.update(name for name in _list_class_names(kind) if name in _ARTIST_MODULES)
    counts["Legend"] = int(vars(owner).get("legend_") is not None)
    placeholders = vars(owner).get("artists", ())
    expected_counts = (vars(item).get("colorbar_count", 0) for item in placeholders)
    counts["Colorbar"] = max([_count_colorbars(owner), *expected_counts])
    return dict(sorted((+counts).items()))


def _has_layout_engine(figure: Any) -> bool:
    """`tight_layout` leaves a placeholder, which moves nothing."""
    engine = figure and figure.figure.get_layout_engine()
    return type(engine).__name__ in ("ConstrainedLayoutEngine", "TightLayoutEngine")


def _count_colorbars(figure: Any) -> int:
    return sum("_colorbar" in vars(item) for item in vars(figure).get("_localaxes", ()))


def _add_placeholder(owner: Any, class_name: str, saved_count: int) -> None:
    """Stand for an artist that a step has added. The program may remove it, but not draw it."""

    def refuse_use(artist: Any, *_: object) -> None:
        is_recreated = class_name == "Colorbar" and _count_colorbars(owner) >= saved_count
        if artist.get_visible() and not is_recreated:
            raise UnsavedVariableError(
                f"steps have added a {class_name} to a plot from set-up, which no checkpoint can "
                "hold. Keep the data in the state, and plot it after job.run or into a cleared "
                "figure"
            )

    module = sys.modules[f"matplotlib.{_ARTIST_MODULES.get(class_name, 'artist')}"]
    base = getattr(module, class_name if class_name in _ARTIST_MODULES else "Artist")
    method_names = ("draw", "get_path") if class_name == "Patch" else ("draw",)
    kind = type("LostArtist", (base,), dict.fromkeys(method_names, refuse_use))
    placeholder = kind([], []) if class_name == "Line2D" else kind()
    if class_name == "Legend":
        owner.legend_, placeholder._remove_method = placeholder, owner._remove_legend
    else:
        owner.add_artist(placeholder)
    if class_name == "Colorbar":
        placeholder.colorbar_count = saved_count
        placeholder.set_in_layout(False)


@functools.lru_cache(maxsize=1024)
def _list_class_names(kind: type) -> list[str]:
    return [x.__name__ for x in kind.__mro__ if str(x.__module__).startswith(_PACKAGE_PREFIXES)]


def _iterate_attributes(value: Any, table: dict[str, str]) -> Iterator[tuple[str, Any]]:
    kind: type = type(value)
    for class_name in _list_class_names(kind):
        for key in table.get(class_name, "").split():
            if key in vars(value):
                yield key, vars(value)[key]


def _copy_data(item: Any) -> Any:
    return item.copy(order="K") if isinstance(item, np.ndarray) else copy.copy(item)


def _is_savable(item: Any) -> bool:
    try:
        return type(item) in _SCALAR_TYPES or encode_state({"value": item}) is not None
    except ProgramError:
        return False
