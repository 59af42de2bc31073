# K10: a changed environment parameter was accepted

- **Found by.** The project's own records.
- **Symptom.** A resume with another value gave other results, if native code read the variable or its name ended in `_KEY` or `_PASS`.
- **Cause.** Only `os.environ` was observed, and those endings counted as a credential's.
- **Fix.** A library of the program that calls `getenv` counts as reading the names among its constants, which also covers its static
  constructors. The two endings need a value that looks like a credential. Still open: parameters named like a
  node's variable or a token, which must be able to change.
- **Cost.** A keyed digest for each such name in every piece.
- **Test.** `test_changed_environment_parameter_with_name_of_credential` and `test_k10_changed_environment_variable_that_native_code_reads`.
- **Second fix.** A child counts as reading the names in its command, and in the scripts and executables whose paths that has. Comparing
  every variable was rejected, since a resume from a new login would then stop any program that calls `git`.
  Test: `test_changed_environment_variable_that_script_reads`.
- **Third fix.** Programs are also searched in `PATH`. A script that computes a name counts as reading each set variable whose name, in any
  case, is one or two of its words or has one as a prefix. Still open: a name that is not in the script. `getenv` makes no system call, so
  nothing outside the child sees it. The same test shows both.
