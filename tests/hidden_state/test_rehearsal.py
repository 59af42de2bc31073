"""Every rank's rehearsals run, and find what no checkpoint holds."""


def remove_allreduce(sandbox):
    """Let the ranks of model.py drift apart."""
    path = sandbox.current_directory / "model.py"
    path.write_text(path.read_text().replace("comm.allreduce(step % 7)", "1"))


def assert_hidden_state_is_found(sandbox, *options):
    launcher = sandbox.start_launcher("--spares", 0, *options)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "not in the state" in launcher.stderr_path.read_text()
    assert "is incomplete" not in launcher.stderr_path.read_text()


def test_hidden_state_is_found_on_rank_that_lags_behind_its_neighbour(sandbox):
    """Rank 1 ends each step with the message of the next step in its queue."""
    sandbox.step_seconds = 0
    sandbox.write_program(
        setup="os.call_count = 0  # A variable of a library, which no checkpoint saves.",
        step="""
        if comm.rank == 0:
            comm.send(step, 1)
            time.sleep(0.001)
        else:
            time.sleep(0.05)
            os.call_count += 1
            state["u"] += comm.recv(source=0) + os.call_count
            comm.Iprobe(0, tag=1)
        """,
    )
    remove_allreduce(sandbox)
    assert_hidden_state_is_found(sandbox)


def test_rehearsal_finds_hidden_state_despite_early_message(sandbox):
    """Rank 0 sends its next message while rank 1 waits for the slower rank 2."""
    sandbox.step_seconds = 0
    sandbox.write_program(
        setup="os.call_count = 0",
        step="""
        if comm.rank == 1:
            comm.send(step, dest=0)
            comm.send(step, dest=2)
            os.call_count += 1
            state["u"] += comm.recv(source=0) + comm.recv(source=2) + os.call_count
        else:
            time.sleep(0.02 * comm.rank)
            state["u"] += comm.sendrecv(step, dest=1, source=1)
        """,
    )
    remove_allreduce(sandbox)
    assert_hidden_state_is_found(sandbox, "--nodes", 3)


def test_rehearsal_memory_is_bounded_by_state_size(sandbox):
    """A step makes 60 transposes of an 8 MiB state, so each rank receives 480 MiB in it."""
    sandbox.write_program(
        setup="""
        import resource

        state["field"], transposed = np.ones(1 << 20), np.empty(1 << 20)
        """,
        step="""
        for _ in range(60):
            comm.Alltoall(state["field"], transposed)
            state["field"][:] = transposed
        """,
        end="""
        if comm.rank == 0:
            print("peak_mebibytes", resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
        """,
        step_count=8,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--spares", 0)
    sandbox.assert_output(launcher, expected)
    reference_peak, peak = (
        int(command.stdout_path.read_text().split()[-1]) for command in sandbox.commands[:2]
    )
    assert peak <= reference_peak + 200
    assert "a step receives more than 128 MiB" in launcher.stderr_path.read_text()


def test_rehearsal_replays_steps_that_write_netcdf(sandbox):
    sandbox.write_program(
        setup="import netCDF4\nos.call_count = 0",
        step="""
        with netCDF4.Dataset(output_directory / f"latest_{comm.rank}.nc", "w") as file:
            file.createDimension("x", 4)
            file.createVariable("u", "f8", ("x",))[:] = state["u"]
        os.call_count += 1
        state["u"] += os.call_count
        """,
    )
    assert_hidden_state_is_found(sandbox)
