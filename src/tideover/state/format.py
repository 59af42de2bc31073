"""The stored form of a state: a prefix, raw array bytes, and a typed MessagePack header.

The header holds a tree of values and three tables. An `ArrayRecord` is a view of a `Region`, which
is a range of memory that no other region overlaps. A `Block` is a part of a region whose bytes are
stored. A label identifies an object across processes (see `origins`); 0 means no label.
"""

import struct
from typing import Any, TypeAlias

import msgspec
import numpy as np

from tideover.errors import CorruptDataError
from tideover.support.alignment import round_up

ALIGNMENT = 64
# The data precedes the header, so that its position does not depend on the values in the header.
DATA_START = 64
NO_LABEL = 0
NO_REGION = -1
BIT_GENERATOR_NAMES = ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")

MPI_MODULE = "mpi4py.MPI"
# Format versions 1 and 2 have the MPI objects of this package.
RELEASED_MPI_PACKAGE = "tideover.comm."

_MAGIC = b"TIDEST01"
_PREFIX = struct.Struct("<8sQQ")  # magic and version, header size, data size

Array: TypeAlias = np.ndarray[Any, Any]


class Record(msgspec.Struct, array_like=True, gc=False):
    """Base class of the header's records."""


class Node(Record, tag=True):
    """A value that MessagePack cannot represent exactly by itself."""


class BigInteger(Node):
    data: bytes  # little-endian two's complement


class SurrogateString(Node):
    data: bytes  # UTF-8 with the surrogatepass error handler


class Bytes(Node):
    data: bytes


class Complex(Node):
    real: float
    imag: float


class Scalar(Node):
    dtype_index: int
    data: bytes


class StringScalar(Node):
    """`numpy.str_` or `numpy.bytes_`. An array item would lose trailing NUL characters."""

    value: "Value"


class StructuredScalar(Node):
    """A structured `numpy.void`, which is a view of an array item."""

    array: "Value"


class Tuple(Node):
    items: "list[Value]"


class ArrayReference(Node):
    index: int


class Reference(Node):
    """A further occurrence of the `Mutable` with this index in pre-order."""

    index: int


class Mutable(Node):
    """A value with an identity."""

    label: int


class ByteArray(Mutable):
    data: bytes


class List(Mutable):
    items: "list[Value]"


class Dict(Mutable):
    is_ordered_dict: bool
    keys: "list[Value]"
    values: "list[Value]"


class SeedSequence(Mutable):
    arguments: "Value"


class BitGenerator(Mutable):
    name: str
    state: "Value"
    seed_sequence: "Value"


class Generator(Mutable):
    bit_generator: "Value"


class RandomState(Mutable):
    bit_generator: "Value"
    has_gauss: int
    gauss: float


class Object(Mutable):
    """An object with `state_dict()`. Only one without a label has `attributes`."""

    module_name: str
    class_name: str
    state: "Value"
    attributes: "Value"


class Composite(Node):
    """The named parts of a value without an identity. `kind` names its converter."""

    kind: str
    names: list[str]
    values: "list[Value]"


class MutableComposite(Mutable):
    content: Composite


Value: TypeAlias = (
    bool
    | int
    | float
    | str
    | BigInteger
    | SurrogateString
    | Bytes
    | Complex
    | Scalar
    | StringScalar
    | StructuredScalar
    | Tuple
    | ArrayReference
    | Reference
    | ByteArray
    | List
    | Dict
    | SeedSequence
    | BitGenerator
    | Generator
    | RandomState
    | Object
    | Composite
    | MutableComposite
    | None
)


class SubarrayDtype(Node):
    base: "Dtype"
    shape: tuple[int, ...]


class StructuredDtype(Node):
    names: list[str]
    formats: "list[Dtype]"
    offsets: list[int]
    titles: list[str | None]
    itemsize: int
    aligned: bool


Dtype: TypeAlias = str | SubarrayDtype | StructuredDtype


class ArrayRecord(Record):
    label: int
    dtype_index: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    is_writeable: bool
    region_index: int = NO_REGION  # an array without bytes has no region
    offset: int = 0  # of the first item in the region
    base_label: int = NO_LABEL


class BaseRecord(Record):
    """The position in its region of a labelled base array."""

    label: int
    offset: int
    byte_count: int


class Region(Record):
    byte_count: int
    misalignment: int  # the start address modulo the largest alignment of the region's dtypes
    bases: list[BaseRecord]
    blocks: "list[Block]"


