/* The core of the MPI client. Every entry point ends in `tideover_call`. */
#ifndef TIDEOVER_CORE_H
#define TIDEOVER_CORE_H

#include <stdint.h>

/* Runs the routine `name`, and returns its error code.

   `name` has no "MPI_" prefix, and is in static memory. `arguments` are those of MPICH's C binding,
   with every scalar and handle sign-extended. `binding` is passed on to the routine's handler. */
int tideover_call(const char *name, int64_t binding, const int64_t *arguments, int argument_count);

/* Starts the thread that serves windows, unless it runs. Returns 0 or an error number. */
int tideover_start_progress(void);

/* Waits for the end of that thread, which would keep the process alive after pthread_exit in main. */
void tideover_stop_progress(void);

#endif
