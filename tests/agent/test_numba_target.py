"""The probe repeats numba's rules for selecting a target, so compare it with numba."""

import os
import subprocess
import sys

SCRIPT = """
import os
from numba.core import codegen, config
from tideover.agent.startup import cpu_features

for variables in [
    {},
    {"NUMBA_ENABLE_AVX": "0"},
    {"NUMBA_CPU_NAME": "generic"},
    {"NUMBA_CPU_NAME": "ivybridge"},
    {"NUMBA_CPU_NAME": "ivybridge", "NUMBA_ENABLE_AVX": "1"},
    {"NUMBA_CPU_NAME": "x86-64-v3", "NUMBA_CPU_FEATURES": ""},
]:
    os.environ.update(variables)
    config.reload_config()
    generator = codegen.JITCPUCodegen.__new__(codegen.JITCPUCodegen)
    features = generator._get_host_cpu_features().split(",")
    expected = {
        "numba CPU": generator._get_host_cpu_name(),
        "numba features": ",".join(filter(cpu_features._ARITHMETIC_FEATURE.match, features)),
    }
    assert cpu_features._describe_numba_target() == expected, (variables, expected)
    for name in variables:
        del os.environ[name]
"""


def test_description_matches_numba(tmp_path):
    environment = {name: value for name, value in os.environ.items() if "NUMBA" not in name}
    subprocess.run([sys.executable, "-c", SCRIPT], env=environment, cwd=tmp_path, check=True)
