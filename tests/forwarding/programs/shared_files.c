/* All ranks write one file that stays open, and read a file that rank 0 replaces in each step. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

void pass_gate(void);

int main(int argument_count, char **arguments) {
    int rank, size;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int field = open("field", O_RDWR | O_CREAT, 0666), factors = open("factors", O_RDONLY);
    for (int step = 0; step < 10; step++) {
        long value, previous = 0;
        char factor;
        if (step == 5) pass_gate();
        FILE *file = fopen("weight", "r");
        if (fscanf(file, "%ld", &value) != 1 || read(factors, &factor, 1) != 1) return 1;
        fclose(file);
        if (step && pread(field, &previous, 8, ((step - 1) * size + (rank + 1) % size) * 8) != 8) return 2;
        value = (value * factor + previous + rank) % 1000003;
        MPI_Barrier(MPI_COMM_WORLD);
        if (pwrite(field, &value, 8, (step * size + rank) * 8) != 8) return 3;
        if (!rank) file = fopen("weight", "w"), fprintf(file, "%ld", value), fclose(file);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return 0;
}
