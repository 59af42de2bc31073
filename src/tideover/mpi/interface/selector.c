/* An audit library (rtld-audit(7)) that makes the loader open the client instead of an MPI library.

   It needs no C library, since the loader would map a second copy of that for it. The generated
   header defines `replacements` and DIRECTORY_VARIABLE. */
#include <stddef.h>
#include <stdint.h>

#include "../client/system_call.h"

typedef struct { const char *soname, *client, *alias; } Replacement;
#include "replacements.h"

#define EXPORT __attribute__((visibility("default")))
#ifdef __aarch64__
enum { SYS_FACCESSAT = 48 };
#else
enum { SYS_FACCESSAT = 269 };
#endif
enum { AT_FDCWD = -100, PATH_SIZE = 4096, NAME_SIZE = 64 };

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

/* Only the C library's soname gives the client itself. Any other name gives an empty library that
   needs that soname, so the loader finds a loaded client by name. Its inode changes at a restore. */
EXPORT char *la_objsearch(const char *path, uintptr_t *cookie, unsigned origin) {
    const char *name = path;
    for (const char *character = path; *character; character++)
        if (*character == '/') name = character + 1;
    for (const Replacement *item = replacements; item->soname; item++) {
        const char *version = remove_prefix(item->soname, name);
        if (!version || version - item->soname < 3) continue;
        if (name == path) {
            if (!*version) return join_strings(directory, item->client);
        } else if ((!*version || remove_prefix(version - 3, ".so.")) && is_file(join_strings(path, version))) {
            return join_strings(directory, item->alias); /* Also for libmpi.so beside libmpi.so.12. */
        }
    }
    return (char *)path;
}
