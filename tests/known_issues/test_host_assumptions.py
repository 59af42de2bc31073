"""Open bugs: what the runtime assumes about the machine's packages and its other users."""

import contextlib
import os
import socket

import pytest

from tideover.agent.files import installers
from tideover.supervisor import reservation


@pytest.mark.xfail(strict=True, reason="READ-8: the files of an RPM package count as local ones")
def test_rpm_is_asked_for_its_packages(tmp_path, monkeypatch):
    """So on Rocky Linux, any further package refuses a node."""
    (stub := tmp_path / "rpm").write_text(f"#!/bin/sh\n: >{tmp_path}/asked\n")
    stub.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setattr(installers, "DPKG_DIRECTORY", tmp_path / "absent")
    installers.read_installation()
    assert (tmp_path / "asked").exists()


@pytest.mark.xfail(strict=True, reason="READ-8: any process can take a core's abstract name")
def test_other_program_cannot_reserve_a_core(monkeypatch):
    prefix = f"\0tideover-test-{os.urandom(8).hex()}-"
    monkeypatch.setattr(reservation, "NAME_PREFIX", prefix)
    with socket.socket(socket.AF_UNIX) as other, contextlib.ExitStack() as stack:
        other.bind(f"{prefix}0")
        stack.callback((core := reservation.CoreReservation({0})).release)
        assert core.acquire(0) == 0
