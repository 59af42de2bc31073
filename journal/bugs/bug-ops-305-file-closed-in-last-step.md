# OPS-305: no option could extend a program that closes its output in the last step

Found by an independent tester (a language model), who compared with `bba3f8ca`.

- Symptom: `ValueError: I/O operation on closed file` in the extension's first step, also with `--state-only`.
- Cause: The import closes what the source's steps have closed (OPS-107).
- Fix: The import says so, and `--state-only` leaves the file open at its end.
- That is not the default, since a spin-up that ends with the source gives the same checkpoint, and its program may test `closed`. An error is better than other bits.
- Cost: Such a program with a file in mode `a` needed no option under `bba3f8ca`.
- Test: `test_file_that_the_last_step_has_closed_stays_open_with_state_only`
