/* Gives static arrays huge pages if `malloc` has them, with GLIBC_TUNABLES=glibc.malloc.hugetlb=1.
   That gained 1 to 4% of a step. It is off by default, since sparsely used arrays took 44 times the
   memory. Set it for large arrays that are used densely. See journal/huge-pages.md. */
#define _GNU_SOURCE
#include <link.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { HUGE_PAGE_SIZE = 2 << 20 };

static int advise_object(struct dl_phdr_info *object, size_t size, void *unused) {
    for (int index = 0; index < object->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[index];
        size_t address = object->dlpi_addr + segment->p_vaddr;
        size_t start = (address + segment->p_filesz + HUGE_PAGE_SIZE - 1) & -(size_t)HUGE_PAGE_SIZE;
        size_t end = (address + segment->p_memsz) & -(size_t)HUGE_PAGE_SIZE;
        if (segment->p_type == PT_LOAD && start < end) madvise((void *)start, end - start, MADV_HUGEPAGE);
    }
    return 0;
}

__attribute__((constructor)) static void advise_static_arrays(void) {
    const char *tunables = getenv("GLIBC_TUNABLES");
    if (tunables && strstr(tunables, "glibc.malloc.hugetlb=1")) dl_iterate_phdr(advise_object, NULL);
}
