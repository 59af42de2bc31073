"""KB-13: complex products have MPICH's bits on AArch64, where it uses fused multiply-add."""

import ctypes
from fractions import Fraction

import msgspec
import pytest

from tideover.mpi.data_plane import complex_products
from tideover.mpi.objects import tables
from tideover.mpi.objects.control_plane import create_control_plane


def add_product_with_one_rounding(*addresses):
    total, left, right = map(ctypes.c_double.from_address, addresses)
    total.value = float(Fraction(total.value) + Fraction(left.value) * Fraction(right.value))


@pytest.mark.parametrize("is_fused", [False, True])
def test_product_has_the_bits_of_mpich(monkeypatch, is_fused):
    """The kernel is interpreted. The fused result is that of MPICH 5.0's wheel for AArch64."""
    buffers = []

    def allocate_buffer(size):
        buffers.append(ctypes.create_string_buffer(size))
        return ctypes.addressof(buffers[-1])

    monkeypatch.setattr(complex_products, "allocate_on_stack", allocate_buffer)
    monkeypatch.setattr(complex_products, "add_float64_product", add_product_with_one_rounding)
    left, right = (ctypes.c_double * 2)(0.2, 0.7), (ctypes.c_double * 2)(0.3, 1.4)
    addresses = map(ctypes.addressof, (right, left, right))

    complex_products.multiply_complex(8, *addresses, 16, is_fused)

    unfused = [0.3 * 0.2 - 1.4 * 0.7, 0.3 * 0.7 + 1.4 * 0.2]
    assert list(right) == ([-0.9199999999999998, 0.48999999999999994] if is_fused else unfused)


@pytest.mark.parametrize("is_aarch64", [False, True])
def test_only_a_new_job_on_aarch64_has_fused_products(monkeypatch, is_aarch64):
    monkeypatch.setattr(tables, "IS_AARCH64", is_aarch64)
    control_plane = create_control_plane(0, 2, 1)
    assert control_plane.copy().has_fused_products() == is_aarch64

    format_3_fields = msgspec.msgpack.decode(control_plane.save())
    format_3_fields.pop("has_fused_products", None)
    control_plane.restore(msgspec.msgpack.encode(format_3_fields))
    assert not control_plane.has_fused_products()
