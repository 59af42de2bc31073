"""EXT-2: users whom only a daemon of the host knows, as with LDAP."""

import os
import sys
from pathlib import Path

HOST = Path(__file__).with_name("programs") / "name_service_host.py"
PREFIX = ["unshare", "--mount", *["--map-root-user"] * bool(os.geteuid()), sys.executable, HOST]
OPTIONS = ["--nodes", 1, "--spares", 0, "--failure-timeout", "100s"]


def run_script(job, script):
    launcher = job.start(*OPTIONS, "sh", "-c", script, prefix=PREFIX)
    assert launcher.wait() == 0, launcher.stderr
    return launcher.stdout.split()


def test_ranks_know_the_jobs_user_and_group(sandbox_job):
    assert run_script(sandbox_job.job, "whoami; id -gn; id -u user0") == ["user0", "group0", "0"]


def test_ranks_know_another_user(sandbox_job):
    script = "getent passwd 54321 user7; echo ~user8; getent group 9 group10; id -G user7"
    assert run_script(sandbox_job.job, f"{script}; getent passwd absent || echo absent") == [
        *(f"user{number}:x:{number}:{number}:Name:/home/user:/bin/sh" for number in (54321, 7)),
        *("/home/user", "group9:x:9:first,second", "group10:x:10:first,second"),
        *("7", "100", "absent"),
    ]


def test_lookups_continue_after_a_resume(sandbox_job):
    source = """if True:
        import os, pwd, time
        while not os.path.exists("CONTINUE"):
            print(pwd.getpwnam("user7").pw_uid, flush=True)
            time.sleep(0.05)
        print(pwd.getpwnam("user8").pw_uid)
    """
    job = sandbox_job.job
    launcher = job.start(*OPTIONS, sys.executable, "-c", source, prefix=PREFIX)
    job.wait_until(lambda: "7" in launcher.stdout, "the first lookup")
    job.run_command("stop")
    assert launcher.wait() == 130, launcher.stderr
    job.store.put("inbox/CONTINUE", b"")
    launcher = job.start(*OPTIONS, sys.executable, "-c", source, prefix=PREFIX)
    assert (launcher.wait(), launcher.stdout.split()[-1]) == (0, "8"), launcher.stderr
