"""An image keeps the state of OpenMP's idle threads."""

from tests.sandbox.compiled_models import build_model, run_job, run_reference


def test_runtime_library_calls_of_openmp_threads_are_not_refused(sandbox):
    build_model(
        sandbox,
        "f90",
        declarations="""
        real(8) :: values(2), matrix(40, 40)
        integer :: column
        """,
        step="""
        !$omp parallel do num_threads(2) schedule(static) private(path, matrix)
        do column = 1, 2
          write (path, *) u + column
          read (path, *) values(column)
          call random_number(matrix)
          matrix = exp(-values(column))
          values(column) = sum(matmul(matrix, matrix))
        end do
        u = u + sum(values)
        """,
        flags=("-fopenmp",),
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)
