"""Reduction operations, and the encodings of the values that they combine."""

import operator
import pickle
import struct
from collections.abc import Callable
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.output_paths import relocate_pickle
from tideover.rank.mpi.buffers import check_element_types, parse_buffer
from tideover.rank.mpi.datatypes import PAIR_KIND, Datatype
from tideover.rank.mpi.unsupported import OP_ALTERNATIVES, add_unsupported_methods
from tideover.transport.collectives import Collectives, Reduction
from tideover.transport.engine.reductions import KERNEL_ITEM_SIZE, has_kernel
from tideover.transport.engine.schedules import pack_call
from tideover.transport.engine.state import Plan
from tideover.transport.layouts import unpack_view
from tideover.transport.messages import OperationCode, Payload

Combine = Callable[[Any, Any], Any]

# An encoded operand starts with one of these bytes, or with pickle's 0x80.
_FLOAT_MARKER, _FLOAT64_MARKER, _NUMPY_SCALAR_MARKER = range(3)
_MARKED_DOUBLE = struct.Struct("=Bd")
_NUMPY_SCALAR_TYPECHARS = {np.dtype(typechar).type: typechar for typechar in "?bhilqBHILQefgFDG"}


def encode_object(value: Any) -> bytes:
    return relocate_pickle(pickle.dumps(value, pickle.HIGHEST_PROTOCOL), value)


def encode_operand(value: Any) -> bytes:
    """An operation sees a private copy that was encoded once, wherever its operand came from."""
    value_type = type(value)
    # Pickling a NumPy scalar costs more than sending it.
    if value_type is np.float64:
        return _MARKED_DOUBLE.pack(_FLOAT64_MARKER, value)
    if value_type is float:
        return _MARKED_DOUBLE.pack(_FLOAT_MARKER, value)
    if value_type in _NUMPY_SCALAR_TYPECHARS:
        marker = bytes((_NUMPY_SCALAR_MARKER, ord(_NUMPY_SCALAR_TYPECHARS[value_type])))
        return marker + bytes(value.data)
    return encode_object(value)


def decode_operand(operand: bytes) -> Any:
    marker = operand[0]
    if marker == _FLOAT64_MARKER:
        return np.float64(_MARKED_DOUBLE.unpack(operand)[1])
    if marker == _FLOAT_MARKER:
        return _MARKED_DOUBLE.unpack(operand)[1]
    if marker == _NUMPY_SCALAR_MARKER:
        return np.frombuffer(operand[2:], chr(operand[1]))[0]
    return pickle.loads(operand)


def reduce_objects(
    collectives: Collectives, plan: Plan, value: Any, combine: Combine, has_result: bool = True
) -> bytes | None:
    """Run a reduction that has begun, and return its encoded result."""

    def combine_operands(left: bytes, right: bytes) -> bytes:
        return encode_operand(combine(decode_operand(left), decode_operand(right)))

    results = collectives.run_objects(plan, [encode_operand(value)], has_result, combine_operands)
    return results[0] if has_result else None


class Op:
    """A reduction operation. Operands are always combined in rank order."""

    def __init__(
        self,
        code: OperationCode,
        combine_objects: Combine,
        combine_arrays: Combine | None = None,
        dtype_kinds: str = "",
        is_commutative: bool = True,
    ) -> None:
        self.code = self._native = int(code)
        self.is_predefined = code != OperationCode.USER_DEFINED
        self.is_commutative = is_commutative
        self.combine_objects = combine_objects
        self._combine_arrays = combine_arrays
        self._dtype_kinds = dtype_kinds
        self._user_function: Any = None

    @classmethod
    def Create(cls, function: Callable[[Any, Any, Any], Any], commute: bool = False) -> "Op":
        """`function(left, right, datatype)` updates the buffer `right`, or returns an object."""
        operation = cls(
            OperationCode.USER_DEFINED,
            lambda left, right: function(left, right, None),
            is_commutative=commute,
        )
        operation._user_function = function
        return operation

    def __call__(self, x: Any, y: Any) -> Any:
        return self.combine_objects(x, y)

    def __repr__(self) -> str:
        return f"MPI.{OperationCode(self.code).name}"

    def __reduce__(self) -> str | tuple[Any, ...]:
        if self.is_predefined:
            return OperationCode(self.code).name
        return self.Create, (self._user_function, self.is_commutative)

    def Is_commutative(self) -> bool:
        return self.is_commutative

    def Free(self) -> None:
        """An operation holds nothing but Python objects, so there is nothing to release."""

    free = Free

    def Reduce_local(self, inbuf: Any, inoutbuf: Any) -> None:
        (view, input_type), (output, datatype) = parse_buffer(inbuf), parse_buffer(inoutbuf, True)
        check_element_types("Reduce_local", input_type, datatype)
        if len(view) != len(output):
            raise ProgramError(f"inbuf has {len(view)} bytes, but inoutbuf has {len(output)}.")
        left, right = (np.frombuffer(operand, datatype.dtype) for operand in (view, output))
        right[:] = self.get_array_function(datatype)(left, right)
        unpack_view(output)

    def create_reduction(self, datatype: Datatype) -> Reduction:
        """Return the reduction of packed buffers."""
        combine_arrays, dtype = self.get_array_function(datatype), datatype.dtype
        if has_kernel(datatype.element_type, self.code):
            kernel = pack_call(0, datatype.element_type, self.code, 0)
            return Reduction(None, kernel, KERNEL_ITEM_SIZE)

        def combine(left: bytes, right: bytes) -> Payload:
            result = combine_arrays(np.frombuffer(left, dtype), np.frombuffer(right, dtype))
            return pickle.PickleBuffer(result).raw()

        # A user's function may treat the buffer as a whole, so it is not divided.
        return Reduction(combine, 0, dtype.itemsize if self.is_predefined else 0)

    def get_array_function(self, datatype: Datatype) -> Combine:
        """Return the function that combines two one-dimensional arrays of `datatype.dtype`."""

        def call_user_function(left: Any, right: Any) -> Any:
            if not datatype.is_dense:
                return _call_with_gaps(self._user_function, left, right, datatype)
            result = right.copy()
            self._user_function(left.view(np.uint8).data, result.view(np.uint8).data, datatype)
            return result

        if not self.is_predefined:
            return call_user_function
        if self._combine_arrays is None or datatype.kind not in self._dtype_kinds:
            raise ProgramError(
                f"{self!r} is not defined for buffers of {datatype!r}. Use another datatype "
                "(for MAXLOC and MINLOC, a pair such as DOUBLE_INT), Op.Create, or "
                "the lowercase method for Python objects."
            )
        return self._combine_arrays


