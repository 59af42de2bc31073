/* Calls mpi_f08's entry points with the array descriptors that ifx 2026.2 and flang 19 pass for
   `real(8) :: a(6, 5)`, and with the logical values of ifx. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>

void mpi_sendrecv_f08ts_(void *, int *, int *, int *, int *, void *, int *, int *, int *, int *, int *, void *, int *);
void mpi_cart_create_f08_(int *, int *, int *, int *, int *, int *, int *);
void mpi_op_create_f08_(void *, int *, int *, int *);

static void add_by_reference(double **input, double **output, int *count, int *type) { **output += **input; }

int main(void) {
    int self = MPI_COMM_SELF, type = MPI_DOUBLE, zero = 0, one = 1, six = 6, grid, size, coordinate;
    double a[30], b[30];
    MPI_Status status;
    MPI_Init(NULL, NULL);
    /* a(6:1:-2, 2:3), and b(1:6, *) with an assumed size. */
    int64_t sections[][12] = {{(int64_t)(a + 11), 8, 0, 1, 2, 0, 3, -16, 1, 2, 48, 1},
                              {(int64_t)(a + 11), 8, 0x1001c020133ee23, 1, 3, -16, 1, 2, 48}};
    int64_t wholes[][12] = {{(int64_t)b, 8, 0, 1, 2, 0, 6, 8, 1, -1, 48, 1},
                            {(int64_t)b, 8, 0x1001c020133ee23, 1, 6, 8, 1, -1, 48}};
    for (int compiler = 0; compiler < 2; compiler++) {
        for (int index = 0; index < 30; index++) a[index] = index, b[index] = -1;
        mpi_sendrecv_f08ts_(sections[compiler], &six, &type, &zero, &zero, wholes[compiler], &six, &type,
                            &zero, &zero, &self, &status, NULL);
        for (int index = 0; index < 7; index++) printf("%g ", b[index]);
        puts("");
    }

    int operation;
    mpi_op_create_f08_(add_by_reference, &one, &operation, NULL);
    MPI_Reduce_local(a + 2, a + 3, 1, type, operation);
    printf("%g ", a[3]);

    /* -1 is true, and -2 is `.not.` of 1. */
    int flags[] = {-2, -2, -1, -1}, others[] = {0, 1, -2, 1}, is_periodic = -2;
    MPI_Op operations[] = {MPI_LAND, MPI_LOR, MPI_LXOR};
    for (int index = 0; index < 3; index++) {
        int results[] = {others[0], others[1], others[2], others[3]};
        MPI_Reduce_local(flags, results, 4, MPI_LOGICAL, operations[index]);
        printf("%d%d%d%d ", results[0], results[1], results[2], results[3]);
    }
    mpi_cart_create_f08_(&self, &one, &one, &is_periodic, &zero, &grid, NULL);
    MPI_Cart_get(grid, 1, &size, &is_periodic, &coordinate);
    printf("%d\n", is_periodic);
    return MPI_Finalize();
}
