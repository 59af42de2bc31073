"""The CloudFormation template, deployed to a mock of AWS on loopback as docs/aws.md describes."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import TIMEOUT_SECONDS, read_files, wait_until

ROOT = Path(__file__).parents[2]
TOOLS = ROOT / ".ci/aws/bin"
TEMPLATE = ROOT / "examples/recipes/aws.yaml"
BUCKET = "s3://heat-123456789012-us-east-1"
CREDENTIAL_SECONDS = 15

pytestmark = pytest.mark.skipif(not TOOLS.exists(), reason=".ci/run installs moto and cfn-lint")


class Account:
    """The mock's process, and an operator's commands."""

    def __init__(self, job):
        directory, names = job.directory, ("GATE_PORT", "HOME", "PYTHONPATH")
        self._variables = " ".join(f"{name}={job.environment[name]}" for name in names)
        self.directory, self._log_path = directory, directory / "mock.log"
        self._environment = {
            "PATH": f"{Path(sys.executable).parent}:{TOOLS}:{os.environ['PATH']}",
            "HOME": str(directory),
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_MAX_ATTEMPTS": "20",
        }
        command = [TOOLS / "python", ROOT / "examples/mock_aws.py", directory / "machines"]
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*command, "--port", "0", "--credential-seconds", str(CREDENTIAL_SECONDS)],
                env=self._environment,
                stdout=log,
            )
        self.url = self._environment["AWS_ENDPOINT_URL"] = wait_until(
            self.read_log, "a URL"
        ).strip()

    def read_log(self):
        return self._log_path.read_text()

    def run(self, line):
        return subprocess.check_output(
            line.split(), env=self._environment, cwd=self.directory, text=True
        )

    def start_job(self, configuration, machine_count):
        parameters = "Zone=us-east-1a ImageId=ami-12c6146b MetadataUrl=http://127.0.0.1"
        shutil.copy(TEMPLATE, self.directory)
        self.run(
            "aws cloudformation deploy --stack-name heat --template-file aws.yaml "
            f"--capabilities CAPABILITY_IAM --parameter-overrides {parameters}"
        )
        (self.directory / "job").mkdir()
        (self.directory / "job/tideover.toml").write_text(f'job = "heat"\n{configuration}')
        # Each machine of the mock has another root, and a job needs one launch directory.
        (self.directory / "job/agent.sh").write_text(
            f"exec env -C {self.directory} {self._variables} tideover agent {gated.VARIED_MODEL}"
        )
        shutil.copy(self.directory / "job/tideover.toml", self.directory)
        self.run(f"aws s3 sync job {BUCKET}/job/")
        group = "--auto-scaling-group-name heat"
        self.run(f"aws autoscaling set-desired-capacity {group} --desired-capacity {machine_count}")

    def inject_fault(self, query):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.url}/mock/{query}", b"") as response:
            return response.read().decode().strip()

    def wait_for_empty_group(self):
        def is_empty():
            log = self.read_log()
            return "email: " in log and log.count(" starts in ") == log.count(" has ended\n")

        wait_until(is_empty, "the end of every machine")
        groups = json.loads(self.run("aws autoscaling describe-auto-scaling-groups"))
        assert [group["DesiredCapacity"] for group in groups["AutoScalingGroups"]] == [0, 0]


@pytest.fixture
def account(job, kernel_support):
    account = Account(job)
    yield account
    account.process.terminate()
    account.process.wait(TIMEOUT_SECONDS)
    print(account.read_log(), *map(Path.read_text, job.directory.glob("machines/*/var/*/*/log")))


def test_template_passes_cfn_lint():
    subprocess.run([TOOLS / "cfn-lint", TEMPLATE], check=True)


def test_job_outlasts_a_notice_throttling_and_its_keys(job, account):
    account.start_job('nodes = 2\nfailure-timeout = "30s"', 2)
    wait_until(lambda: gated.read_trace(job, 1), "the first step")
    expiry = time.time() + CREDENTIAL_SECONDS
    account.inject_fault("throttle?share=0.1")
    reclaimed_id = account.inject_fault("reclaim?seconds=1000")
    # The group replaces a machine only when it has ended, so the test adds the spare.
    account.run(
        "aws autoscaling set-desired-capacity --auto-scaling-group-name heat --desired-capacity 3"
    )
    wait_until(lambda: f"{reclaimed_id} has ended" in account.read_log(), "the takeover")
    wait_until(lambda: time.time() > expiry, "the expiry of the first keys")
    gated.open_gate(job)
    account.wait_for_empty_group()

    assert account.read_log().count("email: ") == 1
    assert "email: [heat: finished]" in account.read_log()
    account.inject_fault("throttle?share=0")
    expected_files, _ = gated.run_unprotected(job, 2, gated.VARIED_MODEL)
    account.run(f"aws s3 sync {BUCKET}/store/heat/output/ output/")
    assert read_files(job.directory / "output") == expected_files
    gated.assert_no_step_repeated(job, 2)


def test_on_demand_machine_stands_in_until_spot_capacity_returns(job, account):
    account.start_job('nodes = 2\nnotify-delay = "20s"\npack-delay = "1h"', 2)
    wait_until(lambda: gated.read_trace(job, 1), "the first step")
    account.inject_fault("capacity?spot=0")
    account.inject_fault("reclaim?seconds=0")
    pattern = re.compile(r"(\S+) starts in .* \(on-demand\)")
    stand_in_id = wait_until(lambda: pattern.search(account.read_log()), "the fallback")[1]
    step_count = len(gated.read_trace(job, 1))
    wait_until(lambda: len(gated.read_trace(job, 1)) > step_count, "steps with the fallback")

    account.inject_fault("capacity?spot=1")
    wait_until(lambda: f"{stand_in_id} has ended" in account.read_log(), "the fallback's end")
    gated.open_gate(job)
    account.wait_for_empty_group()
    assert "email: [heat: waiting]" in account.read_log()
    expected_files, _ = gated.run_unprotected(job, 2, gated.VARIED_MODEL)
    account.run(f"aws s3 sync {BUCKET}/store/heat/output/ output/")
    assert read_files(job.directory / "output") == expected_files


def test_invalid_option_is_emailed_and_ends_the_fleet(account):
    account.start_job("nodes = 0", 1)
    account.wait_for_empty_group()
    assert "No job runs, so the group is scaled to 0" in account.read_log()
    assert "--nodes" in account.read_log()
