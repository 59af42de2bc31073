"""An empty AWS account on loopback, whose Auto Scaling groups start machines as local processes.

It needs moto[server], and runs each machine's user data below DIRECTORY. See docs/aws.md.
"""

import argparse
import base64
import contextlib
import logging
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
import warnings
from pathlib import Path

import boto3
from mock_metadata import MetadataServer
from moto.core.common_models import CloudFormationModel
from moto.s3.models import FakeKey, s3_backends
from moto.secretsmanager.models import secretsmanager_backends
from moto.server import DomainDispatcherApplication, create_backend_app
from moto.sns.models import sns_backends
from werkzeug.serving import make_server
from werkzeug.wrappers import Request, Response

ACCOUNT_ID = "123456789012"
REGION = "us-east-1"
METADATA_VARIABLE = "AWS_EC2_METADATA_SERVICE_ENDPOINT"
# The user data's commands that would change this computer.
STUBBED_COMMANDS = ("useradd", "systemctl")
RESTART_DELAY_SECONDS = 10

# For each listing of versions, moto would copy every object of the bucket and never free the copy.
FakeKey.__deepcopy__ = lambda self, _: self


class Secret(CloudFormationModel):
    """moto's CloudFormation lacks this resource type."""

    __module__ = "moto.secretsmanager.models"  # moto derives the service from it.

    @staticmethod
    def cloudformation_name_type():
        return "Name"

    @staticmethod
    def cloudformation_type():
        return "AWS::SecretsManager::Secret"

    @classmethod
    def create_from_cloudformation_json(cls, name, resource, account_id, region, **_):
        backend = secretsmanager_backends[account_id][region]
        backend.create_secret(name, os.urandom(32).hex(), *[None] * 5, [], False)
        return cls()


class PlacementGroup(CloudFormationModel):
    """Likewise. It is only a name."""

    __module__ = "moto.ec2.models"
    physical_resource_id = "cluster"

    @staticmethod
    def cloudformation_name_type():
        return ""

    @staticmethod
    def cloudformation_type():
        return "AWS::EC2::PlacementGroup"

    @classmethod
    def create_from_cloudformation_json(cls, *_, **__):
        return cls()


