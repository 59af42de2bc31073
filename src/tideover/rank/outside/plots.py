"""The parts of matplotlib that `object_graph` cannot copy by their attributes.

These are weak references, native objects, and the registries of figures and of shared axes.
"""

import functools
import importlib
import sys
import types
import weakref
from typing import Any, NamedTuple

import numpy as np

from tideover.rank.outside.placeholders import LostValue, create_lost_value

# A program that closes no figure would make each checkpoint larger. pyplot warns at this count.
MAX_UNREFERENCED_FIGURES = 20
_PACKAGE_PREFIXES = ("cycler", "matplotlib.", "mpl_toolkits.")
# These write files, or belong to the process.
_EXCLUDED_CLASSES = frozenset(
    "AbstractMovieWriter Animation BackendRegistry ColorSequenceRegistry ColormapRegistry "  # noqa: SIM905
    "FontManager PdfFile PdfPages Registry XMLWriter".split()
)
_NATIVE_RENDERER_KEY = "_renderer"
_LINKS_KEY = "links outside the attributes"


class WeakPart(NamedTuple):
    """Is restored as `target` if the checkpoint holds that anyway, and as `default` otherwise."""

    target: Any
    default: Any = None


def is_plot_type(kind: type) -> bool:
    """Return whether the instances of `kind` are parts of figures."""
    names = _list_class_names(kind)
    return bool(names) and _EXCLUDED_CLASSES.isdisjoint(names)


def is_artist(value: Any) -> bool:
    kind: type = type(value)
    return "Artist" in _list_class_names(kind)


def detach_links(value: Any, attributes: dict[str, Any]) -> None:
    """Replace the items of `attributes`, a copy of those of `value`, that need `attach_links`."""
    kind: type = type(value)
    names = _list_class_names(kind)
    if "TransformNode" in names:  # Its keys are addresses.
        parents = list(attributes.pop("_parents", {}).values())
        attributes[_LINKS_KEY] = [WeakPart(reference()) for reference in parents]
    elif "CallbackRegistry" in names:
        del attributes["_func_cid_map"]
        attributes[_LINKS_KEY] = [
            (signal, callback_id, *_split_callback(reference))
            for signal, references in list(attributes.pop("callbacks").items())
            for callback_id, reference in list(references.items())
        ]
    elif "Grouper" in names:
        attributes.clear()
        attributes[_LINKS_KEY] = [list(map(WeakPart, group)) for group in value]
    elif "_AxesBase" in names:
        attributes[_LINKS_KEY] = {
            name: list(map(WeakPart, grouper.get_siblings(value)))
            for name, grouper in _list_groupers(value).items()
            if value in grouper
        }
    elif "Triangulation" in names:  # Its first use creates it again.
        attributes["_cpp_triangulation"] = None
    elif "TrapezoidMapTriFinder" in names:
        del attributes["_cpp_trifinder"]
        attributes[_LINKS_KEY] = ()
    elif "RendererAgg" in names:
        native = attributes[_NATIVE_RENDERER_KEY]
        for key in [k for k, x in attributes.items() if getattr(x, "__self__", x) is native]:
            del attributes[key]
        attributes[_LINKS_KEY] = native, np.asarray(native)


def is_link(key: str) -> bool:
    """Return whether `detach_links` has added the attribute `key`."""
    return key == _LINKS_KEY


def attach_links(value: Any) -> None:
    """Invert `detach_links`, once all objects have their attributes."""
    kind: type = type(value)
    names, attributes = _list_class_names(kind), getattr(value, "__dict__", {})
    if (links := attributes.pop(_LINKS_KEY, None)) is None:
        return
    if "TransformNode" in names:
        value._parents = {}
        for parent in _remove_none(links):
            parent.set_children(value)
    elif "CallbackRegistry" in names:
        callbacks: dict[Any, dict[int, Any]] = {}
        for signal, callback_id, function, *owners in links:
            if len(_remove_none(owners)) == len(owners):
                callback = types.MethodType(function, *owners) if owners else function
                callbacks.setdefault(signal, {})[callback_id] = callback
        value.__setstate__(attributes | {"callbacks": callbacks, "_cid_gen": next(value._cid_gen)})
    elif "Grouper" in names:
        value.__init__()
        for group in filter(None, map(_remove_none, links)):
            value.join(*group)
    elif "_AxesBase" in names:
        for name, grouper in _list_groupers(value).items():
            for axes in (value, *(group := _remove_none(links.get(name, [])))):
                grouper.remove(axes)
            if group:
                grouper.join(*group)
    elif "TrapezoidMapTriFinder" in names:
        value.__init__(value._triangulation)
    else:
        _attach_pixels(value, *links)


