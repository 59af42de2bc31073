"""`tideover doctor` finds each gap, and prints the remedy for the host."""

import dataclasses
import errno
import json
import os
import platform
import shlex
import subprocess
import sys

import pytest

from tideover.sandbox.machine import check_machine
from tideover.sandbox.remedies import Host, Requirement, describe_remedy
from tideover.support.libc import Call

PLAIN_HOST = Host(container=None, settings={}, has_fuse_device=True, interpreter="/usr/bin/python3")
# Runs the command with the system call in its argument denied, as a container's filter does.
DENY_CALL = f"""
import sys
from tideover.cli.main import main
from tideover.sandbox.seccomp import ALLOW, FAIL, Rule, compile_filter, install_filter
from tideover.support.libc import Call, call_kernel
call_kernel(Call.PRCTL, 38, 1)
rules = {{int(sys.argv.pop()): Rule(FAIL + {errno.EPERM})}}
install_filter(compile_filter(rules, Rule(ALLOW), ALLOW))
main()
"""
CHECK_AS_USER = """
import ctypes, json, os
from tideover.sandbox.machine import check_machine
if os.geteuid() == 0:
    os.setgroups([])
    os.setresgid(65534, 65534, 65534)
    os.setresuid(65534, 65534, 65534)
    ctypes.CDLL(None).prctl(4, 1)
names = [problem.requirement.name for problem in check_machine()]
print(json.dumps([names, os.access("/dev/fuse", os.R_OK | os.W_OK)]))
"""


def run_python(*arguments):
    return subprocess.run([sys.executable, *arguments], capture_output=True, text=True)


def test_supported_machine_passes(kernel_support):
    process = run_python("-m", "tideover", "doctor")
    assert (process.returncode, process.stderr) == (0, "")
    assert process.stdout.startswith("This machine can run a job.")


def test_user_without_privileges_lacks_at_most_the_device(kernel_support):
    names, has_device = json.loads(run_python("-c", CHECK_AS_USER).stdout)
    assert names == ([] if has_device else ["FUSE"])


@pytest.mark.parametrize(
    ("call", "requirement"),
    [
        (Call.UNSHARE, Requirement.NAMESPACES),
        (Call.MOUNT, Requirement.NAMESPACES),
        (Call.PTRACE, Requirement.TRACING),
        (Call.PIDFD_GETFD, Requirement.TRACING),
    ],
)
def test_denied_call_is_found(kernel_support, monkeypatch, call, requirement):
    monkeypatch.setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
    process = run_python("-c", DENY_CALL, "doctor", str(int(call)))
    assert (process.returncode, process.stderr) == (1, "")
    assert process.stdout.splitlines()[0] == (
        f"Missing: {requirement.value}; its test failed:"
        f" [Errno 1] {call.name.lower()}: {os.strerror(errno.EPERM)}"
    )
    assert "privileged: true" in process.stdout


def test_old_kernel_and_other_architecture_are_found(monkeypatch):
    monkeypatch.setattr(platform, "release", lambda: "5.4.0-150-generic")
    monkeypatch.setattr(platform, "machine", lambda: "ppc64le")
    assert [problem.describe().splitlines()[0] for problem in check_machine()] == [
        "tideover needs Linux 5.14 or later, but this is Linux 5.4.0-150-generic.",
        "tideover needs an x86-64 or AArch64 CPU, but this CPU is ppc64le.",
    ]


def test_other_page_size_is_found(monkeypatch):
    monkeypatch.setattr(os, "sysconf", {"SC_PAGE_SIZE": 65536}.get)
    (problem,) = check_machine()
    assert "but this kernel's pages have 64 KiB" in problem.describe()


@pytest.mark.parametrize(
    ("requirement", "changes", "expected_text"),
    [
        (Requirement.NAMESPACES, {"container": "docker"}, "--security-opt systempaths=unconfined"),
        (Requirement.FUSE, {"container": "podman"}, "--security-opt unmask=ALL"),
        (Requirement.FUSE, {"has_fuse_device": False}, "modprobe fuse"),
        (Requirement.FUSE, {}, "chmod 666 /dev/fuse"),
        (Requirement.TRACING, {"settings": {"kernel.yama.ptrace_scope": "3"}}, "reboot"),
        (Requirement.NAMESPACES, {"settings": {"user.max_user_namespaces": "0"}}, "spaces=65536"),
    ],
)
def test_remedy_fits_the_host(requirement, changes, expected_text):
    assert expected_text in describe_remedy(requirement, dataclasses.replace(PLAIN_HOST, **changes))


def test_apparmor_profile_has_the_interpreter_as_text():
    settings = {"kernel.apparmor_restrict_unprivileged_userns": "1"}
    host = dataclasses.replace(PLAIN_HOST, settings=settings, interpreter="/a b/$(c)'/python")
    command = describe_remedy(Requirement.NAMESPACES, host).splitlines()[1]
    assert shlex.split(command)[2:] == [
        "abi <abi/4.0>,",
        "include <tunables/global>",
        """profile tideover "/a b/$(c)'/python" flags=(unconfined) { userns, }""",
        *("|", "sudo", "tee", "/etc/apparmor.d/tideover"),
    ]
