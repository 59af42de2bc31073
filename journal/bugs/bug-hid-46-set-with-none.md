# HID-46: a set that holds `None` lost its order

- **Found by.** The project's own records.
- **Symptom.** A restored set was iterated in another order.
- **Cause.** Its layout was not saved, since `None` is hashed by its address before Python 3.12.
- **Fix.** The low 8 bits of that hash are the same in every process. The layout is saved if they determine the slot of `None`, and always
  from Python 3.12 on. In the remaining cases, and with a NaN, the slot depends on random address bits, so two uninterrupted runs can differ
  too.
- **Cost.** None.
- **Test.** `tests/state/test_sets_with_none.py`.
