"""Generates the replacement of an ABI's Fortran libraries. See fortran_library.h.

It has the names that a C program may use for its own functions, such as `mpi_init`.
"""

import re
from collections.abc import Iterator

from tideover.mpi.interface.abi import HANDLE_KINDS, MPICH, OPEN_MPI, Abi


def generate_fortran_source(abi: Abi, client_source: str) -> str:
    lines = [
        "#define _GNU_SOURCE",
        f'#define SENTINELS_PATH "$ORIGIN/{abi.name}-sentinels.so"',
        '#include "fortran_library.h"',
        *_define_synonyms(abi, client_source),
        *_define_type_descriptors(abi),
    ]
    return "\n".join(lines) + "\n"


def _define_synonyms(abi: Abi, client_source: str) -> Iterator[str]:
    """Compilers differ in the case of an external name, and in its underscores."""
    words = set(re.findall(r"\w+", client_source))
    for target in sorted(word for word in words if re.fullmatch(r"p?mpix?_\w+__", word)):
        names = {target[:-2], target[:-2].upper()} - words
        if abi is OPEN_MPI:  # It also has the standard's names for BIND(C), such as MPI_Send_f.
            prefix, _, name = target[:-2].partition("_")
            stem = f"{prefix.upper()}_{name.capitalize()}"
            names |= {f"{stem}_f", f"{stem}_f08"} - words
        yield from (f"SYNONYM({name}, {target})" for name in sorted(names))


def _hash_type_name(name: str) -> int:
    """That is `gfc_hash_value` of gfortran."""
    value = 0
    for byte in name.encode():
        value = (65599 * value + byte) % 2**32
    return value % 10**8


def _define_type_descriptors(abi: Abi) -> Iterator[str]:
    names = ["datatype" if kind == "type" else kind for kind in (*HANDLE_KINDS, "session")]
    sizes = dict.fromkeys(names, 4) | {"status": 20 if abi is MPICH else 24}
    for module in ("mpi_f08_types", "mpi_constants" if abi is MPICH else "mpi_types"):
        for name, size in sizes.items():
            type_name = f"{module}_Mpi_{name}"
            value, copy, descriptor = (
                f"__{module}_MOD___{part}_{type_name}" for part in ("def_init", "copy", "vtab")
            )
            body = f"__builtin_memcpy(target, source, {size});"
            yield f"EXPORT int {value}[{size // 4}];"
            yield f"EXPORT void {copy}(const void *source, void *target) {{ {body} }}"
            fields = f"{_hash_type_name(type_name)}, {size}, NULL, {value}, {copy}"
            yield f"EXPORT TypeDescriptor {descriptor} = {{{fields}}};"
