import random
import subprocess
import sys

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


DRAWING_PROGRAM = """
import os, random, secrets, tempfile, uuid
from tideover.rank.global_generators import seed_default_generators, use_system_entropy

def draw_seeds():
    generators = random.Random(), random.SystemRandom()
    print(*(item.random() for item in generators), os.urandom(8).hex(), secrets.randbits(64))

seed_default_generators("job", 0)
draw_seeds()
print(os.path.basename(tempfile.mktemp()), uuid.uuid4(), secrets.token_hex())
use_system_entropy()
draw_seeds()
"""


def test_job_seeds_only_the_draws_of_the_program_in_set_up(tmp_path):
    (script := tmp_path / "program.py").write_text(DRAWING_PROGRAM)
    first, second = (subprocess.check_output([sys.executable, script]).split() for _ in range(2))
    assert [a == b for a, b in zip(first, second, strict=True)] == [True] * 4 + [False] * 7
