/* An audit library (rtld-audit(7)) that runs the system calls of script.py instead of the program.

   The loader runs its constructor before it loads any other library. It uses no C library. */

#define SCRIPT_ADDRESS 0x100800000000
#define VDSO_ADDRESS 0x200008100000
enum { SCRIPT_DESCRIPTOR = 1002, LOOP_OFFSET = 64, MAX_PART_COUNT = 8 };
enum { SYS_READ = 0, SYS_WRITE = 1, SYS_OPEN = 2, SYS_CLOSE = 3, SYS_LSEEK = 8, SYS_MMAP = 9, SYS_MREMAP = 25, SYS_EXIT_GROUP = 231 };
enum { SEEK_END = 2, PROT_READ = 1, PROT_WRITE = 2, PROT_EXEC = 4, MAP_PRIVATE = 2, MAP_FIXED = 16, MREMAP_MAYMOVE = 1, MREMAP_FIXED = 2 };

/* A record at %rdi has a call's number, 6 arguments, the expected result, and a message with its
   size. The last has a negative number, a stack pointer, a function and its two arguments.
   The loop runs in the script's memory and uses no stack, so the calls can replace all else. */
__asm__(".text\n"
        "loop_start:\n"
        "    lea -80(%rdi), %rbx\n"
        "1:  add $80, %rbx; mov (%rbx), %rax; test %rax, %rax; js 2f\n"
        "    mov 8(%rbx), %rdi; mov 16(%rbx), %rsi; mov 24(%rbx), %rdx\n"
        "    mov 32(%rbx), %r10; mov 40(%rbx), %r8; mov 48(%rbx), %r9; syscall\n"
        "    cmp 56(%rbx), %rax; je 1b\n"
        "    mov $2, %edi; mov 64(%rbx), %rsi; mov 72(%rbx), %rdx; mov $1, %eax; syscall\n" /* write */
        "    mov $1, %edi; mov $231, %eax; syscall\n" /* exit_group */
        "2:  mov 8(%rbx), %rsp; mov 24(%rbx), %rdi; mov 32(%rbx), %rsi; jmp *16(%rbx)\n"
        "loop_end:\n");
__attribute__((visibility("hidden"))) extern const char loop_start[], loop_end[];

static long call_kernel(long number, long a, long b, long c, long d, long e) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    if (number >= 0) return number;
    static const char message[] = "tideover: the restore of a released image cannot start\n";
    call_kernel(SYS_WRITE, 2, (long)message, sizeof message - 1, 0, 0);
    return call_kernel(SYS_EXIT_GROUP, 1, 0, 0, 0, 0);
}

static long parse_address(const char **text) {
    long value = 0;
    for (char digit; (digit = *(*text)++) != '-' && digit != ' ';)
        value = 16 * value + (digit <= '9' ? digit - '0' : digit - 'a' + 10);
    return value;
}

/* Moves [vdso] and the [vvar...] mappings below it to where no image has memory. */
static void move_vdso(void) {
    static char maps[1 << 16];
    long descriptor = call_kernel(SYS_OPEN, (long)"/proc/self/maps", 0, 0, 0, 0), size = 0, count;
    while ((count = call_kernel(SYS_READ, descriptor, (long)maps + size, sizeof maps - 1 - size, 0, 0))) size += count;
    call_kernel(SYS_CLOSE, descriptor, 0, 0, 0, 0);
    long starts[MAX_PART_COUNT], sizes[MAX_PART_COUNT], shift = 0;
    for (const char *text = maps; *text && count < MAX_PART_COUNT; text++) {
        starts[count] = parse_address(&text);
        sizes[count] = parse_address(&text) - starts[count];
        while (*text != '\n' && *text != '/' && *text != '[') text++;
        if (text[0] == '[' && text[1] == 'v' && text[2] == 'd') shift = VDSO_ADDRESS - starts[count];
        if (text[0] == '[' && text[1] == 'v' && text[2] != 's') count++; /* [vsyscall] is fixed. */
        while (*text != '\n') text++;
    }
    /* The code moves first, since a cut waits from then until the script has registered it. */
    while (count--)
        call_kernel(SYS_MREMAP, starts[count], sizes[count], sizes[count], MREMAP_MAYMOVE | MREMAP_FIXED, starts[count] + shift);
}

__attribute__((constructor)) static void run_script(void) {
    long size = call_kernel(SYS_LSEEK, SCRIPT_DESCRIPTOR, 0, SEEK_END, 0, 0);
    call_kernel(SYS_MMAP, SCRIPT_ADDRESS, size, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_FIXED, SCRIPT_DESCRIPTOR);
    volatile char *loop = (char *)SCRIPT_ADDRESS + LOOP_OFFSET;
    for (long index = 0; index < loop_end - loop_start; index++) loop[index] = loop_start[index];
    move_vdso();
    ((void (*)(long))loop)(*(long *)SCRIPT_ADDRESS);
}
