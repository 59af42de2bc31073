import random

import numpy as np
import pytest

from tideover.rank.global_generators import restore_global_generators, save_global_generators


@pytest.mark.parametrize("bit_generator", [np.random.MT19937, np.random.PCG64])
def test_restore_repeats_both_streams(bit_generator):
    def draw():
        return np.random.standard_normal(3).tolist(), random.gauss(0, 1), random.random()

    original = np.random.get_bit_generator()
    np.random.set_bit_generator(bit_generator(7))
    try:
        draw()  # Leaves a cached normal value in both.
        saved = save_global_generators()
        expected = draw()
        restore_global_generators(saved)
        assert draw() == expected
    finally:
        np.random.set_bit_generator(original)
