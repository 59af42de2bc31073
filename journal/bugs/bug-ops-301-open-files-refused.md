# OPS-301, OPS-302, OPS-303, OPS-304: extensions that `bba3f8ca` ran exactly were refused, or crashed

Found by an independent tester (a language model), who compared with `bba3f8ca`. The fix of OPS-102 compares every descriptor, which is too many.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| OPS-301 | Steps that plot were refused for matplotlib's fonts, after `pip install --user` or with `PYTHONPATH`. | Only read-only mounts counted as software. | A read-only file in an imported library's package is exempt too. |
| OPS-302 | An open `/proc/self/statm` crashed the import with `EINVAL`. | It counted as an input with a position. | The kernel's files are not listed. |
| OPS-303 | `FileHandler(delay=True)` was refused. | A step had opened its file. | A handler that appends opens it again by itself, which is exact. |
| OPS-304 | A file that set-up had dropped in a reference cycle counted as closed by a step. | The collector ran in a step. | `job.run` collects first if a file is open. |

- Test: `test_files_of_libraries_the_kernel_and_garbage_do_not_prevent_an_extension`
