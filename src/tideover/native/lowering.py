"""Teaches numba the types of `structures`, the declared functions and the primitives."""

import ctypes
import functools
import operator
import typing
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typeconv import Conversion
from numba.core.typing import templates
from numba.extending import (
    lower_builtin,
    lower_cast,
    lower_getattr_generic,
    lower_setattr_generic,
    models,
    register_model,
)

from tideover.native import functions
from tideover.native.structures import Array, Structure, ValueType, get_fields, parse_annotation
from tideover.support.architecture import IS_AARCH64, MACHINE

WORD = ir.IntType(64)
_BYTE = ir.IntType(8)
# Every integer is widened to 64 bits when it is loaded, so arithmetic has one integer type.
_STORAGE_TYPES: dict[Any, Any] = {
    ctypes.c_int64: types.int64,
    ctypes.c_int32: types.int32,
    ctypes.c_uint32: types.uint32,
    ctypes.c_int16: types.int16,
    ctypes.c_uint16: types.uint16,
    ctypes.c_int8: types.int8,
    ctypes.c_uint8: types.uint8,
    ctypes.c_bool: types.uint8,
    ctypes.c_float: types.float32,
    ctypes.c_double: types.float64,
}
# The instruction, and the registers of its result, its number and its arguments.
_SYSTEM_CALLS = {
    "x86_64": ("syscall", "={rax},{rax},{rdi},{rsi},{rdx},{r10},{r8},{r9},~{rcx},~{r11}"),
    "aarch64": ("svc #0", "={x0},{x8},{x0},{x1},{x2},{x3},{x4},{x5}"),
}


class PointerType(types.Type):  # type: ignore[misc]
    """A `Structure` or an `Array`. As in Python, it is also an integer."""

    def __init__(self, pointer_class: Any) -> None:
        self.pointer_class = pointer_class
        super().__init__(f"{pointer_class.__module__}.{pointer_class.__qualname__}")

    def can_convert_to(self, typing_context: Any, other: Any) -> Any:
        return Conversion.promote if other == types.int64 else None


@register_model(PointerType)
class _PointerModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, pointer_type: PointerType) -> None:
        super().__init__(manager, pointer_type, WORD)


def get_numba_type(value_type: ValueType) -> Any:
    if value_type.pointer_class:
        return PointerType(value_type.pointer_class)
    if value_type.storage is ctypes.c_bool:
        return types.boolean
    storage_type = _STORAGE_TYPES[value_type.storage]
    return types.int64 if isinstance(storage_type, types.Integer) else storage_type


def list_value_types(function: Callable[..., Any]) -> tuple[list[ValueType], ValueType | None]:
    """Return the types of the parameters and of the result."""
    hints = typing.get_type_hints(function, include_extras=True)
    result = hints.pop("return")
    result_type = None if result is type(None) else parse_annotation(result)
    return [parse_annotation(hint) for hint in hints.values()], result_type


def get_signature(function: Callable[..., Any]) -> Any:
    parameters, result = list_value_types(function)
    return (get_numba_type(result) if result else types.void)(*map(get_numba_type, parameters))


def declare_function(module: Any, symbol: str, result: Any, *parameters: Any) -> Any:
    return cgutils.get_or_insert_function(module, ir.FunctionType(result, parameters), symbol)


def _define_call(key: Any, signature: Any, generate: Callable[..., Any]) -> None:
    template = templates.make_concrete_template(key.__name__, key, [signature])
    templates.infer_global(key, types.Function(template))
    lower_builtin(key, *signature.args)(generate)


def register_function(function: Callable[..., Any], symbol: str, is_external: bool) -> None:
    """Make a call of `function` a call of `symbol`, which the linker resolves."""
    result = list_value_types(function)[1]

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result_type = signature.return_type
        if is_external and result:
            result_type = _STORAGE_TYPES[result.storage]
        parameters = map(context.get_value_type, signature.args)
        result_ir = context.get_value_type(result_type)
        value = builder.call(
            declare_function(builder.module, symbol, result_ir, *parameters), arguments
        )
        if result is None:
            return context.get_dummy_value()
        return context.cast(builder, value, result_type, signature.return_type)

    _define_call(function, get_signature(function), generate)


