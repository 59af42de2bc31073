/* Gives libgfortran a read-only descriptor for a file outside the working directory, until it writes.
 *
 * Fortran opens its inputs for reading and writing by default, and a change of such a file does not
 * show who wrote it. Here the first write is an open, which the file monitor can refuse.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "control.h"

/* <fcntl.h> would declare the functions below. */
int fcntl(int descriptor, int command, ...);
/* These status flags have no effect on a read-only regular file. They mark such a descriptor. */
enum { DEFERRED_WRITE_FLAGS = O_APPEND | O_NONBLOCK };

#define FORMAT_LINK(descriptor) format_link(descriptor, (char[PROC_PATH_SIZE]){0})
static char *format_link(int descriptor, char *buffer) {
    snprintf(buffer, PROC_PATH_SIZE, "/proc/self/fd/%d", descriptor);
    return buffer;
}

static int is_fortran_update(int flags, void *caller) {
    Dl_info library;
    return tideover_has_control_area && (flags & ~(O_CREAT | O_CLOEXEC | O_LARGEFILE)) == O_RDWR &&
           dladdr(caller, &library) && strstr(library.dli_fname, "libgfortran");
}

static int is_writable_outside_file(const char *path) {
    char root[PATH_MAX], real_path[PATH_MAX] = "";
    struct stat status;
    int descriptor = NEXT(open)((long)path, O_PATH | O_CLOEXEC);
    if (descriptor < 0) return 0;
    long length = readlink(DIRECTORY_PATH, root, sizeof root);
    int is_outside = length > 0 && readlink(FORMAT_LINK(descriptor), real_path, PATH_MAX - 1) > 0 &&
                     (strncmp(real_path, root, length) || real_path[length] != '/');
    int is_regular = !fstat(descriptor, &status) && S_ISREG(status.st_mode);
    close(descriptor);
    return is_outside && is_regular && !access(real_path, W_OK);
}

static int open_file(const char *path, int flags, int mode, void *caller) {
    char buffer[PROC_PATH_SIZE];
    path = tideover_translate_proc_path(path, buffer);
    if (!is_fortran_update(flags, caller) || !is_writable_outside_file(path))
        return NEXT(open)((long)path, flags, mode);
    int descriptor = NEXT(open)((long)path, O_RDONLY | (flags & O_CLOEXEC));
    if (descriptor >= 0) fcntl(descriptor, F_SETFL, DEFERRED_WRITE_FLAGS);
    return descriptor;
}

/* Call after a write has failed. Returns whether it can be repeated. */
static int reopen_for_writing(int descriptor) {
    int error_number = errno, flags = fcntl(descriptor, F_GETFL);
    errno = error_number;
    if (flags < 0 || (flags & (O_ACCMODE | DEFERRED_WRITE_FLAGS)) != DEFERRED_WRITE_FLAGS) return 0;
    /* The monitor takes only this access mode for a write. */
    int copy = NEXT(open)((long)FORMAT_LINK(descriptor), O_WRONLY | O_CLOEXEC);
    if (copy < 0) return 0;
    close(copy);
    if ((copy = NEXT(open)((long)FORMAT_LINK(descriptor), O_RDWR | O_CLOEXEC)) < 0) return 0;
    lseek(copy, lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
    dup3(copy, descriptor, fcntl(descriptor, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0);
    close(copy);
    return 1;
}

#define DEFINE_OPEN(name)                                                  \
    EXPORT int name(const char *path, int flags, int mode) {               \
        return open_file(path, flags, mode, __builtin_return_address(0));  \
    }
#define DEFINE_WRITE(name, type)                                           \
    EXPORT type name##_(int descriptor, long a, long b) __asm__(#name);    \
    type name##_(int descriptor, long a, long b) {                         \
        type result = NEXT(name)(descriptor, a, b);                        \
        return result < 0 && reopen_for_writing(descriptor) ? NEXT(name)(descriptor, a, b) : result; \
    }

DEFINE_OPEN(open) DEFINE_OPEN(open64)
DEFINE_WRITE(write, long) DEFINE_WRITE(writev, long)
DEFINE_WRITE(ftruncate, int) DEFINE_WRITE(ftruncate64, int)
