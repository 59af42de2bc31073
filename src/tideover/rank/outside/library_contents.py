"""Reads, writes and compares the content of libraries' objects that programs change in place."""

import contextlib
import copy
import filecmp
import logging
import operator
import os
import sys
from collections.abc import Callable
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside import numba_contents as numba
from tideover.rank.outside.pandas_views import are_same_tables, put_table
from tideover.state.value_digests import compute_value_digest

# A read or a write of a lazy xarray variable replaces the `array` of these.
_CACHING_WRAPPERS = ("CopyOnWriteArray", "MemoryCachedArray", "NumpyIndexingAdapter")
_NUMBA_MODULES = (
    "numba.experimental.jitclass.boxing",
    "numba.typed.typeddict",
    "numba.typed.typedlist",
)


class ContentAccess(NamedTuple):
    """`put` inverts `get`. It is None if a change can only be noticed."""

    get: Callable[[Any], Any]
    put: Callable[[Any, Any], object] | None
    is_same: Callable[[Any, Any], bool]


def find_content_access(value: Any) -> ContentAccess | None:
    """Return None for a type that has no entry here. This imports no library."""
    kind: Any = type(value)
    package, name = str(kind.__module__).partition(".")[0], kind.__name__
    if package == "pandas" and name in ("DataFrame", "Series"):
        return ContentAccess(kind.copy, put_table, are_same_tables)
    if package == "PIL" and hasattr(kind, "putpixel") and vars(value).get("fp") is None:
        return ContentAccess(_get_pixels, _put_pixels, operator.eq)
    if package == "xarray" and name in ("DataArray", "Dataset"):
        return ContentAccess(_get_xarray, _put_xarray, _is_same_xarray)
    if (package, name) == ("xarray", "Variable") and type(value._data) is np.ndarray:
        return ContentAccess(_get_variable, _put_variable, _is_same_variable)
    if kind.__module__ in _NUMBA_MODULES:
        numba.register_parts(value)
    if kind.__module__ == "numba.experimental.jitclass.boxing":
        return ContentAccess(numba.get_fields, numba.put_fields, numba.is_same_content)
    if kind.__module__ == "numba.typed.typedlist":
        return ContentAccess(numba.get_typed_items, numba.put_typed_items, numba.is_same_content)
    if kind.__module__ == "numba.typed.typeddict":
        return ContentAccess(numba.get_typed_pairs, numba.put_typed_pairs, numba.is_same_content)
    if kind is Element:
        return ContentAccess(get_xml_parts, _put_xml_parts, operator.eq)
    if (package, name) == ("sqlite3", "Connection") and _is_memory_database(value):
        return ContentAccess(_serialize_database, _deserialize_database, operator.eq)
    if package in ("_hashlib", "_blake2") and hasattr(value, "digest") and value.digest_size:
        return ContentAccess(lambda hasher: [hasher.digest()], None, operator.eq)
    return None


def list_xarray_data(value: Any) -> dict[Any, Any]:
    """Return the data without indexes. The public attribute would load it from its file."""
    variables = list_xarray_variables(value).items()
    return {key: _find_data(item._data) for key, item in variables if key not in value.xindexes}


def list_xarray_variables(value: Any) -> dict[Any, Any]:
    """Return the variables and the coordinates of a `DataArray` or a `Dataset`."""
    is_array = type(value).__name__ == "DataArray"
    return {"": value.variable, **value.coords.variables} if is_array else dict(value.variables)


def _find_data(data: Any) -> Any:
    """Return the array that a lazy variable has cached, or else its reader."""
    while type(data).__name__ in _CACHING_WRAPPERS:
        data = data.array
    return data


def _copy_xarray(value: Any) -> Any:
    duplicate = value.copy(deep=False)
    for variable in list_xarray_variables(duplicate).values():
        variable._data = _copy_wrappers(variable._data)
    return duplicate


def _copy_wrappers(data: Any) -> Any:
    if type(data).__name__ in _CACHING_WRAPPERS:
        data = copy.copy(data)
        data.array = _copy_wrappers(data.array)
    return data


def list_loaded_variables(value: Any) -> dict[Any, Any]:
    """Return the variables with a plain array. A dataset shares them with its data arrays."""
    variables = list_xarray_variables(value).items()
    return {key: item for key, item in variables if type(item._data) is np.ndarray}


def _get_xarray(value: Any) -> tuple[Any, dict[Any, Any]]:
    return _copy_xarray(value), list_loaded_variables(value)


