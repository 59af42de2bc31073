/* The replacement of an ABI's Fortran libraries. The client has their routines.

   The loader maps this with the first Fortran code, so it finds the symbols that the real library
   would: that code's common blocks, and its PMPI wrappers. The client may have been loaded before,
   as by mpi4py. The generated source defines SENTINELS_PATH. */
#include <dlfcn.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>

#define EXPORT __attribute__((visibility("default")))

typedef void *Finder(const char *name);
/* The client in an earlier release's image lacks these. */
EXPORT __attribute__((weak)) void MPIX_Add_sentinels(Finder *), MPIX_Find_wrappers(Finder *);
EXPORT int MPI_Init();
__attribute__((used, retain)) static void *client_symbol = MPI_Init;

static void *global_scope;

/* dlsym uses its caller's scope, so this must not be a tail call. */
static void *find_local_symbol(const char *name) {
    void *volatile address = dlsym(RTLD_DEFAULT, name);
    return address;
}

static void *find_global_symbol(const char *name) { return dlsym(global_scope, name); }

__attribute__((constructor)) static void bind_symbols(void) {
    if (!MPIX_Add_sentinels) return;
    MPIX_Add_sentinels(find_local_symbol);
    if (MPIX_Find_wrappers) MPIX_Find_wrappers(find_local_symbol);
    /* A global definition takes precedence over the own copy of each library that is loaded later. */
    global_scope = dlopen(NULL, RTLD_LAZY);
    if (find_global_symbol("MPIX_Add_sentinels") != MPIX_Add_sentinels && !dlopen(SENTINELS_PATH, RTLD_NOW | RTLD_GLOBAL)) {
        fprintf(stderr, "tideover: MPI cannot load its Fortran constants: %s\n", dlerror());
        abort();
    }
    MPIX_Add_sentinels(find_global_symbol);
    dlerror();
}

/* Defines `name` as a jump to the client's `target`, which an earlier release may lack. */
#ifdef __aarch64__
#define JUMP(target) "b " #target
#else
#define JUMP(target) "jmp " #target "@PLT"
#endif
#define SYNONYM(name, target) __asm__(".text\n.balign 4\n.weak " #target "\n.globl " #name "\n.type " #name ", %function\n" \
    #name ": " JUMP(target));

/* gfortran's descriptor of a derived type, which a polymorphic variable points to. */
typedef struct { int hash; size_t size; void *parent; const void *initial_value; void *copy, *finalize, *deallocate; } TypeDescriptor;
