"""Numbers that set-up takes from the clock or the process keep their first values."""

from tests.sandbox.harness import read_files


def test_k6_values_from_clock_and_process_id_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import tempfile

        def create_noise(seed):
            return np.random.default_rng(seed).random(4)

        np.random.seed(time.time_ns() % 2**32)
        forcing, noise = np.random.rand(4), create_noise(time.time_ns())
        phase, offset = time.time(), os.getpid()
        options = {"seed": time.time_ns(), "scratch": tempfile.mkdtemp()}
        own_scratch, pid, start_time = options["scratch"], os.getpid(), time.monotonic()
        """,
        step="""
        assert (options["scratch"], pid) == (own_scratch, os.getpid())
        assert time.monotonic() - start_time > 0
        with open(output_directory / f"{comm.rank}.log", "a") as log:
            print(*forcing, *noise, phase, 2 * offset, options["seed"], file=log)
        """,
    )
    launcher = sandbox.run_with_reclaim()
    assert launcher.returncode == 0, launcher.describe_result()
    lines = sandbox.read_output()["0.log"].splitlines()
    assert len(lines) == 200 and len(set(lines)) == 1


def test_text_and_date_from_clock_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import datetime, logging, uuid
        created = datetime.datetime.now()
        stamp, options = created.strftime("%H%M%S_%f"), {"run": uuid.uuid4().hex}
        (directory := output_directory / f"run_{comm.rank}_{stamp}").mkdir()
        stamped_logger = logging.getLogger(f"model.{stamp}")
        label = uuid.uuid4().hex
        rates = {label: 1}
        run_id, case_id = uuid.uuid4().hex, uuid.uuid4().hex
        logger, cases = logging.getLogger(run_id), {case_id: []}
        api_token = own_token = f"private-{time.time()}"
        """,
        step="""
        with open(directory / "history.log", "a") as log:
            print(created, stamp, options, directory.name, file=log)
        assert api_token == own_token and label in rates and case_id in cases
        assert logging.getLogger(run_id) is logger
        """,
    )
    launcher = sandbox.run_with_reclaim()
    assert launcher.returncode == 0, launcher.describe_result()
    logs = [data.splitlines() for name, data in sandbox.read_output().items() if "history" in name]
    assert [(len(lines), len(set(lines))) for lines in logs] == [(200, 1)] * 2
    assert not any(b"private-1" in data for data in read_files(sandbox.store).values())
