"""Credentials become placeholders, and parameters stay."""

import pytest

from tideover.sandbox.environment import create_rank_environment

SECRET = "s3cr3t/0123456789abcdef"


@pytest.mark.parametrize(
    "name",
    [
        *("TIDEOVER_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"),
        *("AWS_CONTAINER_AUTHORIZATION_TOKEN", "AZURE_STORAGE_ACCOUNT_KEY", "AZURE_CLIENT_SECRET"),
        *("AZURE_STORAGE_CONNECTION_STRING", "GOOGLE_SERVICE_ACCOUNT_KEY", "WANDB_API_KEY"),
        *("PGPASSWORD", "MYSQL_PWD", "CDS_KEY", "FTP_PASS", "github_token"),
    ],
)
def test_credential_becomes_a_placeholder_unless_it_is_passed(name):
    (value,) = create_rank_environment({name: SECRET}).values()
    assert SECRET not in value
    assert f"-x {name}" in value
    assert create_rank_environment({name: SECRET}, [name]) == {name: SECRET}


def test_parameters_stay():
    environment = {
        "PWD": "/home/user",
        "OLDPWD": "/home",
        "SORT_KEY": "depth",
        "HIGH_PASS": "0.25",
        "LOW_PASS": "1000",
        "RUN_PWD": "/scratch/run",
        "SECOND_PASS": "true",
        "TOKENIZERS_PARALLELISM": "false",
        "GIT_AUTHOR_NAME": "author",
        "EMPTY_TOKEN": "",
        "DATA_URL": "https://example.org/data?mail=user@example.org",
    }
    assert create_rank_environment(environment) == environment


def test_user_and_password_of_a_url_are_replaced():
    environment = {"PROXIES": "http://user:p@ss@proxy:3128 ftp://name@host/path"}
    placeholder = "hidden-by-tideover-pass-it-with--x-PROXIES"
    assert create_rank_environment(environment) == {
        "PROXIES": f"http://{placeholder}@proxy:3128 ftp://{placeholder}@host/path"
    }