add_unsupported_methods(Op, OP_ALTERNATIVES)


def _call_with_gaps(function: Any, left: Any, right: Any, datatype: Datatype) -> Any:
    """Call a user's function on buffers that have the datatype's layout. Operands are packed."""
    count = left.nbytes // datatype.size
    size = max(count * datatype.extent, (count - 1) * datatype.extent + datatype.true_ub)
    buffers = [np.zeros(size, np.uint8).data for _ in range(2)]
    for buffer, operand in zip(buffers, (left, right), strict=True):
        view = parse_buffer([buffer, count, datatype], True, False)[0]
        view[:] = pickle.PickleBuffer(operand).raw()
        unpack_view(view)
    function(*buffers, datatype)
    return np.frombuffer(parse_buffer([buffers[1], count, datatype])[0], datatype.dtype)


def _multiply_arrays(left: Any, right: Any) -> Any:
    """NumPy's complex product uses fused multiply-adds on some CPUs, and MPICH's does not."""
    if left.dtype.kind != "c":
        return np.multiply(left, right)
    product = np.empty_like(left)
    product.real = left.real * right.real - left.imag * right.imag
    product.imag = left.real * right.imag + left.imag * right.real
    return product


def _propagate_nan(select: Combine) -> Combine:
    """`max` and `min` keep a NaN only if it is their first operand."""

    def combine(left: Any, right: Any) -> Any:
        is_number = isinstance(right, (float, np.floating, np.ndarray))
        return right if is_number and right != right else select(left, right)

    return combine


def _keep_dtype(function: np.ufunc) -> Combine:
    return lambda left, right: function(left, right).astype(left.dtype)


def _create_location_operation(code: OperationCode, is_better: Combine) -> Op:
    """Of two (value, index) pairs, the better value wins, and then the lower index."""

    def select(left: Any, right: Any) -> Any:
        (left_value, left_index), (right_value, right_index) = left, right
        if is_better(right_value, left_value) or (
            not is_better(left_value, right_value) and right_index < left_index
        ):
            return right_value, right_index
        return left_value, left_index

    def select_items(left: Any, right: Any) -> Any:
        is_tie_won = (right["f0"] == left["f0"]) & (right["f1"] < left["f1"])
        return np.where(is_better(right["f0"], left["f0"]) | is_tie_won, right, left)

    return Op(code, select, select_items, PAIR_KIND)


SUM = Op(OperationCode.SUM, operator.add, np.add, "iufc")
PROD = Op(OperationCode.PROD, operator.mul, _multiply_arrays, "iufc")
MAX = Op(OperationCode.MAX, _propagate_nan(max), np.maximum, "biuf")
MIN = Op(OperationCode.MIN, _propagate_nan(min), np.minimum, "biuf")
LAND = Op(OperationCode.LAND, lambda x, y: bool(x) and bool(y), _keep_dtype(np.logical_and), "biu")
LOR = Op(OperationCode.LOR, lambda x, y: bool(x) or bool(y), _keep_dtype(np.logical_or), "biu")
LXOR = Op(OperationCode.LXOR, lambda x, y: bool(x) != bool(y), _keep_dtype(np.logical_xor), "biu")
BAND = Op(OperationCode.BAND, operator.and_, np.bitwise_and, "biuV")
BOR = Op(OperationCode.BOR, operator.or_, np.bitwise_or, "biuV")
BXOR = Op(OperationCode.BXOR, operator.xor, np.bitwise_xor, "biuV")
MAXLOC = _create_location_operation(OperationCode.MAXLOC, operator.gt)
MINLOC = _create_location_operation(OperationCode.MINLOC, operator.lt)
