# OPS-305: no option could extend a program that closes its output in the last step

Found by an independent tester (a language model), who compared with `bba3f8ca`.

- Symptom: `ValueError: I/O operation on closed file` in the extension's first step, also with `--state-only`.
- Cause: The import closes what the source's steps have closed (OPS-107).
- First fix: The import says so, and `--state-only` leaves the file open at its end. That is not the default, since a spin-up that ends with the source gives the same checkpoint, and its program may test `closed`.
- Fix: A checkpoint says whether it was the last step that closed the file. Such a file is closed in the extension too, until the program calls one of its writing methods, which a program whose spin-up has ended cannot do without an error. It then continues at its end.
- Remains: A `csv.writer` of set-up has bound the method earlier, so it gets the error and needs `--state-only`. A program that tests `closed` and closes in its last step needs it too. A spin-up that ends exactly with the source, and is later written under `except ValueError`, gets those writes, as under `bba3f8ca`.
- Cost: Each step reads `closed` of the outputs that set-up has opened.
- Tests: `test_file_that_the_last_step_has_closed_continues`, `test_file_that_an_earlier_step_has_closed_stays_closed_unless_with_state_only`
