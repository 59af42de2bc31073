"""Forwarded routines give the results of MPICH."""

from tests.sandbox.compiled_models import build_model, run_job, run_reference


def test_type_struct_accepts_mpi_ub(sandbox):
    build_model(
        sandbox,
        "f90",
        declarations="""
        integer :: row_type, interleaved_type
        real(8) :: row(3), matrix(2, 3)
        """,
        end="""
        call MPI_Type_vector(3, 1, 2, MPI_REAL8, row_type, error)
        call MPI_Type_struct(2, [1, 1], [0, 8], [row_type, MPI_UB], interleaved_type, error)
        call MPI_Type_commit(interleaved_type, error)
        row = u * [1, 2, 3]
        call MPI_Allgather(row, 3, MPI_REAL8, matrix, 1, interleaved_type, MPI_COMM_WORLD, error)
        u = matrix(2, 2)
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_struct_of_a_resized_type_keeps_its_extent(sandbox):
    """The records are packed, so their extent of 12 bytes is no multiple of their alignment."""
    build_model(
        sandbox,
        "c",
        declarations="struct __attribute__((packed)) record { double depth; int index; };",
        end="""
        MPI_Datatype padded_type, record_type, message_type;
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8},
                               (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &padded_type);
        MPI_Type_create_resized(padded_type, 0, sizeof(struct record), &record_type);
        MPI_Type_create_struct(1, (int[]){3}, (MPI_Aint[]){0}, &record_type, &message_type);
        MPI_Type_commit(&message_type);
        struct record records[8] = {0};
        for (int index = 0; !rank && index < 6; index++) records[index].depth = u / (3 + index);
        MPI_Bcast(records, 2, message_type, 0, MPI_COMM_WORLD);
        u = records[3].depth;
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_complex_product_has_the_bits_of_mpich(sandbox):
    """The results differ only on a CPU with fused multiply-add instructions."""
    build_model(
        sandbox,
        "c",
        end="""
        double complex phases[16], products[16];
        for (int index = 0; index < 16; index++) phases[index] = cexp(I * (u + 0.11 * index));
        MPI_Allreduce(phases, products, 16, MPI_C_DOUBLE_COMPLEX, MPI_PROD, MPI_COMM_WORLD);
        sprintf(path, "products.%d", rank);
        file = fopen(path, "w");
        fwrite(products, sizeof products, 1, file);
        fclose(file);
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_synchronous_send_request_can_be_freed(sandbox):
    build_model(
        sandbox,
        "c",
        end="""
        MPI_Request request;
        static double sent_value;
        sent_value = u;
        MPI_Issend(&sent_value, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &request);
        MPI_Request_free(&request);
        MPI_Recv(&u, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_get_elements_accepts_a_struct(sandbox):
    build_model(
        sandbox,
        "c",
        end="""
        struct { double position; int index; } particle = {u, rank};
        MPI_Datatype particle_type;
        MPI_Status status;
        int element_count;
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8},
                               (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &particle_type);
        MPI_Type_commit(&particle_type);
        MPI_Sendrecv_replace(&particle, 1, particle_type, 1 - rank, 0, 1 - rank, 0,
                             MPI_COMM_WORLD, &status);
        MPI_Get_elements(&status, particle_type, &element_count);
        u += element_count;
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)
