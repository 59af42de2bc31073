# PY-40: a pickle of the state had other bytes after a restore

- **Found by.** An independent tester (a language model).
- **Symptom.** `pickle.dump(state["history"], file)` gave 3,098 bytes instead of 2,499, with equal values. YAML lost its anchors, and `np.nan in state["values"]` became false.
- **Cause.** All three depend on identity, and a restore made each occurrence of a string, tuple, date or NaN a new object.
- **Fix.** The piece's header names, for each immutable value of the state and of the other variables, its first occurrence or the program's constant that it is. A restore uses that object if it is equal.
- **Later fix.** The table also has each array's dtype object, of which every unpickled array has its own, and marks interned strings, which include a library's names. The variables' table continues the state's. Interning every string instead would join those that were separate, such as the keys of received dicts.
- **Third fix.** The public strings and tuples of each module that the program's variables name are labelled too.
- **Open.** A library's internal constants, such as those in its code. Labelling them would need a walk of every loaded module in each process.
- **Cost.** One integer per string, tuple, array or NumPy scalar in a piece's header.
- **Tests.** `tests/end_to_end/test_value_identities.py`.
