import json
import resource
import sys
from pathlib import Path

import pytest
import typer

from tideover.cli.configuration import read_defaults
from tideover.cli.main import app, main
from tideover.launcher import launcher


class Launched(BaseException):
    pass


@pytest.fixture
def invoke(monkeypatch):
    """Run `tideover run` up to the launch."""

    def capture_settings(settings, observers, read_survey):
        raise Launched(settings)

    def run(arguments):
        monkeypatch.setattr(launcher, "run_job", capture_settings)
        monkeypatch.setattr(sys, "argv", ["tideover", "run", *arguments.split()])
        main()

    return run


@pytest.fixture
def get_settings(invoke):
    def get(arguments):
        with pytest.raises(Launched) as caught:
            invoke(arguments)
        return caught.value.args[0]

    return get


@pytest.fixture
def get_error(invoke, capfd):
    def get(arguments):
        with pytest.raises(SystemExit) as caught:
            invoke(arguments)
        assert caught.value.code in (1, 2)
        return capfd.readouterr().err

    return get


def test_arguments_after_the_program_belong_to_it(get_settings):
    node = get_settings("--nodes 3 model.py --nodes 9 -m -- --help").node
    arguments = ("--nodes", "9", "-m", "--", "--help")
    assert node.program.arguments == (str(Path("model.py").absolute()), *arguments)
    assert (node.parameters.group_count, node.job_name) == (3, "model")
    node = get_settings("-m package.module --job other").node
    assert node.program.arguments == ("-m", "package.module", "--job", "other")
    assert node.job_name == "module"


def test_option_overrides_variable_which_overrides_file(get_settings, monkeypatch):
    Path("tideover.toml").write_text(
        'nodes = 5\nspares = 5\nranks_per_node = 5\nmax-loss = "2 min"\ninput = ["model.py"]\n'
        'failure-domain = "for agents only"'
    )
    monkeypatch.setenv("TIDEOVER_NODES", "4")
    monkeypatch.setenv("TIDEOVER_SPARES", "4")
    monkeypatch.setenv("TIDEOVER_SERVICE_HOST", "set by Kubernetes")
    settings = get_settings("--nodes 3 model.py")
    parameters = settings.node.parameters
    assert (parameters.group_count, settings.spare_count, parameters.group_size) == (3, 4, 5)
    assert parameters.max_loss_seconds == 120
    assert settings.node.input_files == (str(Path("model.py").absolute()),)
    assert settings.node.memory_share == 1 / 7
    assert not settings.is_fresh


