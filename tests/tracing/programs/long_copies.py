"""Repeats calls that the kernel ends early if a stop is pending, and prints the short ones."""

import os

from calls import has_input, print_value

SIZE = 8 << 20
zero, random = (os.open(f"/dev/{name}", os.O_RDONLY) for name in ("zero", "urandom"))
source, target = (os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR) for _ in range(2))
os.write(source, bytes(SIZE))
buffer = memoryview(bytearray(SIZE))
CALLS = {
    "read": lambda: os.readv(zero, [buffer[:1000], buffer[1000:]]),
    "pread": lambda: len(os.pread(random, SIZE, 0)),
    "getrandom": lambda: len(os.getrandom(SIZE)),
    "sendfile": lambda: os.sendfile(target, source, 0, SIZE),
    "copy_file_range": lambda: os.copy_file_range(source, target, SIZE, 0, 0),
}
short_names = set()
while not has_input():
    for name, function in CALLS.items():
        os.lseek(target, 0, os.SEEK_SET)
        if function() != SIZE:
            short_names.add(name)
    print_value("round")
print_value(sorted(short_names))