def register_pointer_classes() -> None:
    """Make the call of each subclass of `Structure` and `Array` a cast."""
    for pointer_class in (*Structure.__subclasses__(), *Array.__subclasses__()):
        _define_call(pointer_class, PointerType(pointer_class)(types.int64), _get_first_argument)


def _get_first_argument(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return arguments[0]


@lower_cast(PointerType, types.Integer)  # type: ignore[untyped-decorator]
@lower_cast(types.Integer, PointerType)  # type: ignore[untyped-decorator]
def _cast_address(context: Any, builder: Any, source: Any, target: Any, value: Any) -> Any:
    return value


def _load(context: Any, builder: Any, address: Any, value_type: ValueType) -> Any:
    if value_type.storage is None:
        return address
    storage_type = _STORAGE_TYPES[value_type.storage]
    pointer = builder.inttoptr(address, context.get_value_type(storage_type).as_pointer())
    if value_type.is_atomic:
        value = builder.load_atomic(pointer, "acquire", value_type.size)
    else:
        value = builder.load(pointer, align=1)
    return context.cast(builder, value, storage_type, get_numba_type(value_type))


def _store(
    context: Any, builder: Any, address: Any, value_type: ValueType, source: Any, value: Any
) -> None:
    storage_type = _STORAGE_TYPES[value_type.storage]
    value = context.cast(builder, value, source, storage_type)
    pointer = builder.inttoptr(address, value.type.as_pointer())
    if value_type.is_atomic:
        builder.store_atomic(value, pointer, "release", value_type.size)
    else:
        builder.store(value, pointer, align=1)


@templates.infer_getattr
class _FieldTemplate(templates.AttributeTemplate):  # type: ignore[misc]
    key = PointerType

    def generic_resolve(self, pointer_type: PointerType, name: str) -> Any:
        return get_numba_type(get_fields(pointer_type.pointer_class)[name][1])


@lower_getattr_generic(PointerType)  # type: ignore[untyped-decorator]
def _load_field(context: Any, builder: Any, pointer_type: Any, address: Any, name: str) -> Any:
    offset, value_type = get_fields(pointer_type.pointer_class)[name]
    return _load(context, builder, builder.add(address, WORD(offset)), value_type)


@lower_setattr_generic(PointerType)  # type: ignore[untyped-decorator]
def _store_field(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    offset, value_type = get_fields(signature.args[0].pointer_class)[name]
    address = builder.add(arguments[0], WORD(offset))
    _store(context, builder, address, value_type, signature.args[1], arguments[1])


def _define_operator(key: Any, get_signature: Callable[..., Any], *other_types: Any) -> Any:
    """Return a decorator for the code of `key` with a `PointerType` as its first operand."""

    class Template(templates.AbstractTemplate):  # type: ignore[misc]
        def generic(self, arguments: Any, keywords: Any) -> Any:
            return get_signature(*arguments) if isinstance(arguments[0], PointerType) else None

    templates.infer_global(key)(Template)
    return lower_builtin(key, PointerType, *other_types)


def _get_item_type(array_type: PointerType) -> Any:
    return get_numba_type(array_type.pointer_class.get_item_type())


def _locate_item(builder: Any, signature: Any, arguments: Any) -> tuple[Any, ValueType]:
    item_type = signature.args[0].pointer_class.get_item_type()
    return builder.add(arguments[0], builder.mul(arguments[1], WORD(item_type.size))), item_type


def _load_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _load(context, builder, *_locate_item(builder, signature, arguments))


def _store_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    address, item_type = _locate_item(builder, signature, arguments)
    _store(context, builder, address, item_type, signature.args[2], arguments[2])
    return context.get_dummy_value()


def _test_address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.icmp_signed("!=", arguments[0], WORD(0))


_define_operator(bool, lambda pointer: types.boolean(pointer))(_test_address)
_define_operator(
    operator.getitem, lambda array, _: _get_item_type(array)(array, types.int64), types.Integer
)(_load_item)
_define_operator(
    operator.setitem,
    lambda array, *_: types.void(array, types.int64, _get_item_type(array)),
    types.Integer,
    types.Any,
)(_store_item)


def define_primitive(function: Callable[..., Any], generate: Callable[..., Any]) -> None:
    def generate_call(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value = generate(builder, *arguments)
        return context.get_dummy_value() if signature.return_type == types.void else value

    _define_call(function, get_signature(function), generate_call)


def _copy_bytes(builder: Any, target: Any, source: Any, size: Any) -> None:
    pointers = (builder.inttoptr(item, _BYTE.as_pointer()) for item in (target, source))
    cgutils.raw_memcpy(builder, *pointers, size, 1)


def _clear_bytes(builder: Any, address: Any, size: Any) -> None:
    cgutils.memset(builder, builder.inttoptr(address, _BYTE.as_pointer()), size, 0)


class _LongDoubleType(ir.Type):  # type: ignore[misc]
    def _to_string(self) -> str:
        return "fp128" if IS_AARCH64 else "x86_fp80"


_LONG_DOUBLE_POINTER = _LongDoubleType().as_pointer()


def _load_long_doubles(builder: Any, *addresses: Any) -> list[Any]:
    pointers = (builder.inttoptr(address, _LONG_DOUBLE_POINTER) for address in addresses)
    return [builder.load(pointer, align=1) for pointer in pointers]


def _compute_long_double(instruction: str, builder: Any, result: Any, *operands: Any) -> None:
    value = getattr(builder, instruction)(*_load_long_doubles(builder, *operands))
    builder.store(value, builder.inttoptr(result, _LONG_DOUBLE_POINTER), align=1)


def _compare_long_doubles(relation: str, builder: Any, *operands: Any) -> Any:
    return builder.fcmp_ordered(relation, *_load_long_doubles(builder, *operands))


def _add_product(number_type: Any, builder: Any, total: Any, *factors: Any) -> None:
    """x86-64's baseline has no such instruction, so `llvm.fma` would call libm there."""
    pointers = [builder.inttoptr(item, number_type.as_pointer()) for item in (*factors, total)]
    symbol = f"llvm.{'fma' if IS_AARCH64 else 'fmuladd'}.{number_type.intrinsic_name}"
    function = declare_function(builder.module, symbol, *[number_type] * 4)
    value = builder.call(function, [builder.load(pointer, align=1) for pointer in pointers])
    builder.store(value, pointers[-1], align=1)


def _add_line(vector_type: Any, builder: Any, result: Any, *operands: Any) -> None:
    pointer_type = vector_type.as_pointer()
    left, right = (builder.load(builder.inttoptr(item, pointer_type), align=1) for item in operands)
    addend = builder.select(builder.fcmp_unordered("uno", right, right), right, left)
    builder.store(builder.fadd(right, addend), builder.inttoptr(result, pointer_type), align=1)


def _stream_line(builder: Any, target: Any, source: Any) -> None:
    pointer_type = ir.VectorType(WORD, 8).as_pointer()
    line = builder.load(builder.inttoptr(source, pointer_type), align=1)
    store = builder.store(line, builder.inttoptr(target, pointer_type), align=64)
    store.set_metadata("nontemporal", builder.module.add_metadata([ir.IntType(32)(1)]))


def _prefetch_line(builder: Any, address: Any) -> None:
    pointer, options = builder.inttoptr(address, _BYTE.as_pointer()), map(ir.IntType(32), (0, 3, 1))
    arguments = (pointer, *options)  # A read of data, into all caches.
    parameters = (item.type for item in arguments)
    builder.call(
        declare_function(builder.module, "llvm.prefetch.p0", ir.VoidType(), *parameters), arguments
    )


def _prefetch_for_write(builder: Any, address: Any) -> None:
    """LLVM omits its intrinsic for x86-64's baseline, where the instruction is a no-op."""
    instruction = "prfm pstl1keep, [$0]" if IS_AARCH64 else "prefetchw ($0)"
    builder.asm(ir.FunctionType(ir.VoidType(), [WORD]), instruction, "r", [address], True)


def _pause_processor(builder: Any) -> None:
    if IS_AARCH64:  # `yield` does nothing on a core with one thread.
        builder.asm(ir.FunctionType(ir.VoidType(), []), "isb", "", [], True)
    else:
        builder.call(declare_function(builder.module, "llvm.x86.sse2.pause", ir.VoidType()), ())


def _add_atomically(builder: Any, address: Any, value: Any) -> Any:
    return builder.atomic_rmw("add", builder.inttoptr(address, WORD.as_pointer()), value, "seq_cst")


def _compare_and_swap(builder: Any, address: Any, expected: Any, value: Any) -> Any:
    pointer = builder.inttoptr(address, WORD.as_pointer())
    return builder.extract_value(builder.cmpxchg(pointer, expected, value, "seq_cst"), 0)


def _call_system(builder: Any, *arguments: Any) -> Any:
    instruction, registers = _SYSTEM_CALLS[MACHINE]
    function_type = ir.FunctionType(WORD, [WORD] * len(arguments))
    return builder.asm(function_type, instruction, registers + ",~{memory}", arguments, True)


def get_global_memory(builder: Any, symbol: str, size: int) -> Any:
    """Return the address of zeroed memory that all modules of the library share."""
    variable = builder.module.globals.get(symbol)
    if variable is None:
        variable = ir.GlobalVariable(builder.module, ir.ArrayType(WORD, size // 8), symbol)
        variable.linkage, variable.initializer = "weak_odr", variable.value_type(None)
    return builder.ptrtoint(variable, WORD)


define_primitive(functions.copy_bytes, _copy_bytes)
define_primitive(functions.clear_bytes, _clear_bytes)
define_primitive(
    functions.get_heap_word,
    functools.partial(get_global_memory, symbol="tideover_heap_word", size=8),
)
define_primitive(functions.add_long_doubles, functools.partial(_compute_long_double, "fadd"))
define_primitive(functions.subtract_long_doubles, functools.partial(_compute_long_double, "fsub"))
define_primitive(functions.multiply_long_doubles, functools.partial(_compute_long_double, "fmul"))
define_primitive(functions.is_long_double_less, functools.partial(_compare_long_doubles, "<"))
define_primitive(functions.is_long_double_equal, functools.partial(_compare_long_doubles, "=="))
define_primitive(functions.add_float32_product, functools.partial(_add_product, ir.FloatType()))
define_primitive(functions.add_float64_product, functools.partial(_add_product, ir.DoubleType()))
define_primitive(
    functions.add_float32_line, functools.partial(_add_line, ir.VectorType(ir.FloatType(), 16))
)
define_primitive(
    functions.add_float64_line, functools.partial(_add_line, ir.VectorType(ir.DoubleType(), 8))
)
define_primitive(functions.stream_line, _stream_line)
define_primitive(functions.prefetch_line, _prefetch_line)
define_primitive(functions.prefetch_for_write, _prefetch_for_write)
define_primitive(functions.fence_memory, lambda builder: builder.fence("seq_cst"))
define_primitive(functions.pause_processor, _pause_processor)
define_primitive(functions.add_atomically, _add_atomically)
define_primitive(functions.compare_and_swap, _compare_and_swap)
define_primitive(functions.call_system, _call_system)


@templates.infer_global(functions.allocate_on_stack)
class _StackTemplate(templates.AbstractTemplate):  # type: ignore[misc]
    prefer_literal = True

    def generic(self, arguments: Any, keywords: Any) -> Any:
        return types.int64(*arguments) if isinstance(arguments[0], types.IntegerLiteral) else None


@lower_builtin(functions.allocate_on_stack, types.IntegerLiteral)  # type: ignore[untyped-decorator]
def _allocate_on_stack(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    with builder.goto_entry_block():
        memory = builder.alloca(WORD, -(-signature.args[0].literal_value // 8))
    return builder.ptrtoint(memory, WORD)
