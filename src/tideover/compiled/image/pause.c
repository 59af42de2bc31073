/* Pauses the model's process, and executes system calls for its driver. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "control.h"

#define DESCRIPTOR_VARIABLE "TIDEOVER_CONTROL_DESCRIPTOR"
#define QUOTE(text) #text
#define TEXT(macro) QUOTE(macro)

/* The stub runs in the control area and uses no stack, so the driver can replace all other memory.
 * It sends its stack pointer, and then the result of each command: a system call's number and 6
 * arguments. A negative number makes it return with the first argument as its stack pointer. */
__asm__(".text\n"
        "stub_start:\n"
        "    movabs $" TEXT(COMMAND_ADDRESS) ", %rbx\n"
        "    mov %rsp, %rax\n"
        "1:  mov %rax, (%rbx)\n"
        "    mov $" TEXT(CONTROL_DESCRIPTOR) ", %edi; mov %rbx, %rsi; mov $8, %edx\n"
        "    mov $1, %eax; syscall\n" /* write */
        "    mov $56, %edx; mov $0x100, %r10d; xor %r8d, %r8d; xor %r9d, %r9d\n"
        "    mov $45, %eax; syscall\n" /* recvfrom with MSG_WAITALL */
        "    cmp $56, %rax; jne 3f\n"
        "    mov (%rbx), %rax; mov 8(%rbx), %rdi\n"
        "    test %rax, %rax; js 2f\n"
        "    mov 16(%rbx), %rsi; mov 24(%rbx), %rdx\n"
        "    mov 32(%rbx), %r10; mov 40(%rbx), %r8; mov 48(%rbx), %r9\n"
        "    syscall; jmp 1b\n"
        "2:  mov %rdi, %rsp; ret\n"
        "3:  mov $70, %edi; mov $231, %eax; syscall\n" /* exit_group */
        "stub_end:\n"
        /* Keeps the callee-saved registers and the floating-point environment on the stack. */
        "call_stub:\n"
        "    push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15\n"
        "    sub $520, %rsp; fxsave64 (%rsp)\n"
        "    movabs $" TEXT(STUB_ADDRESS) ", %rax; call *%rax\n"
        "    fxrstor64 (%rsp); add $520, %rsp\n"
        "    pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp; ret\n");

#pragma GCC visibility push(hidden)
extern const char stub_start[], stub_end[];
void call_stub(void);
#pragma GCC visibility pop

int tideover_has_control_area;

static void move_descriptor(int source, int target, int flags) {
    if (dup3(source, target, flags) != target) abort();
    close(source);
}

static void create_control_area(void) {
    void *area = (void *)STUB_ADDRESS;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    if (mmap(area, CONTROL_SIZE, PROT_READ | PROT_WRITE, flags, -1, 0) != area) abort();
    memcpy(area, stub_start, stub_end - stub_start);
    if (mprotect(area, COMMAND_ADDRESS - STUB_ADDRESS, PROT_READ | PROT_EXEC)) abort();
    move_descriptor(atoi(getenv(DESCRIPTOR_VARIABLE)), CONTROL_DESCRIPTOR, O_CLOEXEC);
    unsetenv(DESCRIPTOR_VARIABLE);
    move_descriptor(open(".", O_PATH), DIRECTORY_DESCRIPTOR, 0); /* Child processes use it too. */
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    tideover_discard_stop_signals();
    setvbuf(stdout, NULL, _IOLBF, 0);
    tideover_has_control_area = 1;
}

void tideover_run_hook(void) {
    int error_number = errno;
    sigset_t all_signals, mask;
    int is_first = !tideover_has_control_area;
    tideover_wait_for_node_signal();
    if (is_first) create_control_area();
    else tideover_end_workers();
    sigfillset(&all_signals);
    sigprocmask(SIG_SETMASK, &all_signals, &mask);
    int previous_pid = tideover_update_pid();
    call_stub();
    tideover_forget_children(); /* A restored process has other counts. */
    tideover_transfer_locks(previous_pid, tideover_update_pid());
    sigprocmask(SIG_SETMASK, &mask, NULL);
    tideover_check_read_variables();
    tideover_restart_workers();
    /* The driver has put those that each node supplies where no image includes them. */
    for (char *variable = (char *)VARIABLES_ADDRESS; is_first && *variable; variable += VARIABLE_SIZE)
        putenv(variable);
    errno = error_number;
}
