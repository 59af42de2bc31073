/* A system call without the C library. It returns the negated error number if it fails.
   No later call finds `fifth` or `sixth` in its registers. */
#ifndef TIDEOVER_SYSTEM_CALL_H
#define TIDEOVER_SYSTEM_CALL_H

static inline long call_system(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
#ifdef __aarch64__
    register long x8 __asm__("x8") = number, x0 __asm__("x0") = first, x1 __asm__("x1") = second;
    register long x2 __asm__("x2") = third, x3 __asm__("x3") = fourth;
    register long x4 __asm__("x4") = fifth, x5 __asm__("x5") = sixth;
    __asm__ volatile("svc #0; mov x4, #0; mov x5, #0"
                     : "+r"(x0), "+r"(x4), "+r"(x5), "+r"(x8)
                     : "r"(x1), "r"(x2), "r"(x3)
                     : "memory");
    return x0;
#else
    register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth, r9 __asm__("r9") = sixth;
    __asm__ volatile("syscall; xor %%r8d, %%r8d; xor %%r9d, %%r9d"
                     : "+a"(number), "+r"(r8), "+r"(r9)
                     : "D"(first), "S"(second), "d"(third), "r"(r10)
                     : "rcx", "r11", "memory", "cc");
    return number;
#endif
}

#endif