class Machine:
    """One instance. Its service runs as systemd would run it, with all paths below `root`."""

    def __init__(self, instance, user_data, root, endpoint, credential_seconds):
        self.root = root
        self.metadata = MetadataServer(zone=instance["AvailabilityZone"])
        self.metadata.instance_id = instance["InstanceId"]
        self.metadata.instance_type = instance["InstanceType"]
        self.metadata.life_cycle = instance["LifeCycle"]
        self.metadata.credential_seconds = credential_seconds
        threading.Thread(target=self.metadata.serve_forever, args=[0.05], daemon=True).start()
        stub_directory = root / "usr/local/bin"
        stub_directory.mkdir(parents=True)
        (root / "var/lib/tideover").mkdir(parents=True)
        for name in STUBBED_COMMANDS:
            (stub_directory / name).symlink_to(shutil.which("true"))
        self._environment = {
            "ROOT": str(root),
            "HOME": str(root / "var/lib/tideover"),
            "PATH": f"{stub_directory}:{Path(sys.executable).parent}:{os.environ['PATH']}",
            "AWS_ENDPOINT_URL": endpoint,
            METADATA_VARIABLE: self.metadata.url,
            "ON_DEMAND_CHECK_SECONDS": "10",
        }
        subprocess.run(["bash", "-c", user_data], env=self._environment, cwd=root, check=True)
        self._environment = read_settings(root / "etc/tideover.env") | self._environment
        unit = read_settings(root / "etc/systemd/system/tideover.service")
        self._command = shlex.split(unit["ExecStart"])
        self._command[0] = f"{root}{self._command[0]}"
        self._start_service()

    def _start_service(self):
        self._started_at = time.monotonic()
        with open(self.root / "journal", "ab") as journal:
            self._process = subprocess.Popen(
                self._command,
                env=self._environment,
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=journal,
                stderr=journal,
                start_new_session=True,
            )

    def restart_failed_service(self):
        if self._process.poll() and time.monotonic() > self._started_at + RESTART_DELAY_SECONDS:
            self._start_service()

    def power_off(self):
        """The ranks end with their agent."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self.metadata.shutdown()
        self.metadata.server_close()
        shutil.rmtree(self.root / "var/lib/tideover/venv", ignore_errors=True)


def read_settings(path):
    return dict(line.split("=", 1) for line in path.read_text().splitlines() if "=" in line)


class Account:
    """moto, behind a filter that injects faults. IAM policies and networks are not enforced."""

    def __init__(self, directory, port, credential_seconds):
        self._directory, self._credential_seconds = directory, credential_seconds
        self._moto = DomainDispatcherApplication(create_backend_app)
        self._lock = threading.Lock()  # moto's conditional writes are not atomic by themselves.
        self._machines = {}
        self._message_ids = set()
        self._throttled_share, self._has_spot_capacity = 0.0, True
        server = make_server("127.0.0.1", port, self._serve_request, threaded=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"
        session = boto3.Session("dummy-id", "dummy-secret", region_name=REGION)
        self._ec2 = session.client("ec2", endpoint_url=self.url)
        self._autoscaling = session.client("autoscaling", endpoint_url=self.url)

    @Request.application
    def _serve_request(self, request):
        if request.path.startswith("/mock/"):
            return self._inject_fault(request)
        expiry = request.headers.get("X-Amz-Security-Token", "")
        if expiry.isdecimal() and int(expiry) < time.time():
            print("refused expired keys", flush=True)
            return create_error(request, 400, "ExpiredToken")
        is_s3 = "/s3/" in request.headers.get("Authorization", "")
        if is_s3 and random.random() < self._throttled_share:
            return create_error(request, 503, "SlowDown")
        with self._lock:
            if is_s3 and is_upload_missing(request):
                return create_error(request, 404, "NoSuchUpload")
            return Response.from_app(self._moto, request.environ, buffered=True)

    def _inject_fault(self, request):
        if request.path == "/mock/throttle":
            self._throttled_share = request.args.get("share", 0.0, type=float)
            return Response(f"S3 refuses {self._throttled_share:.0%} of the requests\n")
        if request.path == "/mock/capacity":
            self._has_spot_capacity = request.args.get("spot") != "0"
            return Response(f"Spot machines {'start' if self._has_spot_capacity else 'wait'}\n")
        if request.path != "/mock/reclaim":
            return Response("use /mock/reclaim, /mock/throttle or /mock/capacity\n", 400)
        machines = [item for item in self._machines.values() if item.metadata.deadline is None]
        machines = machines[: request.args.get("count", 1, type=int)]
        for machine in machines:
            machine.metadata.deadline = time.time() + request.args.get("seconds", 120, type=float)
        return Response("".join(f"{item.metadata.instance_id}\n" for item in machines))

    def update_machines(self):
        """Start and end machines to match the groups, and end those whose notice has expired."""
        groups = self._autoscaling.describe_auto_scaling_groups()["AutoScalingGroups"]
        instances = {
            item["InstanceId"]: (group, item) for group in groups for item in group["Instances"]
        }
        for instance_id in self._machines.keys() - instances:
            self._machines.pop(instance_id).power_off()
            print(f"{instance_id} has ended", flush=True)
        for instance_id, (group, instance) in instances.items():
            if (machine := self._machines.get(instance_id)) is None:
                if self._has_spot_capacity or is_on_demand(group):
                    self._machines[instance_id] = self._start_machine(group, instance)
            elif (machine.metadata.deadline or float("inf")) <= time.time():
                self._autoscaling.terminate_instance_in_auto_scaling_group(
                    InstanceId=instance_id, ShouldDecrementDesiredCapacity=False
                )
            else:
                machine.restart_failed_service()

    def _start_machine(self, group, instance):
        policy = group["MixedInstancesPolicy"]["LaunchTemplate"]
        version = self._ec2.describe_launch_template_versions(
            LaunchTemplateId=policy["LaunchTemplateSpecification"]["LaunchTemplateId"]
        )["LaunchTemplateVersions"][-1]
        user_data = base64.b64decode(version["LaunchTemplateData"]["UserData"]).decode()
        if f"{METADATA_VARIABLE}=http://127." not in user_data:
            sys.exit(
                "mock_aws.py runs only a stack with the parameter MetadataUrl=http://127.0.0.1"
            )
        life_cycle = "on-demand" if is_on_demand(group) else "spot"
        instance = instance | random.choice(policy["Overrides"]) | {"LifeCycle": life_cycle}
        root = self._directory / instance["InstanceId"]
        print(f"{instance['InstanceId']} starts in {root} ({life_cycle})", flush=True)
        return Machine(instance, user_data, root, self.url, self._credential_seconds)

    def print_messages(self):
        """Print what a subscriber of the SNS topics would get."""
        for topic in list(sns_backends[ACCOUNT_ID][REGION].topics.values()):
            for message_id, message, subject, *_ in list(topic.sent_notifications):
                if message_id not in self._message_ids:
                    self._message_ids.add(message_id)
                    print(f"email: [{subject}] {message}", flush=True)

    def close(self):
        for machine in self._machines.values():
            machine.power_off()


def is_on_demand(group):
    distribution = group["MixedInstancesPolicy"]["InstancesDistribution"]
    return int(distribution.get("OnDemandPercentageAboveBaseCapacity", 0)) == 100


def is_upload_missing(request):
    """moto answers a part of an aborted upload with status 500, and S3 with NoSuchUpload."""
    bucket = s3_backends[ACCOUNT_ID]["aws"].buckets.get(request.path.split("/")[1])
    upload_id = request.args.get("uploadId")
    return bucket is not None and upload_id is not None and upload_id not in bucket.multiparts


def create_error(request, status, code):
    request.get_data()  # An unread body would corrupt the connection's next request.
    return Response(f"<Error><Code>{code}</Code><Message>{code}</Message></Error>", status)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--port", type=int, default=5000)
    parser.add_argument(
        "--credential-seconds", type=float, default=21600, help="The lifetime of a role's keys."
    )
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    warnings.filterwarnings("ignore", module="moto")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    account = Account(options.directory.absolute(), options.port, options.credential_seconds)
    print(account.url, flush=True)
    with contextlib.closing(account), contextlib.suppress(KeyboardInterrupt):
        while True:
            account.print_messages()
            account.update_machines()
            time.sleep(0.5)


if __name__ == "__main__":
    main()
