/* Moves a variable from the control area into the image when the model first reads it. It may be a
 * parameter, which must keep its value on every node. See environment.py. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "control.h"

EXPORT char *getenv(const char *name) {
    size_t length = strlen(name);
    for (char **entry = environ; length && entry && *entry; entry++) {
        if (strncmp(*entry, name, length) || (*entry)[length] != '=') continue;
        if ((unsigned long)*entry - STUB_ADDRESS < CONTROL_SIZE) {
            if ((*entry)[strlen(*entry) + 1]) {
                fprintf(stderr, "tideover: the model reads the environment variable %s, which was "
                                "set at the job's start, but is not set on this node\n", name);
                _exit(1);
            }
            if (!(*entry = strdup(*entry))) abort();
        }
        return *entry + length + 1;
    }
    return NULL;
}

/* A preloaded library is never in a setuid process. */
EXPORT char *secure_getenv(const char *name) { return getenv(name); }
