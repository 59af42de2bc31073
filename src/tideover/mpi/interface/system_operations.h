/* Makes the system calls of MPI-IO and of windows. The rank owns the descriptors and the memory,
   so its image saves them. */
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

/* `ranges` has pairs of a file offset and a size. A read ends at the end of the file. */
static int64_t transfer_ranges(int is_write, int descriptor, char *data, const int64_t *ranges, int64_t range_count) {
    int64_t total = 0;
    for (; range_count--; ranges += 2)
        for (int64_t done = 0, size; done < ranges[1]; done += size, total += size) {
            int64_t offset = ranges[0] + done, rest = ranges[1] - done;
            size = is_write ? pwrite(descriptor, data + total, rest, offset) : pread(descriptor, data + total, rest, offset);
            if (size < 0 && errno == EINTR) size = 0;
            else if (size <= 0) return size ? -1 : total;
        }
    return total;
}

/* A buffer with gaps is packed, also before a read, which may fill only a part of it. */
static int64_t transfer_items(int is_write, int descriptor, char *buffer, int64_t count, int datatype, const int64_t *ranges, int64_t range_count) {
    if (!datatype) return transfer_ranges(is_write, descriptor, buffer, ranges, range_count);
    int64_t size = 0, result;
    for (int64_t index = 0; index < range_count; index++) size += ranges[2 * index + 1];
    TEMPORARY(packed);
    CALL("Pack_c", C_BINDING, (int64_t)buffer, count, datatype, (int64_t)allocate_temporary(&packed, size), size, (int64_t)&(int64_t){0}, COMM_SELF);
    result = transfer_ranges(is_write, descriptor, packed.data, ranges, range_count);
    if (!is_write) CALL("Unpack_c", C_BINDING, (int64_t)packed.data, size, (int64_t)&(int64_t){0}, (int64_t)buffer, count, datatype, COMM_SELF);
    return result;
}

/* `ranges` has pairs of an offset in `source` and a size. */
static void gather_ranges(char *target, const char *source, const int64_t *ranges, int64_t range_count) {
    for (; range_count--; target += ranges[1], ranges += 2) memcpy(target, source + ranges[0], ranges[1]);
}

/* `file` is a path, a descriptor, an address or a size. `result` gets the negated errno after a failure. */
static int run_system_operation(int64_t *result, int64_t operation, int64_t file, int64_t value, int64_t count, int64_t datatype, const int64_t *ranges, int64_t range_count) {
    switch (operation) {
    case SYSTEM_OPEN: *result = TEMP_FAILURE_RETRY(open((char *)file, value, 0666)); break;
    case SYSTEM_CLOSE: *result = close(file); break;
    case SYSTEM_UNLINK: *result = unlink((char *)file); break;
    case SYSTEM_SYNC: *result = fsync(file); break;
    case SYSTEM_GET_SIZE: *result = lseek(file, 0, SEEK_END); break;
    case SYSTEM_SET_SIZE: *result = ftruncate(file, value); break;
    case SYSTEM_ALLOCATE: if ((errno = posix_memalign((void **)result, value, file))) *result = -1; break;
    case SYSTEM_FREE: free((void *)file), *result = 0; break;
    case SYSTEM_MAP: *result = (int64_t)mmap(NULL, value, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); break;
    case SYSTEM_UNMAP: *result = munmap((void *)file, value); break;
    case SYSTEM_START_PROGRESS: *result = -!!(errno = tideover_start_progress()); break;
    case SYSTEM_GATHER: gather_ranges((char *)file, (char *)value, ranges, range_count), *result = 0; break;
    case SYSTEM_CONTROL: *result = TEMP_FAILURE_RETRY(ioctl(file, count, value)); break;
    default: *result = transfer_items(operation == SYSTEM_WRITE, file, (char *)value, count, datatype, ranges, range_count);
    }
    if (*result < 0) *result = -errno;
    return 0;
}

#define get_system_adapter(is_fortran) run_system_operation
