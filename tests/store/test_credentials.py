"""Each source of AWS credentials, with every service of AWS mocked on loopback."""

import hashlib
import json
import os
import re
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import botocore.credentials
import pytest

from tests.store.servers import create_error_response
from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import RejectedRequestError
from tideover.store.location import open_store, read_service_endpoint
from tideover.store.s3_settings import SMALL_OBJECT_SIZE

ROLE = "arn:aws:iam::000000000000:role/dummy"
START_URL = "http://127.0.0.1/start"
STS_DENIAL = b"<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>"
PROFILES = f"""
[profile keys]
aws_access_key_id = profile-id
aws_secret_access_key = dummy-secret
region = eu-west-1
[profile role]
role_arn = {ROLE}
source_profile = keys
[profile sso]
sso_session = lab
sso_account_id = 000000000000
sso_role_name = dummy
[sso-session lab]
sso_start_url = {START_URL}
sso_region = us-east-1
"""


class Account:
    """Issues the key `key-N`, where N is `generation`. The bucket takes the others as expired."""

    def __init__(self, server):
        self.server, self.generation, self.issue_count = server, 0, 0
        self.lifetime, self.failure = timedelta(hours=1), None
        server.intercept = self.respond

    def respond(self, request):
        if request.path.startswith("/bucket"):
            key_id = re.search("Credential=([^/]*)", request.headers["Authorization"])[1]
            is_valid = key_id in (f"key-{self.generation}", "profile-id")
            return None if is_valid else create_error_response(400, "ExpiredToken")
        if self.failure:
            return self.failure
        if request.path.endswith(("/api/token", "/security-credentials/")):
            return 200, b"dummy"
        self.issue_count += 1
        expiry = datetime.now(UTC) + self.lifetime
        values = {
            "AccessKeyId": f"key-{self.generation}",
            "SecretAccessKey": "dummy-secret",
            "SessionToken": "dummy-token",
            "Token": "dummy-token",
            "Expiration": expiry.isoformat(),
        }
        if request.path.startswith("/federation"):
            values = {name[0].lower() + name[1:]: value for name, value in values.items()}
            values = {"roleCredentials": values | {"expiration": int(expiry.timestamp() * 1000)}}
        elif action := re.search(r"Action=(\w+)", request.body.decode()):
            elements = "".join(f"<{name}>{value}</{name}>" for name, value in values.items())
            result = f"<{action[1]}Result><Credentials>{elements}</Credentials></{action[1]}Result>"
            return 200, f"<Response>{result}</Response>".encode()
        return 200, json.dumps(values).encode()


@pytest.fixture
def account(mock_s3, monkeypatch, tmp_path):
    (tmp_path / "config").write_text(PROFILES)
    token = {"accessToken": "dummy", "expiresAt": "2999-01-01T00:00:00Z"}
    (tmp_path / f"{hashlib.sha1(b'lab').hexdigest()}.json").write_text(json.dumps(token))
    monkeypatch.setattr("botocore.tokens.SSOTokenProvider._SSO_TOKEN_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_ENDPOINT_URL", mock_s3.url)  # It applies to STS and SSO too.
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    return Account(mock_s3)


@pytest.fixture
def select_source(account, monkeypatch, tmp_path):
    def set_variables(source):
        variables = {
            "web identity": {
                "AWS_WEB_IDENTITY_TOKEN_FILE": tmp_path / "config",
                "AWS_ROLE_ARN": ROLE,
            },
            "container": {"AWS_CONTAINER_CREDENTIALS_FULL_URI": account.server.url},
            "instance": {
                "AWS_EC2_METADATA_SERVICE_ENDPOINT": account.server.url,
                "AWS_EC2_METADATA_DISABLED": "false",
            },
        }
        for name, value in variables.get(source, {"AWS_PROFILE": source}).items():
            monkeypatch.setenv(name, str(value))

    return set_variables


def write_objects(store):
    """The two sizes use different clients."""
    store.put("small", b"1")
    store.put("large", bytes(SMALL_OBJECT_SIZE + 1))


@pytest.mark.parametrize("source", ["role", "sso", "web identity", "container"])
def test_keys_are_refreshed_before_they_expire(account, select_source, source):
    select_source(source)
    account.lifetime = timedelta(minutes=1)
    store = open_store("s3://bucket", "job")
    for account.generation in range(3):
        write_objects(store)
    account.lifetime, issue_count = timedelta(hours=1), account.issue_count
    write_objects(store)
    assert account.issue_count == issue_count + 1


