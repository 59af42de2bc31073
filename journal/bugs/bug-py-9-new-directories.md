# A directory that appeared in set-up's search was not noticed

Found by an independent tester (a language model).

- **Symptom.** A replacement used another list of forcing years.
- **Cause.** Only files counted, and only by their last name, so `*/wind.npy` missed a new year too. `os.scandir` and `os.walk` were not recorded.
- **Fix.** Directories count by their birth time, unless the rank created them. A match is identified by its whole variable part.
- **Regression.** At first every new directory counted, which stopped jobs in which another rank created `figures` (found by another independent tester). Now it must extend a numbered series, or lie beside one with inputs. A test with `isdir` counts only in a series with inputs, since other ranks' steps create numbered directories too.
- **Test.** `test_directory_may_not_appear_or_vanish`, `test_directory_that_appears_in_setup_glob`.
