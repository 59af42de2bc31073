"""The script that the AWS template installs on each machine, with a stub of `aws`."""

import os
import re
import shutil
import subprocess
from pathlib import Path
from textwrap import dedent

import pytest

from tests.harness.commands import TIDEOVER, poll_until, require_precondition
from tests.harness.loopback_s3 import BUCKET_NAME, LoopbackServer, Response, create_error
from tests.harness.model import UNBOUNDED_STEP_COUNT

TEMPLATE_PATH = Path(__file__).parents[2] / "examples" / "recipes" / "aws.yaml"
AWS_STUB = """\
#!/bin/bash
echo "$*" >>"$ROOT/aws-calls"
case "$*" in
*get-secret-value*) echo "$TIDEOVER_TOKEN" ;;
*CommonPrefixes*) echo store/job/ ;;
*LastModified*) date --utc --date "-$STATUS_AGE_SECONDS seconds" +%FT%T+00:00 ;;
*"status.json -") cat "$ROOT/status.json" ;;
esac
"""


def read_machine_script():
    pattern = r"tideover-machine <<'END'\n(.*?\n) *END\n"
    return dedent(re.search(pattern, TEMPLATE_PATH.read_text(), re.DOTALL)[1]).replace("${!", "${")


@pytest.mark.parametrize(
    ("age_seconds", "is_running"),
    [(660, True), (60, True), (660, False)],
    ids=["fault", "control", "dead_job"],
)
def test_aws_replacement_never_scales_running_job_to_zero(job, s3, age_seconds, is_running):
    """STORE-11. S3 denies writes. A stub of `aws` reports that this began `age_seconds` ago."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [job.start_model_agent() for _ in range(2)]
    job.wait_for_step(10)
    key = "store/job/status.json"
    has_nodes = poll_until(lambda: s3.list_keys(key) and b"address" in s3.read_object(key))
    require_precondition(has_nodes, "the stored status has nodes")
    if not is_running:
        job.kill_processes()
    s3.handle_request = lambda request: (
        s3.forward_request(request)
        if request.method == "GET"
        else create_error(403, "AccessDenied")
    )
    metadata_service = LoopbackServer(
        lambda request: Response(200, b"127.0.0.1" if "ipv4" in request.target else b"dummy")
    )
    root = job.root / "machine"
    home = root / "var" / "lib" / "tideover"
    shutil.copytree(job.directory, home / "job")
    (home / "job" / "agent.sh").write_text(f"exec {TIDEOVER} agent --job job model.py 0.04")
    (home / "venv" / "bin").mkdir(parents=True)
    (home / "venv" / "bin" / "aws").write_text(AWS_STUB)
    (home / "venv" / "bin" / "aws").chmod(0o755)
    (root / "tideover-machine").write_text(read_machine_script())
    (root / "status.json").write_bytes(s3.read_object(key))
    job.environment.update(
        ROOT=str(root),
        STACK="stack",
        BUCKET=BUCKET_NAME,
        AWS_EC2_METADATA_SERVICE_ENDPOINT=metadata_service.url,
        STATUS_AGE_SECONDS=str(age_seconds),
    )
    machine = job.start_process("bash", root / "tideover-machine", "serve")
    machine.wait()
    metadata_service.close()
    assert [not agent.has_exited() for agent in agents] == [is_running] * 2
    assert ("--desired-capacity 0" not in (root / "aws-calls").read_text()) == is_running


@pytest.mark.parametrize("disk_count", [0, 2])
def test_only_the_instance_store_is_formatted(tmp_path, disk_count):
    """udev makes several links to one device."""
    (link_directory := tmp_path / "dev/disk/by-id").mkdir(parents=True)
    devices = [tmp_path / f"dev/nvme{index}n1" for index in range(disk_count + 1)]
    for index, device in enumerate(devices):
        device.touch()
        model = "EC2_NVMe_Instance_Storage" if index else "Elastic_Block_Store"
        for suffix in ("", "-ns-1"):
            (link_directory / f"nvme-Amazon_{model}_AWS{index}{suffix}").symlink_to(device)
    (stub_directory := tmp_path / "bin").mkdir()
    (user_directory := tmp_path / "var/lib/tideover/venv/bin").mkdir(parents=True)
    (user_directory / "mount").symlink_to("/bin/false")  # Root must not run the user's programs.
    for name in ("mdadm", "mkfs.xfs", "mount", "chown"):
        (stub_directory / name).write_text(f'#!/bin/sh\necho {name} "$@"\n')
        (stub_directory / name).chmod(0o700)
    search_path = f"{stub_directory}:{os.environ['PATH']}"
    environment = {"PATH": search_path, "ROOT": str(tmp_path), "STACK": "stack"}
    command = ["bash", "-c", read_machine_script(), "tideover-machine", "mount-disks"]
    calls = subprocess.check_output(command, env=environment, text=True)
    assert re.findall(r"\S*nvme\dn1", calls) == list(map(str, devices[1:]))
    assert ("mount -o noatime" in calls) == bool(disk_count)