def _put_xarray(value: Any, content: Any) -> None:
    source, variables = content if type(content) is tuple else (content, {})  # Format version 1.
    duplicate = _copy_xarray(source)
    for name in {*type(value).__slots__} - {"__weakref__", "_cache"}:
        object.__setattr__(value, name, object.__getattribute__(duplicate, name))
    if type(value).__name__ == "Dataset":
        value._variables.update(variables)
    else:
        value._variable = variables.get("", value._variable)
        value._coords.update(item for item in variables.items() if item[0] != "")


def select_imported_xarray(
    initial: Any, saved: Any, name: str, refuse_import: Callable[[str], None]
) -> Any:
    """Return the content `saved`, or `initial` if that reads lazily from another file.

    Files of one name are compared. `refuse_import` gets a message if the source's is missing, and
    the loaded variables are not those of the new file.

    Raises:
        ProgramError: The files differ, and steps have assigned variables.
    """
    if not (_is_xarray_content(initial) and _is_xarray_content(saved)):
        return saved
    is_lazy = any(type(data) is not np.ndarray for data in list_xarray_data(initial[0]).values())
    saved_paths, new_names = list_dataset_paths(saved[0]), set()
    for path in sorted(list_dataset_paths(initial[0]) - saved_paths) if is_lazy else ():
        file_name = os.path.basename(path)
        originals = sorted(item for item in saved_paths if os.path.basename(item) == file_name)
        try:
            if not any(filecmp.cmp(item, path, shallow=False) for item in originals):
                new_names.add(path)
        except OSError:
            if not _has_same_loaded_data(saved[0], initial[0]):
                refuse_import(
                    f"{name} now reads {path}, whose values are not the checkpoint's, and "
                    f"{originals[0]} cannot be compared with it. Make the source's file readable"
                )
    if not new_names:
        return saved
    variables, initial_variables = map(list_xarray_variables, (saved[0], initial[0]))
    initial_data = list_xarray_data(initial[0])
    if variables.keys() - initial_variables.keys() or any(
        not variables[key].encoding and data is not initial_data.get(key)
        for key, data in list_xarray_data(saved[0]).items()
    ):
        raise ProgramError(
            f"--restart-from: {name} now reads {min(new_names)}, but the checkpoint has variables "
            "that are not that file's. Open the source's file, or use another name for this one"
        )
    return initial


def _is_xarray_content(content: Any) -> bool:
    kind = type(content[0] if type(content) is tuple and len(content) == 2 else None)
    return kind.__module__.startswith("xarray.") and kind.__name__ in ("DataArray", "Dataset")


def _has_same_loaded_data(saved: Any, initial: Any) -> bool:
    """Compare the arrays of `saved` with the variables that `initial` has not loaded."""
    variables, initial_data = list_xarray_variables(saved), list_xarray_data(initial)
    initial_variables = list_xarray_variables(_copy_xarray(initial))
    return all(
        variables[key].equals(initial_variables[key])
        for key, data in list_xarray_data(saved).items()
        if type(data) is np.ndarray and type(initial_data.get(key, data)) is not np.ndarray
    )


def list_dataset_paths(value: Any) -> set[str]:
    """Return the files that `value` reads, if it is an object of xarray or netCDF4."""
    package, name = str(type(value).__module__).partition(".")[0], type(value).__name__
    if package == "xarray" and name in ("DataArray", "Dataset"):
        owners = (value, *list_xarray_variables(value).values())
        return {str(owner.encoding["source"]) for owner in owners if "source" in owner.encoding}
    if package == "netCDF4" and name in ("Dataset", "Group", "Variable"):
        with contextlib.suppress(ReferenceError, RuntimeError, ValueError):
            group = value.group() if name == "Variable" else value
            return {group.filepath()} if group.isopen() else set()
    return set()


def _get_variable(variable: Any) -> tuple[Any, ...]:
    return variable._data, variable.dims, dict(variable.attrs), dict(variable.encoding)


def _put_variable(variable: Any, content: tuple[Any, ...]) -> None:
    variable._data, variable._dims, variable.attrs, variable.encoding = content


def _is_same_variable(first: tuple[Any, ...], second: tuple[Any, ...]) -> bool:
    return first[0] is second[0] and _have_same_digest(first[1:], second[1:])


