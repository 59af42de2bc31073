# PY-8: a frozen dataclass in the state lost its identity

- **Found by.** An independent tester (a language model).
- **Symptom.** `state["phase"] is SPIN_UP` was false after a reclaim. Named tuples and strings had the same fault.
- **Cause.** They were stored by value only.
- **Fix.** The piece's header says which are constants of the program, or one object. A restore returns the constant if it has the saved values, and the program's string for an equal one. The state's bytes are unchanged, so earlier checkpoints compare as before.
- **Cost.** None.
- **Test.** `test_frozen_dataclass_in_state_keeps_identity`, `test_immutable_values_in_state_keep_identity`.
