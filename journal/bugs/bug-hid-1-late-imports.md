# HID-1 to HID-4: a module that a step imports

- **Found by.** An independent tester (a language model).
- **Symptom.** After a restore, a file that the module creates had lost its records (HID-1), and its constants came from step 0's values
  (HID-2). A rollback undid its registrations for good (HID-3). If it communicated or needed a step's `sys.path`, no checkpoint could be
  loaded (HID-4). The last two came with the fix of PY-19.
- **Cause.** A restore imported the module again, outside its step and after the files were restored, and took the result for the original.
- **Fix.** The import belongs to its step, so its values and effects come from the checkpoint. It is replayed first, only for its
  definitions, with the messages, process settings, generators and small variables that it had. Files, state and variables are restored
  afterwards. A process that has an import which the checkpoint lacks is relaunched.
- **Failed attempt.** With only the scalars of the importing step, a spline on an array that later steps changed could not be built again.
- **Cost.** Each checkpoint holds all variables of such a module, the messages of its import, and up to 256 KiB of its inputs. A rollback
  across an import relaunches the ranks. The replay sees the state and larger variables as of the checkpoint: if it then fails, or builds
  another unsavable object, the job stops.
- **Test.** `tests/hidden_state/test_late_imports.py`.
