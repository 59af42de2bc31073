"""An image restores the threads, mappings and descriptors of a process, or refuses them."""

from tests.sandbox.compiled_models import build_model, run_compiler, run_job, run_reference


def test_threadprivate_data_of_a_shared_library_is_saved_or_reported(sandbox):
    """The library has no parallel region, so with --as-needed it does not depend on libgomp."""
    library_source = """
        real(8) function accumulate_flux(flux)
          real(8), intent(in) :: flux
          real(8), save :: total_flux = 0
          !$omp threadprivate(total_flux)
          total_flux = total_flux + flux
          accumulate_flux = total_flux
        end function
        """
    (sandbox.root / "physics.f90").write_text(dedent(library_source))
    library_flags = ("-fopenmp", "-shared", "-fPIC", "-Wl,--as-needed")
    run_compiler(sandbox, "mpifort", *library_flags, "physics.f90", "-o", "libphysics.so")
    build_model(
        sandbox,
        "f90",
        declarations="""
        real(8), external :: accumulate_flux
        real(8) :: fluxes(2)
        integer :: column
        """,
        step="""
        !$omp parallel do num_threads(2) schedule(static)
        do column = 1, 2
          fluxes(column) = accumulate_flux(1d0)
        end do
        u = u + sum(fluxes)
        """,
        flags=("-fopenmp", "-L.", "-lphysics", f"-Wl,-rpath,{sandbox.root}"),
        step_count=100,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    launcher = run_job(sandbox, "--checkpoint-interval", "1s")
    sandbox.assert_output_or_error(launcher, expected, "thread")
