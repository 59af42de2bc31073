# A program's own `F_SETSIG` with signal 32 made an image omit the descriptor

Found by a review of the fix for LIMIT-108.

- Cause: That value marks the engine's descriptors.
- Fix: The sandbox refuses it by name, unless the call comes from the runtime's addresses. The C library reserves the signal, so no ordinary program uses it.
- Test: `test_program_cannot_mark_a_descriptor_as_the_runtimes`.
