/* The C and C++ client of `tideover run --exec`. Include it in any file; nothing is linked.
 *
 * Every rank calls the same functions with the same steps, from one thread. Without tideover they
 * do nothing. A returned path is valid until the next call. rank/compiled/client_model.py
 * describes the messages.
 */
#ifndef TIDEOVER_H
#define TIDEOVER_H

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Send one request to the rank's driver. Return the path in its reply, or NULL. */
static inline const char *tideover_call_driver_(const char *request) {
    static char reply[4097];
    const char *descriptor = getenv("TIDEOVER_CLIENT_DESCRIPTOR");
    ssize_t size;
    if (descriptor == NULL) return NULL;
    fflush(stdout);
    do size = write(atoi(descriptor), request, strlen(request));
    while (size < 0 && errno == EINTR);
    if (size > 0) {
        do size = read(atoi(descriptor), reply, sizeof reply - 1);
        while (size < 0 && errno == EINTR);
    }
    if (size <= 0) {
        fputs("tideover: the connection to the rank's driver is closed\n", stderr);
        _exit(1);
    }
    reply[size] = '\0';
    return reply[0] == '/' ? reply : NULL;
}

/* Return the directory with this rank's restart files, or NULL to start as usual. */
static inline const char *tideover_get_restart_directory(void) {
    return tideover_call_driver_("restart");
}

/* Call after each step, with the number of completed steps and with no message in flight.
 * Return the directory in which to write the restart files now, or NULL. */
static inline const char *tideover_begin_checkpoint(long long step, int is_last) {
    char request[48];
    snprintf(request, sizeof request, "step %lld %d", step, is_last != 0);
    return tideover_call_driver_(request);
}

/* Call when the restart files are complete. Flushes all stdio streams. */
static inline void tideover_end_checkpoint(void) {
    fflush(NULL);
    while (tideover_call_driver_("end") != NULL) {
    }
}

#endif
