"""What an administrator changes so that a machine can run a sandbox."""

import enum
import os
import shlex
import sys
from dataclasses import dataclass

from tideover.support import procfs


class Requirement(enum.Enum):
    KERNEL = "Linux 5.14 or later"
    ARCHITECTURE = "an x86-64 or AArch64 CPU"
    REGISTERS = "a CPU without the registers of SME and FP8"
    PAGES = "pages of 4 KiB and addresses of 48 bits"
    NAMESPACES = "root or user namespaces"
    FUSE = "/dev/fuse"
    TRACING = "ptrace and seccomp"


@dataclass(frozen=True)
class Host:
    """What decides the remedy.

    Attributes:
        container: `kubernetes`, `podman`, `docker`, or None.
        settings: The value of each sysctl of `_SETTING_NAMES` that this kernel has.
        interpreter: The real path of Python's executable.
    """

    container: str | None
    settings: dict[str, str]
    has_fuse_device: bool
    interpreter: str


_APPARMOR_SETTING = "kernel.apparmor_restrict_unprivileged_userns"
_COUNT_SETTING = "user.max_user_namespaces"
_DEBIAN_SETTING = "kernel.unprivileged_userns_clone"
_YAMA_SETTING = "kernel.yama.ptrace_scope"
_SETTING_NAMES = (_APPARMOR_SETTING, _COUNT_SETTING, _DEBIAN_SETTING, _YAMA_SETTING)

_ENGINE_OPTIONS = (
    "--device /dev/fuse --cap-add SYS_ADMIN"
    " --security-opt seccomp=unconfined --security-opt apparmor=unconfined"
)
_CONTAINER_REMEDIES = {
    "docker": "Start the container as root, with these options of `docker run`:\n"
    f"  {_ENGINE_OPTIONS} --security-opt systempaths=unconfined",
    "podman": "Start the container as root, with these options of `podman run`:\n"
    f"  {_ENGINE_OPTIONS} --security-opt label=disable --security-opt unmask=ALL",
    "kubernetes": "Add this to the container in the pod's specification:\n"
    "  securityContext:\n"
    "    privileged: true\n"
    "    runAsUser: 0\n"
    "Under Pod Security Admission, its namespace needs this label:\n"
    "  pod-security.kubernetes.io/enforce: privileged",
}


def read_host() -> Host:
    settings = {}
    for name in _SETTING_NAMES:
        if os.access(path := "/proc/sys/" + name.replace(".", "/"), os.R_OK):
            settings[name] = procfs.read_file(path).decode().strip()
    markers = {
        "kubernetes": "KUBERNETES_SERVICE_HOST" in os.environ,
        "podman": os.path.exists("/run/.containerenv"),
        "docker": os.path.exists("/.dockerenv"),
    }
    container = next((name for name, is_present in markers.items() if is_present), None)
    return Host(container, settings, os.path.exists("/dev/fuse"), os.path.realpath(sys.executable))


def describe_remedy(requirement: Requirement, host: Host) -> str:
    """Return the steps that meet `requirement` on `host`. Commands are indented."""
    if requirement == Requirement.KERNEL:
        return "Use a newer system, such as Ubuntu 22.04, Debian 12 or RHEL 9."
    if requirement == Requirement.ARCHITECTURE:
        return "Use a machine with an Intel, AMD or 64-bit Arm CPU."
    if requirement == Requirement.REGISTERS:
        return "Use a CPU such as Graviton 2 to 4. Linux hides SME if it boots with arm64.nosme."
    if requirement == Requirement.PAGES:
        return "Use the default kernel of Amazon Linux 2023, Ubuntu 22.04, Debian 12 or RHEL 9."
    if requirement == Requirement.TRACING and host.settings.get(_YAMA_SETTING) == "3":
        return f"Set {_YAMA_SETTING} to 2 or less in the host's /etc/sysctl.d, and reboot it."
    if host.container is not None:
        return _CONTAINER_REMEDIES[host.container]
    if requirement == Requirement.FUSE and not host.has_fuse_device:
        return "Load the module:\n  sudo modprobe fuse"
    if requirement == Requirement.FUSE:
        return "Run as root, or give the device its usual mode:\n  sudo chmod 666 /dev/fuse"
    if requirement == Requirement.TRACING:
        return (
            "Run tideover outside of any debugger or seccomp filter, on a kernel with"
            " CONFIG_CHECKPOINT_RESTORE and CONFIG_SECCOMP_FILTER."
        )
    return _describe_namespace_remedy(host)


def _describe_namespace_remedy(host: Host) -> str:
    for name, value in ((_COUNT_SETTING, 65536), (_DEBIAN_SETTING, 1)):
        if host.settings.get(name) == "0":
            return f"Run as root, or permit user namespaces:\n{_describe_setting(name, value)}"
    if host.settings.get(_APPARMOR_SETTING) == "1":
        lines = (
            "abi <abi/4.0>,",
            "include <tunables/global>",
            f'profile tideover "{host.interpreter}" flags=(unconfined) {{ userns, }}',
        )
        return (
            "AppArmor restricts user namespaces, as on Ubuntu 24.04. Run as root, or permit them"
            " for this Python interpreter:\n"
            f"  printf '%s\\n' {shlex.join(lines)} | sudo tee /etc/apparmor.d/tideover\n"
            "  sudo apparmor_parser -r /etc/apparmor.d/tideover\n"
            f"Or permit them for all programs:\n{_describe_setting(_APPARMOR_SETTING, 0)}"
        )
    return (
        "Run as root, outside of any chroot or seccomp filter, on a kernel with CONFIG_USER_NS,"
        " CONFIG_PID_NS and CONFIG_TIME_NS."
    )


def _describe_setting(name: str, value: int) -> str:
    return (
        f"  echo {name}={value} | sudo tee /etc/sysctl.d/99-tideover.conf\n  sudo sysctl --system"
    )