def _is_same_xarray(content: Any, other_content: Any) -> bool:
    """The arrays and the variables have holders of their own, so only their identities count."""
    (first, variables), (second, other_variables) = content, other_content
    data, other_data = list_xarray_data(first), list_xarray_data(second)
    return (
        list(data) == list(other_data)
        and all(map(operator.is_, data.values(), other_data.values()))
        and all(map(operator.is_, variables.values(), other_variables.values()))
        and list(first.xindexes) == list(second.xindexes)
        and all(first.xindexes[key].equals(second.xindexes[key]) for key in first.xindexes)
        and _have_same_digest(_list_metadata(first), _list_metadata(second))
    )


def _list_metadata(value: Any) -> list[Any]:
    owners = (value, *list_xarray_variables(value).values())
    name = value.name if type(value).__name__ == "DataArray" else None
    dtypes = [str(variable.dtype) for variable in owners[1:]]
    return [name, dtypes, *((owner.attrs, owner.encoding) for owner in owners)]


def _have_same_digest(first: Any, second: Any) -> bool:
    return compute_value_digest(first) == compute_value_digest(second)


def _get_pixels(image: Any) -> tuple[Any, ...] | None:
    """Return None if `image` is a view of other memory, and () if it is closed."""
    try:
        if image.readonly:
            return None
        data = image.tobytes()
    except ValueError:
        return ()
    palette = image.palette and (image.palette.mode, bytes(image.palette.palette))
    return image.mode, image.size, data, palette


def _put_pixels(image: Any, content: tuple[Any, ...] | None) -> None:
    """Write in place, since an `ImageDraw` refers to the image's memory and palette."""
    if content is None or (content and _get_pixels(image) == ()):
        raise RelaunchRequiredError("a step has closed or changed an image since the checkpoint")
    if not content:
        image.close()
        return
    mode, size, data, palette = content
    if image.readonly or (image.mode, image.size) != (mode, size):
        blank = sys.modules["PIL.Image"].new(mode, size)
        vars(image).update(vars(blank), info=image.info)
    image.frombytes(data)
    if palette and mode in ("P", "PA"):
        shared_palette = image.palette
        image.putpalette(palette[1], palette[0])
        if shared_palette:
            vars(shared_palette).update(vars(image.palette))
            image.palette = shared_palette


def get_image_file(image: Any) -> tuple[Any, ...]:
    """Return the frame of a result of `Image.open`, and its pixels once they can be changed."""
    return image.tell(), None if image.tile else _get_pixels(image)


def put_image_file(image: Any, content: tuple[Any, ...]) -> None:
    """Invert `get_image_file`."""
    frame, pixels = content
    if pixels != () and frame != image.tell():
        image.seek(frame)
    if pixels and image.tile:
        image.load()
    if pixels is not None and get_image_file(image) != content:
        _put_pixels(image, pixels)


def get_netcdf_settings(owner: Any) -> dict[str, tuple[bool, ...]]:
    """Return how each variable of a netCDF4 dataset, group or variable converts its data."""
    return {
        name: (item.always_mask, item.chartostring, item.mask, item.scale)
        for name, item in _list_netcdf_variables(owner).items()
    }


def put_netcdf_settings(owner: Any, settings: dict[str, tuple[bool, ...]]) -> None:
    """Invert `get_netcdf_settings`."""
    for name, variable in _list_netcdf_variables(owner).items():
        if name in settings:
            always_mask, chartostring, mask, scale = settings[name]
            variable.set_always_mask(always_mask)
            variable.set_auto_chartostring(chartostring)
            variable.set_auto_mask(mask)
            variable.set_auto_scale(scale)


def _list_netcdf_variables(owner: Any) -> dict[str, Any]:
    if type(owner).__name__ == "Variable":
        return {"": owner}
    return dict(owner.variables) | {
        f"{group_name}/{name}": variable
        for group_name, group in owner.groups.items()
        for name, variable in _list_netcdf_variables(group).items()
    }


def get_xml_parts(element: Element) -> list[Any]:
    """Return the tag, the attributes, the text, the tail and then the children."""
    return [element.tag, tuple(element.items()), element.text, element.tail, *element]


def _put_xml_parts(element: Element, parts: list[Any]) -> None:
    element.tag, attributes, element.text, element.tail, *children = parts
    element.attrib.clear()
    element.attrib.update(attributes)
    element[:] = children


def build_xml_element(*parts: Any) -> Element:
    """Invert `get_xml_parts`."""
    _put_xml_parts(element := Element(""), [*parts])
    return element


