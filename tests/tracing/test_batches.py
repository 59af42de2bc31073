"""Native functions that run in frozen threads."""

from xxhash import xxh3_128_digest


def test_function_runs_in_all_threads_and_leaves_their_registers(driver):
    driver.start_expressions("""
        import ctypes, mmap, threading
        memory = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
        memory[:] = b"a" * 4096
        if os.fork() == 0:
            memory[:] = b"b" * 4096
            signal.pause()
        for _ in range(3):
            threading.Thread(target=signal.pause, daemon=True).start()
    """)
    address = driver.evaluate("ctypes.addressof(ctypes.c_char.from_buffer(memory))")
    driver.wait_until_blocked(2)
    expected_contexts = driver.call("freeze")

    digests = driver.call("hash_pages", address, 1)
    driver.call("thaw")

    assert digests == [xxh3_128_digest(value * 4096) for value in (b"a", b"b")]
    driver.wait_until_blocked(2)
    assert driver.freeze_and_thaw() == expected_contexts
    assert driver.evaluate("1 + 1") == 2
