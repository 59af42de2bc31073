"""Programs with variables outside the state give the output that they give under mpiexec."""

from tests.sandbox.fault_runs import (
    assert_finishes_without_faults,
    assert_survives_node_loss,
    assert_survives_reclaim,
    create_forcing_dataset,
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


def test_dataset_that_wraps_state_array_keeps_aliasing(sandbox):
    sandbox.write_program(
        setup="""
        import xarray
        snapshot = xarray.Dataset({"u": ("x", state["u"])})
        """,
        step="""
        if step % 20 == 19:
            snapshot.attrs["step"] = step
            snapshot.to_netcdf(output_directory / f"snapshot_{step}_{comm.rank}.nc")
        """,
    )
    assert_survives_reclaim(sandbox, step=40)


def test_array_assigned_beside_library_call_is_not_classified_as_cache(sandbox):
    """Every variable here has a supported type, and `cftime.num2date` is a pure function."""
    sandbox.write_program(
        setup="""
        import cftime
        current_month = 0
        monthly = np.zeros((12, 4))
        """,
        step="""
        global current_month
        month = step // 30
        if month != current_month:
            date = cftime.num2date(step, "days since 2000-01-01", "360_day")
            monthly[date.month - 2] = state["u"]
            current_month = month
        """,
        end='np.save(output_directory / f"monthly_{comm.rank}.npy", monthly)',
    )
    assert_survives_reclaim(sandbox)


def test_cache_is_recomputed_when_key_returns_to_value_of_step_zero(sandbox):
    """The reclaim occurs in month 0 of year 1. Step 0 has loaded month 0 of year 0."""
    forcing = create_forcing_dataset()
    for offset, name in enumerate(("0_0", "0_1", "1_0")):
        (forcing + offset).to_netcdf(sandbox.current_directory / f"forcing_{name}.nc")
    sandbox.write_program(
        setup="""
        import xarray
        loaded = forcing = None
        """,
        step="""
        global loaded, forcing
        year, month = divmod(step // 120, 2)
        if month != loaded:
            forcing = xarray.open_dataset(f"forcing_{year}_{month}.nc")
            loaded = month
        state["u"] += forcing["sst"][0].values
        """,
        step_count=360,
    )
    assert_survives_reclaim(sandbox, step=241)


def test_sum_in_dict_with_one_unsupported_value(sandbox):
    sandbox.write_program(
        setup='diagnostics = {"heat": 0.0, "trend": None}',
        step="""
        diagnostics["heat"] += state["u"][0]
        if step % 10 == 5:
            diagnostics["trend"] = np.poly1d(np.polyfit(np.arange(4.0), state["u"], 1))
        """,
        end='np.save(output_directory / f"heat_{comm.rank}.npy", diagnostics["heat"])',
    )
    assert_survives_reclaim(sandbox)


def test_future_that_prefetches_forcing(sandbox):
    sandbox.write_program(
        setup="""
        from concurrent.futures import ThreadPoolExecutor

        def load_forcing(index):
            return np.full(4, 1.5 * index)

        executor = ThreadPoolExecutor(1)
        next_forcing = executor.submit(load_forcing, 0)
        """,
        step="""
        global next_forcing
        if step in (0, 20, 190):
            state["forcing"] = next_forcing.result()
            next_forcing = executor.submit(load_forcing, step + 1)
        state["u"] += state["forcing"]
        """,
    )
    assert_survives_reclaim(sandbox, step=40)


def test_dataset_with_lazy_coordinate_outside_state(sandbox):
    """`zeros_like` allocates `sst` in memory, and leaves the coordinate `lat` in its file."""
    create_forcing_dataset().to_netcdf(sandbox.current_directory / "forcing.nc")
    sandbox.write_program(
        setup="""
        import xarray
        totals = xarray.zeros_like(xarray.open_dataset("forcing.nc").isel(time=0))
        """,
        step='totals["sst"] = totals["sst"] + state["u"]',
        end='np.save(output_directory / f"totals_{comm.rank}.npy", totals["sst"])',
    )
    assert_survives_reclaim(sandbox)


def test_own_module_imported_after_step_zero(sandbox):
    (sandbox.current_directory / "budget.py").write_text(
        "rows = []\n\ndef record_row(u):\n    rows.append(u.sum())\n"
    )
    sandbox.write_program(
        step="""
        if step >= 20:
            import budget
            budget.record_row(state["u"])
        """,
        end="""
        import budget
        np.save(output_directory / f"budget_{comm.rank}.npy", budget.rows)
        """,
    )
    assert_survives_reclaim(sandbox)


def test_datatype_rebuilt_in_late_step_survives_reclaim(sandbox):
    """Step 200 rebinds a module variable to a new indexed datatype."""
    sandbox.write_program(
        setup="""
        field, halo, wet_cell_type = np.arange(64.0), np.zeros(4), None
        peer = 1 - comm.rank
        """,
        step="""
        global wet_cell_type
        if step % 200 == 0:
            indices = np.random.default_rng(step // 200).permutation(64)[:4].tolist()
            wet_cell_type = MPI.DOUBLE.Create_indexed_block(1, indices).Commit()
        comm.Sendrecv([field, 1, wet_cell_type], peer, 0, halo, peer, 0)
        state["u"] += halo
        """,
        step_count=390,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim(step=210)
    sandbox.assert_output(launcher, expected)


def test_k1_zarr_array_that_steps_append_to(sandbox):
    """The array object caches its shape."""
    sandbox.write_program(
        setup="""
        import zarr
        path = output_directory / f"history_{comm.rank}.zarr"
        history = zarr.create_array(path, shape=(0, 4), chunks=(1, 4), dtype="f8")
        """,
        step="""
        if step % 10 == 0:
            history.append(state["u"][None])
        """,
    )
    assert_survives_reclaim(sandbox)


def test_k5_cache_built_from_evolving_state(sandbox):
    sandbox.write_program(
        setup="""
        from scipy.sparse import diags_array
        from scipy.sparse.linalg import splu
        factors = None
        """,
        step="""
        global factors
        if step in (20, 190):
            if factors is None:
                factors = splu(diags_array(state["u"]).tocsc())
            state["u"] += factors.solve(state["u"])
        """,
    )
    assert_survives_reclaim(sandbox, step=40)


def test_k5_conditionally_created_communicator(sandbox):
    sandbox.write_program(
        setup="group = None",
        step="""
        global group
        if step == 20 and group is None:
            group = comm.Split(0, comm.rank)
        if step == 190 and group is not None:
            state["u"] += group.size
        """,
    )
    assert_survives_reclaim(sandbox, step=40, error_pattern="communicator|group")


def test_globals_of_a_script_that_runpy_has_loaded(sandbox):
    (sandbox.current_directory / "plugin.py").write_text(
        "count = 0\n\ndef count_call():\n    global count\n    count += 1\n    return count\n"
    )
    sandbox.write_program(
        setup='import runpy; count_call = runpy.run_path("plugin.py")["count_call"]',
        step="count_call()",
        end='np.save(output_directory / f"count_{comm.rank}.npy", count_call())',
    )
    assert_survives_reclaim(sandbox)


def test_scheduler_of_the_standard_library(sandbox):
    sandbox.write_program(
        setup="""
        import sched
        events, steps = [], [0]
        scheduler = sched.scheduler(lambda: steps[-1], lambda seconds: None)
        """,
        step="""
        steps.append(step)
        scheduler.enter(50, 1, events.append, (step,))
        scheduler.run(blocking=False)
        """,
        end='np.save(output_directory / f"events_{comm.rank}.npy", events)',
    )
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.run_with_reclaim(step=70), expected, "`scheduler")