@pytest.mark.parametrize("source", ["role", "sso", "instance"])
def test_rejected_keys_are_replaced_for_the_retry(account, select_source, source):
    select_source(source)
    write_objects(store := open_store("s3://bucket", "job"))
    account.generation += 1
    with pytest.raises(RejectedRequestError, match="ExpiredToken"):
        store.get("small")
    write_objects(store)


@pytest.mark.parametrize("expiry", ["", "2020-01-01T00:00:00+00:00"])
def test_expired_exported_session_yields_to_a_role(select_source, monkeypatch, expiry):
    select_source("instance")
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
        monkeypatch.setenv(name, "dummy-expired")
    monkeypatch.setenv("AWS_CREDENTIAL_EXPIRATION", expiry)
    write_objects(open_store("s3://bucket", "job"))


def test_wrong_static_keys_never_yield_to_another_identity(account, select_source, open_bucket):
    select_source("role")
    store = open_bucket(account.server)
    for _ in range(2):
        with pytest.raises(RejectedRequestError):
            store.get("a")


def test_profile_gives_the_region(account, select_source):
    select_source("keys")
    write_objects(open_store("s3://bucket", "job"))
    for request in account.server.requests:
        assert "/eu-west-1/s3/" in request.headers["Authorization"]


@pytest.mark.parametrize(
    ("source", "failure", "message"),
    [
        ("instance", (404, b""), "attach an IAM role"),
        ("sso", (401, b'{"__type": "UnauthorizedException"}'), "aws sso login"),
        ("role", (403, STS_DENIAL), "AccessDenied"),
        ("missing", None, r"profile \(missing\) could not be found"),
    ],
)
def test_source_without_credentials_is_refused(account, select_source, source, failure, message):
    select_source(source)
    account.failure = failure
    with pytest.raises(ConfigurationError, match=message):
        open_store("s3://bucket", "job")


@pytest.mark.parametrize("source", ["role", "container"])
def test_unavailable_credential_service_is_an_outage(account, select_source, monkeypatch, source):
    monkeypatch.setattr("botocore.utils.ContainerMetadataFetcher.SLEEP_TIME", 0)
    select_source(source)
    account.failure = create_error_response(503, "ServiceUnavailable")
    store = open_store("s3://bucket", "job")
    with pytest.raises(StoreError) as caught:
        store.get("a")
    assert type(caught.value) is StoreError
    account.failure = None
    write_objects(store)


@pytest.mark.parametrize(
    "variables",
    [
        {},
        {"AWS_ACCESS_KEY_ID": "dummy-id"},
        {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""},
        {"AWS_ROLE_ARN": "dummy-role"},
    ],
)
def test_missing_credentials_are_refused_before_any_request(account, monkeypatch, variables):
    provider = botocore.credentials.InstanceMetadataProvider
    monkeypatch.setattr(provider, "load", lambda _: pytest.fail("the metadata service is unnamed"))
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(ConfigurationError, match="set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"):
        open_store("s3://bucket", "job")
    assert account.server.requests == []


def test_start_with_static_keys_does_not_import_botocore(open_bucket, mock_s3):
    open_bucket(mock_s3)
    code = (
        "import sys, tideover.agent.main, tideover.store.location as location\n"
        "store = location.open_store('s3://bucket', 'job')\n"
        "store.check_access(), store.put('a', b'1'), store.get('a'), store.delete('a')\n"
        "assert 'botocore' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", code], env=os.environ, check=True)


def test_profile_gives_region_and_endpoint_beside_exported_keys(account, monkeypatch, tmp_path):
    text = f"[default]\nregion = eu-north-1\nendpoint_url = {account.server.url}\n"
    (tmp_path / "config").write_text(text)
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key-0")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy-secret")
    assert read_service_endpoint("s3://bucket") == account.server.url  # Before any request.

    write_objects(open_store("s3://bucket", "job"))
    scopes = {
        re.search(r"/\d{8}/([^/]+)/s3/", request.headers["Authorization"])[1]
        for request in account.server.requests
    }
    assert scopes == {"eu-north-1"}