def _is_memory_database(connection: Any) -> bool:
    with contextlib.suppress(connection.Error):  # It is closed, locked or another thread's.
        (cursor := connection.cursor()).row_factory = None
        return not cursor.execute("PRAGMA database_list").fetchone()[2]
    return False


def _serialize_database(connection: Any) -> tuple[bytes, bool] | None:
    """Return the pages and whether a transaction is open, or None for a closed `connection`."""
    try:
        return connection.serialize(), connection.in_transaction
    except connection.ProgrammingError:
        return None
    except connection.OperationalError:  # It has no pages.
        return b"", connection.in_transaction


def _deserialize_database(connection: Any, content: tuple[bytes, bool] | None) -> None:
    if content is None:
        connection.close()
        return
    if _serialize_database(connection) is None or not content[0]:
        if _serialize_database(connection) == content:
            return
        raise RelaunchRequiredError("a step has closed or begun a database since the checkpoint")
    connection.rollback()
    # After its own `deserialize`, `serialize` would omit the changes of an open transaction.
    with contextlib.closing(type(connection)(":memory:")) as source:
        source.deserialize(content[0])
        source.backup(connection)
    if content[1]:
        connection.execute("BEGIN")


def get_logging_setup(manager: logging.Manager) -> list[Any]:
    """Return the name and the level of each logger that has a setting, and then its files."""
    items: list[Any] = []
    for name, logger in list_loggers(manager).items():
        handlers = list(filter(_is_saved_handler, logger.handlers))
        if handlers or logger.level:
            items += (name, logger.level, *handlers)
    return items


def put_logging_setup(manager: logging.Manager, items: list[Any]) -> None:
    """Invert `get_logging_setup`. A closed handler opens its file again at its next record."""
    for logger in list_loggers(manager).values():
        for handler in list(filter(_is_saved_handler, logger.handlers)):
            logger.removeHandler(handler)
            if handler not in items and isinstance(handler, logging.FileHandler):
                handler.close()
                handler.mode = "a"
    for item in items:
        if isinstance(item, str):
            logger = logging.getLogger(item)
        elif isinstance(item, int):
            logger.setLevel(item)
        else:
            logger.addHandler(item)
            if item.stream is None:
                item.mode = "a"


def get_logger_filters(is_saved: Callable[[Any], bool], manager: logging.Manager) -> list[Any]:
    """Return a logger's name and a filter in turn, for each filter for which `is_saved` is true."""
    loggers = sorted(list_loggers(manager).items())
    pairs = ((name, item) for name, logger in loggers for item in filter(is_saved, logger.filters))
    return [item for pair in pairs for item in pair]


def put_logger_filters(
    is_saved: Callable[[Any], bool], manager: logging.Manager, items: list[Any]
) -> None:
    """Invert `get_logger_filters`."""
    for logger in list_loggers(manager).values():
        logger.filters[:] = [item for item in logger.filters if not is_saved(item)]
    for name, item in zip(items[::2], items[1::2], strict=True):
        logging.getLogger(name).addFilter(item)


def is_console_handler(handler: logging.Handler) -> bool:
    """Return False if `handler` writes to a file or to another stream of the program."""
    streams = (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)
    return vars(handler).get("stream", sys.stderr) in streams


def _is_saved_handler(handler: logging.Handler) -> bool:
    has_own_stream = type(handler) is logging.StreamHandler and not is_console_handler(handler)
    return has_own_stream or isinstance(handler, logging.FileHandler)


def get_handler_settings(handler: logging.Handler) -> list[Any]:
    """Return the target, the level, the formatter and the filters, or nothing for the console.

    The target is the stream, or for a file whether a delayed one is continued.
    """
    if is_console_handler(handler):
        return []
    fields = vars(handler)
    target = fields["stream"]
    if isinstance(handler, logging.FileHandler):
        target = bool(fields.get("delay") and (target or fields.get("mode") == "a"))
    return [target, handler.level, handler.formatter, *handler.filters]


def put_handler_settings(handler: logging.Handler, items: list[Any]) -> None:
    """Invert `get_handler_settings`."""
    if not items:
        vars(handler)["stream"] = sys.stderr
        return
    target, handler.level, handler.formatter, *handler.filters = items
    if type(target) is not bool:
        vars(handler)["stream"] = target
    elif target:
        vars(handler)["mode"] = "a"


def list_loggers(manager: logging.Manager) -> dict[str, logging.Logger]:
    """Return the loggers by name."""
    loggers = {"": manager.root, **manager.loggerDict}
    return {name: item for name, item in loggers.items() if isinstance(item, logging.Logger)}