def invalidate_derived_data(value: Any) -> None:
    """Make matplotlib compute again what `value` has derived from its other attributes."""
    kind: type = type(value)
    names = _list_class_names(kind)
    if "TransformNode" in names:
        value._invalid = value._INVALID_FULL
    elif "Line2D" in names:
        value._invalidx = value._invalidy = True
    elif "_ImageBase" in names:
        value._imcache = None


def list_open_figures() -> dict[int, Any]:
    """Return the managers of pyplot's figures by number. The last is that of the current one."""
    helpers = sys.modules.get("matplotlib._pylab_helpers")
    managers = dict(helpers.Gcf.figs) if helpers and hasattr(helpers, "Gcf") else {}
    for number in list(managers)[:-MAX_UNREFERENCED_FIGURES]:
        manager = managers[number]
        if type(manager) is not types.SimpleNamespace and not manager.canvas.figure.get_label():
            managers[number] = WeakPart(manager, _create_lost_manager(manager))
    return managers


def put_open_figures(managers: dict[int, Any]) -> None:
    """Invert `list_open_figures`."""
    if managers:  # Selecting the back end later could close the figures.
        importlib.import_module("matplotlib.pyplot")._get_backend_mod()
    if helpers := sys.modules.get("matplotlib._pylab_helpers"):
        helpers.Gcf.figs.clear()
        helpers.Gcf.figs.update(managers)


def build_region(extents: tuple[int, ...], pixels: Any) -> Any:
    """Return the result of a canvas's `copy_from_bbox`."""
    renderer = importlib.import_module("matplotlib.backends.backend_agg").RendererAgg(1, 1, 1)
    left, top, right, bottom = extents
    region = renderer.copy_from_bbox(np.array([[left, 1 - bottom], [right, 1 - top]], float))
    np.asarray(region)[...] = pixels
    return region


def _create_lost_manager(manager: Any) -> Any:
    """Return a manager that pyplot can close, and whose figure stops the job at its first use."""
    message = (
        f"checkpoints hold only the {MAX_UNREFERENCED_FIGURES} most recent of pyplot's figures, "
        f"and the program uses figure {manager.num}. Keep it in a variable, or close the others"
    )
    figure = create_lost_value(manager.canvas.figure, message)
    canvas = types.SimpleNamespace(figure=figure, mpl_disconnect=bool)  # `bool` has no effect.
    return types.SimpleNamespace(num=manager.num, canvas=canvas, destroy=bool, _cidgcf=0, show=bool)


def _split_callback(reference: Any) -> tuple[Any, ...]:
    callback = reference()
    if not isinstance(reference, weakref.WeakMethod):
        return (callback,)
    return (callback.__func__, WeakPart(callback.__self__)) if callback else (None, None)


def _attach_pixels(renderer: Any, native: Any, pixels: Any) -> None:
    """The program may have a view of the `native` renderer from step 0."""
    if issubclass(type(native), LostValue):
        native = type(renderer)(renderer.width, renderer.height, renderer.dpi)._renderer
    renderer._renderer = native
    renderer._update_methods()
    np.asarray(native)[...] = pixels


def _list_groupers(axes: Any) -> dict[str, Any]:
    return {"twinned": axes._twinned_axes, **axes._shared_axes}


def _remove_none(items: list[Any]) -> list[Any]:
    return [item for item in items if item is not None]


@functools.lru_cache(maxsize=1024)
def _list_class_names(kind: type) -> list[str]:
    return [x.__name__ for x in kind.__mro__ if str(x.__module__).startswith(_PACKAGE_PREFIXES)]
