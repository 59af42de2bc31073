/* The control area and the descriptors of a model's process. paused_process.py has the same values.
 * An image holds the client's code, so a change here needs a new format.IMAGE_VERSION. */
#ifndef TIDEOVER_CONTROL_H
#define TIDEOVER_CONTROL_H

#include <dlfcn.h>

#include "client.h"

#define CONTROL_DESCRIPTOR 1002
#define DIRECTORY_DESCRIPTOR 1003
#define DIRECTORY_PATH "/proc/self/fd/1003"

#define STUB_ADDRESS 0x200000000000
#define COMMAND_ADDRESS 0x200000001000
#define IDENTITIES_ADDRESS 0x200000010000
#define VARIABLES_ADDRESS 0x200000200000
#define VARIABLE_SIZE 0x20000
#define CONTROL_SIZE 0x8000000

extern int tideover_has_control_area;
/* Whether the model has started a process since its last pause, before which all have ended. */
extern volatile int tideover_may_have_children;
void tideover_wait_for_node_signal(void);
void tideover_forget_children(void);
void tideover_end_workers(void), tideover_restart_workers(void);
int tideover_update_pid(void); /* Returns the real id. Only the model's own process may call it. */
int tideover_is_model_pid(int real_id);
void tideover_discard_stop_signals(void), tideover_check_read_variables(void);
void tideover_transfer_locks(int previous_id, int id);

/* Returns `path`, or a copy in `buffer` with "self" for the model's process id. */
#define PROC_PATH_SIZE 128
const char *tideover_translate_proc_path(const char *path, char *buffer);

/* The C library's function `name`, which the client interposes. It takes integers and pointers. */
#define NEXT(name)                                              \
    ({                                                          \
        static long (*function)(long, ...);                     \
        if (!function) function = dlsym(RTLD_NEXT, #name);      \
        function;                                               \
    })

#endif
