"""In a process with threads, the tracer stops a send that may block."""

import pytest

from tests.data_plane.harness import MpiJob
from tests.known_issues.support import compile_source

# With the argument "full", each send with MSG_DONTWAIT fails. With any other, each one without it.
FILTERED_SENDS = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
int main(int argc, char **argv) {
    unsigned is_full = !strcmp(argv[1], "full"), allow = SECCOMP_RET_ALLOW;
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendto, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, allow),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, MSG_DONTWAIT, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, is_full ? SECCOMP_RET_ERRNO | EAGAIN : allow),
        BPF_STMT(BPF_RET | BPF_K, is_full ? allow : SECCOMP_RET_ERRNO | EPERM),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    MPI_Info info;
    int key_count = 0;
    initialize_mpi();
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)) return 1;
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) return 1;
    MPI_Info_create(&info);
    MPI_Info_set(info, "key", "value");
    MPI_Info_get_nkeys(info, &key_count);
    printf("%d", key_count);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("socket_state", ["empty", "full"])
def test_request_to_the_supervisor_blocks_only_on_a_full_socket(tmp_path, socket_state):
    with MpiJob([compile_source(tmp_path, FILTERED_SENDS), socket_state], 1) as job:
        assert job.finish() == ["1"]
