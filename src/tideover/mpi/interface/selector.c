/* An audit library (rtld-audit(7)) that makes the loader open the client instead of an MPI library.

   It needs no C library, since the loader would map a second copy of that for it. The generated
   header defines `replacements` and DIRECTORY_VARIABLE. */
#include <stddef.h>
#include <stdint.h>

#include "../client/system_call.h"

/* With `is_fallback`, the real library is used if the loader finds it before its default directories. */
typedef struct { const char *soname, *client, *alias; int is_fallback; } Replacement;
#include "replacements.h"

#define EXPORT __attribute__((visibility("default")))
#ifdef __aarch64__
enum { SYS_FACCESSAT = 48, SYS_READLINKAT = 78 };
#else
enum { SYS_FACCESSAT = 269, SYS_READLINKAT = 267 };
#endif
enum { AT_FDCWD = -100, PATH_SIZE = 4096, NAME_SIZE = 64, MAX_LINK_COUNT = 40, LA_SER_DEFAULT = 0x40 };

static char directory[PATH_SIZE], result[PATH_SIZE + NAME_SIZE];

/* Returns the rest of `text` after `prefix`, or NULL. */
static const char *remove_prefix(const char *text, const char *prefix) {
    while (*prefix)
        if (*text++ != *prefix++) return NULL;
    return text;
}

static char *copy_string(char *target, const char *text) {
    for (int length = 1; *text && length < PATH_SIZE; length++) *target++ = *text++;
    *target = 0;
    return target;
}

static char *join_strings(const char *first, const char *second) {
    copy_string(copy_string(result, first), second);
    return result;
}

static int is_file(const char *path) { return !call_system(SYS_FACCESSAT, AT_FDCWD, (long)path, 0, 0, 0, 0); }

__attribute__((constructor)) static void read_directory(int count, char **arguments, char **environment) {
    for (const char *value; *environment; environment++)
        if ((value = remove_prefix(*environment, DIRECTORY_VARIABLE "="))) copy_string(directory, value);
}

/* Version 2 changes no function of this library. On AArch64, glibc 2.35 and later accept only that. */
EXPORT unsigned la_version(unsigned version) { return version < 2 ? version : 2; }

static const char *get_file_name(const char *path) {
    const char *name = path;
    for (const char *character = path; *character; character++)
        if (*character == '/') name = character + 1;
    return name;
}

/* Returns whether `name` is `soname`, or has further version numbers, as in libmpi.so.12.5.2. */
static int has_soname(const char *name, const char *soname) {
    const char *rest = remove_prefix(name, soname);
    if (!rest || (*rest && *rest != '.')) return 0;
    while (*rest == '.' || (*rest >= '0' && *rest <= '9')) rest++;
    return !*rest;
}

/* Returns whether the file `path` is the library of `item`. `link_name` is that of its target. */
static int is_library(const Replacement *item, const char *path, const char *name, const char *link_name) {
    if (has_soname(name, item->soname) || has_soname(link_name, item->soname)) return is_file(path);
    const char *version = remove_prefix(item->soname, name); /* For libmpi.so beside libmpi.so.12. */
    return version && version - item->soname >= 3 && remove_prefix(version - 3, ".so.") && is_file(join_strings(path, version));
}

/* Returns the name of the file to which the symbolic links at `path` lead. */
static const char *resolve_name(const char *path) {
    static char resolved[2 * PATH_SIZE], target[PATH_SIZE];
    copy_string(resolved, path);
    for (int count = 0; count < MAX_LINK_COUNT; count++) {
        long size = call_system(SYS_READLINKAT, AT_FDCWD, (long)resolved, (long)target, PATH_SIZE - 1, 0, 0);
        char *name = *target == '/' ? resolved : (char *)get_file_name(resolved);
        if (size <= 0 || name - resolved >= PATH_SIZE) break;
        target[size] = 0;
        copy_string(name, target);
    }
    return get_file_name(resolved);
}

static int has_mpi_in_name(const char *name) {
    for (; *name; name++)
        if (remove_prefix(name, "mpi")) return 1;
    return 0;
}

/* Only the C library's soname gives the client itself. Any other name gives a small library that
   needs that soname, so the loader finds a loaded client by name. Its inode changes at a restore. */
EXPORT char *la_objsearch(const char *path, uintptr_t *cookie, unsigned origin) {
    const char *name = get_file_name(path);
    if (!has_mpi_in_name(name)) return (char *)path;
    const char *link_name = name == path ? name : resolve_name(path);
    for (const Replacement *item = replacements; item->soname; item++) {
        const char *rest = remove_prefix(name, item->soname);
        int is_soname = rest && !*rest;
        if (item->is_fallback) {
            if (is_soname && origin == LA_SER_DEFAULT && !is_file(path)) return join_strings(directory, item->alias);
        } else if (name == path) {
            if (is_soname) return join_strings(directory, item->client);
        } else if (is_library(item, path, name, link_name)) {
            return join_strings(directory, item->alias);
        }
    }
    return (char *)path;
}
