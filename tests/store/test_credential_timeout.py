"""A credential provider that does not return."""

import threading
from datetime import UTC, datetime, timedelta

import pytest
from botocore.credentials import RefreshableCredentials

from tideover.errors import StoreError
from tideover.store.bucket import credentials


@pytest.mark.parametrize("is_loaded", [False, True], ids=["load", "refresh"])
def test_hung_credential_process_is_survived_or_reported(monkeypatch, is_loaded):
    may_return = threading.Event()

    def fetch_keys():
        may_return.wait(30)
        expiry = (datetime.now(UTC) + timedelta(minutes=9)).isoformat()
        return {"access_key": "id", "secret_key": "dummy", "token": None, "expiry_time": expiry}

    def load_credentials():
        return RefreshableCredentials.create_from_metadata(fetch_keys(), fetch_keys, "process")

    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    monkeypatch.setattr(credentials, "_load_credentials", load_credentials)
    may_return.set()
    provider = credentials.Credentials()
    if not is_loaded:
        provider.handle_rejection()
    may_return.clear()
    with monkeypatch.context() as patch, pytest.raises(StoreError, match="no result within"):
        patch.setattr(credentials, "PROVIDER_TIMEOUT_SECONDS", 0.1, raising=False)
        provider.get_frozen_credentials()
    may_return.set()
    assert provider.get_frozen_credentials().access_key == "id"
