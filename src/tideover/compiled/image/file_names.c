/* Gives the model's files inode numbers and absolute paths that a restore does not change.
 *
 * libgfortran and HDF5 remember the inode number of each open file, and a program may remember its
 * working directory. descriptors.py fills the table of identities.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

#include "control.h"

/* <unistd.h>, <fcntl.h> and <sys/stat.h> would declare or redirect the functions below. */
long syscall(long number, ...);
enum { CURRENT_DIRECTORY = -100, NO_FOLLOW = 0x100, RESTORE_COUNT_SHIFT = 40 };
enum { GET_FLAGS = 3, ACCESS_MODE_MASK = 3, READ_WRITE = 2, EMPTY_READ_FLAGS = 014400 };
enum { UNFILTERED_MARK = 0x7D1DE0FE };

struct identity { /* The start of struct stat. */
    uint64_t device, inode;
};

struct identities {
    uint64_t restore_count, count;
    struct {
        struct identity actual, reported;
    } entries[];
};

/* A file that was open at a restore keeps its identity. No other file can get an earlier one. */
static int translate_identity(long result, struct identity *status) {
    const struct identities *table = (const struct identities *)IDENTITIES_ADDRESS;
    if (result || !tideover_has_control_area) return result;
    for (uint64_t index = 0; index < table->count; index++)
        if (!memcmp(&table->entries[index].actual, status, sizeof *status)) {
            *status = table->entries[index].reported;
            return 0;
        }
    status->device += table->restore_count << RESTORE_COUNT_SHIFT;
    return 0;
}

/* Another rank may have written or removed a file of the working directory; see foreign_files.py. The
 * file monitor must not delay the other queries, so they carry the mark of system_call_filter.py. */
static long get_filter_mark(const char *path) {
    if (!path || !*path) return UNFILTERED_MARK;
    int may_be_real_path = strstr(path, "/output-") || strstr(path, "/tideover-"); /* See former_paths.py. */
    return *path != '/' || strstr(path, "/proc/self/fd/") == path || may_be_real_path ? 0 : UNFILTERED_MARK;
}

static int stat_path(int directory, const char *path, void *status, int flags) {
    char buffer[PROC_PATH_SIZE];
    path = tideover_translate_proc_path(path, buffer);
    long result = syscall(SYS_newfstatat, directory, path, status, flags, 0, get_filter_mark(path));
    return translate_identity(result, status);
}

EXPORT int access(const char *path, int mode) {
    char buffer[PROC_PATH_SIZE];
    path = tideover_translate_proc_path(path, buffer);
    return syscall(SYS_access, path, mode, 0, 0, 0, get_filter_mark(path));
}

/* Fortran's OPEN creates a missing file by default, so only a read shows that the model expects an
 * input there. accesses.py recognises the flags of this open. */
static void report_empty_read(int descriptor) {
    char link[PROC_PATH_SIZE], path[PATH_MAX] = "";
    if ((syscall(SYS_fcntl, descriptor, GET_FLAGS) & ACCESS_MODE_MASK) != READ_WRITE) return;
    if (syscall(SYS_lseek, descriptor, 0L, SEEK_CUR)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    syscall(SYS_readlink, link, path, sizeof path - 1, 0, 0, (long)UNFILTERED_MARK);
    long copy = syscall(SYS_openat, CURRENT_DIRECTORY, path, EMPTY_READ_FLAGS);
    if (copy >= 0) syscall(SYS_close, copy);
}

EXPORT long read(int descriptor, void *buffer, size_t size) {
    long result = NEXT(read)(descriptor, buffer, size);
    int error_number = errno;
    if (!result && size) report_empty_read(descriptor);
    return errno = error_number, result;
}

/* glibc before 2.33 has the __x forms instead. */
#define DEFINE(name, call, ...)                                  \
    EXPORT int name(__VA_ARGS__) { return call; }              \
    EXPORT int name##64(__VA_ARGS__) { return call; }
#define DEFINE_ALL(name, old_name, call, ...) \
    DEFINE(name, call, __VA_ARGS__)           \
    DEFINE(old_name, call, int version __attribute__((unused)), __VA_ARGS__)

DEFINE_ALL(stat, __xstat, stat_path(CURRENT_DIRECTORY, path, status, 0), const char *path,
           void *status)
DEFINE_ALL(lstat, __lxstat, stat_path(CURRENT_DIRECTORY, path, status, NO_FOLLOW), const char *path,
           void *status)
DEFINE_ALL(fstat, __fxstat, translate_identity(syscall(SYS_fstat, descriptor, status), status),
           int descriptor, void *status)
DEFINE_ALL(fstatat, __fxstatat, stat_path(directory, path, status, flags), int directory,
           const char *path, void *status, int flags)

/* Copy `path` to `buffer`, or to a new one, with DIRECTORY_PATH for the rank's directory. */
static char *translate_path(const char *path, char *buffer, size_t size) {
    char root[PATH_MAX];
    long length = syscall(SYS_readlink, DIRECTORY_PATH, root, sizeof root, 0, 0, UNFILTERED_MARK);
    int is_inside = length > 0 && !strncmp(path, root, length) && strchr("/", path[length]);
    const char *prefix = is_inside ? DIRECTORY_PATH : "", *suffix = is_inside ? path + length : path;
    size_t required_size = strlen(prefix) + strlen(suffix) + 1;
    if ((buffer || size) && size < required_size) return errno = ERANGE, NULL;
    if (!buffer && !(buffer = malloc(size ? size : required_size))) return NULL;
    return strcat(strcpy(buffer, prefix), suffix);
}

EXPORT char *getcwd(char *buffer, size_t size) {
    char path[PATH_MAX];
    return syscall(SYS_getcwd, path, sizeof path) < 0 ? NULL : translate_path(path, buffer, size);
}

EXPORT char *realpath(const char *name, char *buffer) {
    char *path = canonicalize_file_name(name);
    char *result = path ? translate_path(path, buffer, buffer ? PATH_MAX : 0) : NULL;
    free(path);
    return result;
}

EXPORT char *get_current_dir_name(void) { return getcwd(NULL, 0); }
EXPORT char *__getcwd_chk(char *buffer, size_t size) { return getcwd(buffer, size); }
EXPORT char *__realpath_chk(const char *name, char *buffer) { return realpath(name, buffer); }
