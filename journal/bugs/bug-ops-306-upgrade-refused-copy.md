# OPS-306, OPS-307: the upgrade refused a copied launch directory, and a test for an input's ancestor

Found by an independent tester (a language model), who compared with `bba3f8ca`. Both came with the fix of OPS-217.

- OPS-306: A directory that set-up had listed or tested had "appeared" in a copy, as each new node of a cluster may have. `bf84b0a` records no directories, the later releases only some, and an unrecorded one was judged by its birth time.
  That time now counts only if the nearest directory that is known to have existed is older than set-up. In a copy only the release's record decides, as in its own resume.
- OPS-307: A step's test for a directory above an input needed `migrate`. The piece has only hashes, and those directories were no candidates. They and their entries now are.
- A step's test for any other existing path outside the launch directory still needs `migrate`.
- Test: `test_copied_directories_and_tests_for_an_input_s_ancestors_are_accepted`
