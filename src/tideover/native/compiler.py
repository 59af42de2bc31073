"""Compiles a native library: `python -m tideover.native.compiler NAME PATH`.

numba compiles each function alone, with calls of the others left unresolved. LLVM then links and
optimises all of them together, for any processor of this type that has the library's `cpu_flags`.
"""

import importlib
import multiprocessing
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numba
from llvmlite import binding, ir

from tideover.native import build, functions, lowering
from tideover.support.architecture import MACHINE

# The linker adds these for AArch64's `long double`.
_BINARY128_SYMBOLS = [f"__{name}tf3" for name in ("add", "sub", "mul")]
_BINARY128_SYMBOLS += [f"__{name}tf2" for name in ("eq", "ne", "lt", "le", "gt", "ge", "unord")]
_symbols: dict[Callable[..., Any], str] = {}


def compile_library(description: build.Library, path: Path) -> None:
    binding.initialize_native_asmparser()  # For inline assembly.
    _register_functions(description)
    indices = [index for index, item in enumerate(_symbols) if not _is_external(item)]
    texts = [_compile_function(indices[0])]  # The workers inherit numba's initialised state.
    worker_count = min(len(os.sched_getaffinity(0)), 8)
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
        texts += pool.map(_compile_function, indices[1:], chunksize=4)
    library = binding.parse_assembly(str(ir.Module()))
    for text in texts:
        library.link_in(binding.parse_assembly(text))
    for item in (*library.functions, *library.global_variables):
        if not (item.is_declaration or item.name.startswith(("tideover_", "llvm."))):
            item.linkage = "internal"
    target = binding.Target.from_default_triple()
    features = ",".join(f"+{flag}" for flag in description.cpu_flags)
    machine = target.create_target_machine(features=features, opt=3, reloc="pic", codemodel="small")
    library.triple, library.data_layout = machine.triple, str(machine.target_data)
    options = binding.create_pipeline_tuning_options(speed_level=3)
    pass_builder = binding.create_pass_builder(machine, options)
    for _ in range(2):  # The second run removes the error paths of numba's wrappers.
        pass_builder.getModulePassManager().run(library, pass_builder)
    _link_library(machine.emit_object(library), path)


def _is_external(function: Callable[..., Any]) -> bool:
    return functions.declarations[function] == "external"


def _register_functions(description: build.Library) -> None:
    for source in description.list_sources():
        if source.parent.name != "native":
            parts = source.relative_to(build.PACKAGE_DIRECTORY.parent).with_suffix("").parts
            importlib.import_module(".".join(parts).removesuffix(".__init__"))
    lowering.register_pointer_classes()
    for symbol in _BINARY128_SYMBOLS:
        binding.add_symbol(symbol, 1)
    for index, function in enumerate(functions.declarations):
        symbol = function.__name__
        if not _is_external(function):
            is_callback = functions.declarations[function] == "callback"
            symbol = functions.get_entry_symbol(function) if is_callback else f"{symbol}.{index}"
            binding.add_symbol(symbol, 1)  # numba loads what it compiles, but nothing calls that.
        _symbols[function] = symbol
        lowering.register_function(function, symbol, _is_external(function))


def _compile_function(index: int) -> str:
    """Return LLVM code that defines the function's symbol, and has no other public name."""
    function, symbol = list(_symbols.items())[index]
    compiled = numba.cfunc(lowering.get_signature(function), error_model="numpy", _nrt=False)(
        function
    )
    module = binding.parse_assembly(compiled.inspect_llvm())
    for item in module.functions:
        if item.name == compiled.native_name:
            item.name = symbol
        elif not item.is_declaration:
            item.linkage = "internal"
    # numba forbids inlining at its optimisation level 0.
    return str(module).replace(" noinline", " nounwind").replace(" optnone", "")


def _link_library(object_code: bytes, path: Path) -> None:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        Path(directory, "engine.o").write_bytes(object_code)
        target = f"{MACHINE}-linux-gnu.2.17"
        command = [sys.executable, "-m", "ziglang", "cc", "-target", target, "-shared", "engine.o"]
        subprocess.run([*command, "-o", "engine.so"], cwd=directory, check=True)
        Path(directory, "engine.so").replace(path)


if __name__ == "__main__":
    compile_library(build.LIBRARIES[sys.argv[1]], Path(sys.argv[2]))