def test_time_scale_divides_defaults_and_the_trace_only(get_settings):
    trace = {"events": [], "boot_delays_s": [120, 60], "failure_domain_count": 3}
    Path("trace.json").write_text(json.dumps(trace))
    settings = get_settings("--faults trace.json --time-scale 60 --store-bandwidth 1GB/s model.py")
    parameters = settings.node.parameters
    assert (settings.boot_delays_seconds, settings.failure_domain_count) == ((2, 1), 3)
    assert parameters.max_loss_seconds == 10
    assert parameters.failure_timeout_seconds == parameters.pack_delay_seconds == 2
    assert parameters.flush_bytes_per_second == 0.9e9
    settings = get_settings(
        "--faults trace.json --time-scale 60 --max-loss 1m --boot-delay 0s --pack-delay never "
        "--checkpoint-interval auto model.py"
    )
    parameters = settings.node.parameters
    assert (settings.boot_delays_seconds, parameters.max_loss_seconds) == ((0,), 60)
    assert parameters.pack_delay_seconds is parameters.checkpoint_interval_seconds is None


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("--nodes 0", "--nodes"),
        ("--replicas 1", "--replicas"),
        ("--notice 120", "the unit is missing"),
        ("--checkpoint-interval 0s", "greater than zero"),
        ("--checkpoint-interval 5m --max-loss 1m", "exceeds --max-loss 1m"),
        ("--time-scale nan", "--time-scale"),
        ("--cache-memory lots", "'lots'"),
        ("--cache-memory 64", "the unit is missing"),
        ("--cache-memory 900TB", "not enough memory for 3 node(s)"),
        ("--cache-directory model.py", "--cache-directory"),
        ("--summary missing/summary.json", "does not exist"),
        ("--faults missing.json", "missing.json"),
        ("--store s3://bucket/prefix --store-bandwidth 1GB/s", "need a directory"),
    ],
)
def test_impossible_value_is_named(get_error, arguments, expected):
    assert expected in get_error(f"{arguments} model.py")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("ndoes = 4", "unknown key 'ndoes'; did you mean 'nodes'?"),
        ("nodes = true", "'nodes' must be a string or a number"),
        ("nodes = 2.5", "'2.5'"),
        ("max-loss = 5", "(set in tideover.toml)"),
        ("takeover = 'fast'", "(set in tideover.toml)"),
        ("ignore-divergence = 'no'", "must be true or false"),
        ("max-loss = '1m'\nmax_loss = '2m'", "are the same key"),
        ("[run]\nnodes = 4", "no tables"),
        ("token = 'secret'", "TIDEOVER_TOKEN"),
        ("fresh = true", "only on the command line"),
        ("nodes =", "cannot read tideover.toml"),
        pytest.param("nodes = " + "[" * 5000 + "]" * 5000, "nested too deeply", id="arrays"),
        pytest.param("nodes" + ".a" * 3000 + " = 1", "must be a string or a number", id="tables"),
        pytest.param("nodes = " + "9" * 5000, "cannot read tideover.toml", id="digits"),
        pytest.param("nodes = 0x" + "f" * 5000, "limit of 64 bits", id="hexadecimal"),
        ('store = "a\\u0000b"', "'store' must not contain a NUL character"),
    ],
)
def test_invalid_configuration_file_is_named(get_error, text, expected):
    Path("tideover.toml").write_text(text)
    assert expected in get_error("model.py")


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("TIDEOVER_MAXLOSS", "5m", "did you mean TIDEOVER_MAX_LOSS?"),
        ("TIDEOVER_MAX_LOSS", "5", "(set in TIDEOVER_MAX_LOSS)"),
        ("TIDEOVER_FRESH", "1", "only on the command line"),
    ],
)
def test_invalid_variable_is_named(get_error, monkeypatch, name, value, expected):
    monkeypatch.setenv(name, value)
    assert expected in get_error("model.py")


def test_file_takes_flags_any_case_and_home_paths(get_settings, monkeypatch, tmp_path):
    monkeypatch.setenv("HOME", str(tmp_path))
    Path("tideover.toml").write_text(
        'reset-connections = true\nbind-to = "NONE"\nstore-interval = "Auto"\n'
        'token-file = "~/token"\ninput = ["~/model.py"]'
    )
    node = get_settings("model.py").node
    assert (node.program.may_reset_connections, node.may_bind) == (True, False)
    assert node.token == (tmp_path / "token").read_text().strip()
    assert node.input_files == (str(tmp_path / "model.py"),)
    monkeypatch.setenv("TIDEOVER_RESET_CONNECTIONS", "false")
    assert not get_settings("model.py").node.program.may_reset_connections


def test_other_commands_share_common_keys_and_prefix_their_own():
    Path("tideover.toml").write_text(
        'listen = "agent:1"\nstore-serve-listen = "server:2"\ntoken-file = "token"\n'
        "status-json = true"
    )
    defaults = read_defaults(typer.main.get_command(app))
    assert defaults["agent"] == {"listen": "agent:1", "token_file": "token"}
    assert defaults["store"]["serve"] == {"listen": "server:2", "token_file": "token"}
    assert defaults["status"] == {"is_json": True, "token_file": "token"}


def test_low_descriptor_limit_is_refused(get_error, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (256, 256))
    assert "(`ulimit -Hn`) is 256" in get_error("--ranks-per-node 48 model.py")


def test_too_many_ranks_per_node_are_refused(get_error):
    assert "256 exceeds the limit of 250" in get_error("--ranks-per-node 256 model.py")


def test_cpu_level_is_read_from_the_file_and_validated(get_settings, get_error):
    assert get_settings("model.py").node.cpu_level == "native"
    Path("tideover.toml").write_text('cpu-level = "x86-64-v3"\n')
    assert get_settings("model.py").node.cpu_level == "x86-64-v3"
    assert "x86-64-v4" in get_error("--cpu-level avx2 model.py")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("[" * 100_000, "nested too deeply"),
        ('{"events": [], "seed": %s}' % ("9" * 5000), "invalid"),
    ],
    ids=["arrays", "digits"],
)
def test_malformed_trace_is_named(get_error, text, expected):
    Path("trace.json").write_text(text)
    assert expected in get_error("--faults trace.json model.py")
