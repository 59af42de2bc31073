"""A stand-in for one machine's metadata service on AWS, Google Cloud or Azure, on loopback.

python examples/mock_metadata.py --port 8100
tideover agent --notice-source aws --metadata-url http://127.0.0.1:8100 ...
curl -X POST 'http://127.0.0.1:8100/mock/reclaim?seconds=120'   # also /mock/rebalance, /mock/cancel
"""

import argparse
import json
import secrets
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

VM_NAME = "scale-set_1"


def format_time(timestamp: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(timestamp))


class MetadataServer(ThreadingHTTPServer):
    """`overrides` maps a path to the status and body that replace its reply.

    The role's keys are dummies, whose session token is their time of expiry.
    """

    def __init__(self, port: int = 0, zone: str = "zone-a") -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.zone = zone
        self.instance_id, self.instance_type = "i-0123456789abcdef0", "large"
        self.life_cycle = "spot"
        self.credential_seconds = 21600.0
        self.session_token = secrets.token_hex()
        self.deadline: float | None = None
        self.recommended_at: float | None = None
        self.overrides: dict[str, tuple[int, str]] = {}

    def list_values(self) -> dict[str, str]:
        """Return the body of every path that exists now."""
        deadline, recommended_at = self.deadline, self.recommended_at
        compute = {"name": VM_NAME, "location": "region", "zone": self.zone, "vmSize": "large"}
        expiry = time.time() + self.credential_seconds
        credentials = {
            "AccessKeyId": "dummy-id",
            "SecretAccessKey": "dummy-secret",
            "Token": f"{expiry:.0f}",
            "Expiration": format_time(expiry),
        }
        values = {
            "/latest/meta-data/instance-id": self.instance_id,
            "/latest/meta-data/local-ipv4": self.server_address[0],
            "/latest/meta-data/iam/security-credentials/": "role",
            "/latest/meta-data/iam/security-credentials/role": json.dumps(credentials),
            "/latest/meta-data/placement/availability-zone": self.zone,
            "/latest/meta-data/instance-type": self.instance_type,
            "/latest/meta-data/instance-life-cycle": self.life_cycle,
            "/computeMetadata/v1/instance/zone": f"projects/1/zones/{self.zone}",
            "/computeMetadata/v1/instance/machine-type": "projects/1/machineTypes/large",
            "/computeMetadata/v1/instance/preempted": "FALSE" if deadline is None else "TRUE",
            "/computeMetadata/v1/instance/maintenance-event": "NONE",
            "/metadata/instance/compute": json.dumps(compute),
        }
        events = []
        if deadline is not None:
            notice = {"action": "terminate", "time": format_time(deadline)}
            values["/latest/meta-data/spot/instance-action"] = json.dumps(notice)
            is_started = deadline <= time.time()
            events.append(
                {
                    "EventType": "Preempt",
                    "Resources": [VM_NAME],
                    "EventStatus": "Started" if is_started else "Scheduled",
                    "NotBefore": "" if is_started else formatdate(deadline, usegmt=True),
                }
            )
        if recommended_at is not None:
            recommendation = json.dumps({"noticeTime": format_time(recommended_at)})
            values["/latest/meta-data/events/recommendations/rebalance"] = recommendation
        values["/metadata/scheduledevents"] = json.dumps({"Events": events})
        return values


class RequestHandler(BaseHTTPRequestHandler):
    """Requires the headers that each real service requires."""

    server: MetadataServer

    def do_GET(self) -> None:
        url, headers = urlsplit(self.path), self.headers
        if url.path.startswith("/latest/"):
            status = (
                200 if headers["X-aws-ec2-metadata-token"] == self.server.session_token else 401
            )
        elif url.path.startswith("/computeMetadata/"):
            status = 200 if headers["Metadata-Flavor"] == "Google" else 403
        else:
            status = 200 if headers["Metadata"] == "true" and "api-version=" in url.query else 400
        body = self.server.list_values().get(url.path)
        if status != 200 or body is None:
            self.send_reply(404 if status == 200 else status, "")
        else:
            self.send_reply(200, body)

    def do_PUT(self) -> None:
        has_lifetime = "X-aws-ec2-metadata-token-ttl-seconds" in self.headers
        if self.path == "/latest/api/token" and has_lifetime:
            self.send_reply(200, self.server.session_token)
        else:
            self.send_reply(400, "")

    def do_POST(self) -> None:
        url = urlsplit(self.path)
        seconds = parse_qs(url.query).get("seconds", ["120"])[0]
        if url.path == "/mock/reclaim" and seconds.isdecimal():
            self.server.deadline = time.time() + int(seconds)
        elif url.path == "/mock/rebalance":
            self.server.recommended_at = time.time()
        elif url.path == "/mock/cancel":
            self.server.deadline = self.server.recommended_at = None
        else:
            self.send_reply(400, "use /mock/reclaim?seconds=N, /mock/rebalance or /mock/cancel\n")
            return
        self.send_reply(200, "ok\n")

    def send_reply(self, status: int, body: str) -> None:
        status, body = self.server.overrides.get(urlsplit(self.path).path, (status, body))
        self.send_response(status)
        self.send_header("Content-Length", str(len(body.encode())))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, format: str, *arguments: object) -> None:
        """Each agent polls once per second, so requests are not logged."""


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--port", type=int, default=8100)
    parser.add_argument("--zone", default="zone-a")
    options = parser.parse_args()
    with MetadataServer(options.port, options.zone) as server:
        print(server.url, flush=True)
        server.serve_forever()
