"""MinIO, an independent implementation of S3, on loopback. `.ci/run` installs it."""

import os
import re
import shutil
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.harness.commands import wait_until
from tests.harness.ports import reserve_port

BUCKET = "bucket"
_INSTALL_DIRECTORY = Path(__file__).parents[2] / ".ci" / "minio" / "bin"
_ACCESS_KEY_ID, _SECRET_KEY = "dummy-id", "dummy-secret"


@dataclass(frozen=True)
class Minio:
    process: subprocess.Popen
    url: str

    @property
    def variables(self):
        return {
            "AWS_ACCESS_KEY_ID": _ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": _SECRET_KEY,
            "AWS_ENDPOINT_URL": self.url,
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def set_variables(self, monkeypatch):
        """Replace the user's AWS_* variables, some of which would take precedence."""
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in self.variables.items():
            monkeypatch.setenv(name, value)


@contextmanager
def run_minio(directory):
    """Yield a new server that has the empty bucket `BUCKET`, or skip the test."""
    executable = shutil.which("minio", path=_INSTALL_DIRECTORY) or shutil.which("minio")
    if executable is None:
        pytest.skip("needs `minio` on PATH; .ci/run installs conda-forge's minio-server")
    (directory / "data" / BUCKET).mkdir(parents=True)
    environment = {
        "HOME": directory,
        "MINIO_ROOT_USER": _ACCESS_KEY_ID,
        "MINIO_ROOT_PASSWORD": _SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CI_CD": "on",  # Preallocates less memory.
    }
    log_path = directory / "log"

    def find_url():
        log = log_path.read_text()
        assert process.poll() is None, log
        return re.search(r"API: (http://127\.0\.0\.1:[0-9]+)\s", log)

    # With port 0, MinIO releases a free port and binds it later. It runs on if that fails.
    with reserve_port() as reservation, log_path.open("wb") as log_file:
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        command = [executable, "server", "--address", address, directory / "data"]
        process = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)
        try:
            yield Minio(process, wait_until(find_url, "MinIO")[1])
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(directory / "data")
