/* The numbered gates of gate.py, for C (`pass_gate();`) and Fortran (`call pass_gate()`). */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int is_open(int index) {
    const char *port = getenv("GATE_PORT");
    if (!port) return 1;
    struct sockaddr_in address = {AF_INET, htons(atoi(port)), {htonl(INADDR_LOOPBACK)}};
    int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    char response = 0;
    if (!connect(descriptor, (struct sockaddr *)&address, sizeof address)) {
        dprintf(descriptor, "gate 0 %d\n", index);
        (void)!read(descriptor, &response, 1);
    }
    close(descriptor);
    return response == '1';
}

/* All ranks call this. */
void pass_gate(void) {
    static int index;
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (;; usleep(50000)) {
        int may_pass = rank == 0 && is_open(index);
        MPI_Allreduce(MPI_IN_PLACE, &may_pass, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (may_pass) break;
    }
    index++;
}

void pass_gate_(void) { pass_gate(); }
