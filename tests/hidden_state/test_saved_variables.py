"""Programs with variables outside the state give the output that they give under mpiexec."""

from tests.sandbox.fault_runs import (
    assert_finishes_without_faults,
    assert_survives_node_loss,
    assert_survives_reclaim,
)


def test_sparse_matrix_in_state(sandbox):
    sandbox.write_program(
        setup="""
        import scipy.sparse
        state["operator"] = scipy.sparse.csr_array(np.eye(4))
        """,
        step="""
        state["operator"] *= 1.0001
        state["u"] = state["operator"] @ state["u"]
        """,
    )
    assert_finishes_without_faults(sandbox)


def test_running_maximum_is_not_classified_as_scratch(sandbox):
    """While the wave rises, each step replaces every item of `peak`, but also reads it."""
    sandbox.write_program(
        setup="""
        profile = np.linspace(1, 2, 128 * 128).reshape(128, 128)
        peak = np.zeros((128, 128))
        """,
        step="""
        elevation = profile * np.sin(np.pi * (step + 1) / 40) * np.exp(-step / 100)
        np.maximum(peak, elevation, out=peak)
        """,
        end='np.save(output_directory / f"peak_{comm.rank}.npy", peak)',
    )
    assert_survives_reclaim(sandbox)


def test_array_that_each_step_overwrites_is_saved_after_last_step(sandbox):
    """The loss occurs after `job.run`, so no repeated step computes the array again."""
    sandbox.write_program(
        setup="vorticity = np.zeros((128, 128))",
        step='vorticity[:] = state["u"][0]',
        end="""
        time.sleep(150 * float(sys.argv[1]))
        comm.Barrier()
        np.save(output_directory / f"vorticity_{comm.rank}.npy", vorticity)
        """,
        step_count=50,
    )
    assert_survives_node_loss(sandbox, step=50)
