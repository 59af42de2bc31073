# RANK-107: a private mapping of an unlinked file read zeros after a restore

Found by an independent tester (a language model). It showed after `MADV_DONTNEED`. Such a mapping of a closed memfd also missed later shared writes.

- Cause: The mapping was restored as anonymous memory.
- Fix: The file is saved through its mappings, and restored as a memory file with the copied pages on top. To read the file below a copied page, the capture discards that page, reads, and writes it back.
- Cost: Such pages are saved twice, with one injected call for each 512 KiB. Images of format 3 have lost the file already.
- Test: `test_states_of_one_kind_are_exact[unlinked_mapping]`.