class Block(Record):
    """Runs of `run_byte_count` bytes on a strided grid, stored without gaps at `data_offset`."""

    array_index: int
    offset: int
    run_byte_count: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    data_offset: int
    byte_count: int


class Header(Record):
    root: Value
    dtypes: list[Dtype]
    arrays: list[ArrayRecord]
    regions: list[Region]


def align_offset(offset: int) -> int:
    return round_up(offset, ALIGNMENT)


class PartName(str):
    """An element of a key path that names a part of a `Composite`."""


def format_path(keys: list[Any]) -> str:
    return "state" + "".join(
        (key and f".{key}") if type(key) is PartName else f"[{key!r}]" for key in keys
    )


def encode_header(header: Header, data_byte_count: int) -> tuple[bytes, bytes]:
    """Return what precedes the data, and what follows it."""
    body = msgspec.msgpack.encode(header)
    return _PREFIX.pack(_MAGIC, len(body), data_byte_count).ljust(DATA_START, b"\0"), body


def create_content(prefix: bytes, header: bytes) -> Array:
    """Return the stored form for a result of `encode_header`, with zeros as its data."""
    data_end = DATA_START + _PREFIX.unpack_from(prefix)[2]
    content = np.zeros(data_end + len(header), np.uint8)
    content.data[:DATA_START], content.data[data_end:] = prefix, header
    return content


def decode_header(buffer: memoryview) -> tuple[Header, Array]:
    """Return the header and a byte view of the data. `buffer` may have trailing bytes."""
    content = np.frombuffer(buffer, np.uint8)
    if content.size < _PREFIX.size:
        raise CorruptDataError(f"an encoded state cannot have only {content.size} bytes")
    magic, header_byte_count, data_byte_count = _PREFIX.unpack_from(buffer)
    if magic != _MAGIC:
        raise CorruptDataError(f"an encoded state starts with {_MAGIC!r}, not {magic!r}")
    data_end = DATA_START + data_byte_count
    header_end = data_end + header_byte_count
    if content.size < header_end:
        raise CorruptDataError(f"the encoded state has {content.size} of its {header_end} bytes")
    try:
        header = msgspec.msgpack.decode(content[data_end:header_end].data, type=Header)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"the encoded state has an invalid header: {error}") from error
    return header, content[DATA_START:data_end]


def encode_dtype(dtype: np.dtype[Any]) -> Dtype:
    """Describe `dtype` exactly, or raise `TypeError` with the reason."""
    if dtype.hasobject:
        raise TypeError(f"the items of dtype {dtype} are pointers; use a fixed-size dtype")
    if dtype.metadata is not None:
        raise TypeError(f"dtype {dtype} has metadata")
    if dtype.isbuiltin == 2 or dtype.kind not in "biufcmMSUV" or dtype.type is np.record:
        raise TypeError(f"dtype {dtype} is not one of NumPy's basic dtypes")
    if dtype.subdtype is not None:
        return SubarrayDtype(encode_dtype(dtype.subdtype[0]), dtype.subdtype[1])
    if dtype.names is None or dtype.fields is None:
        # dtype.str does not distinguish long from long long.
        return dtype.str[0] + dtype.char if dtype.kind in "iu" else dtype.str
    fields: list[Any] = [dtype.fields[name] for name in dtype.names]
    titles = [field[2] if len(field) > 2 else None for field in fields]
    if any(title is not None and type(title) is not str for title in titles):
        raise TypeError(f"dtype {dtype} has a title that is not a string")
    return StructuredDtype(
        [str(name) for name in dtype.names],
        [encode_dtype(field[0]) for field in fields],
        [field[1] for field in fields],
        titles,
        dtype.itemsize,
        dtype.isalignedstruct,
    )


def decode_dtype(description: Dtype) -> np.dtype[Any]:
    specification: Any = description
    if isinstance(description, SubarrayDtype):
        specification = (decode_dtype(description.base), description.shape)
    elif isinstance(description, StructuredDtype):
        specification = msgspec.structs.asdict(description)
        specification["formats"] = [decode_dtype(field) for field in description.formats]
    dtype: np.dtype[Any] = np.dtype(specification)
    if dtype.hasobject:
        raise CorruptDataError(f"the encoded state has an array of dtype {dtype}")
    return dtype
