# HID-63: a library's internal cache stopped a correct program

- **Found by.** An independent tester (a language model). `6543837` ran these programs.
- **Symptom.** The first conversion with pint, template of jinja2 or derivative of sympy stopped the job, however late.
- **Cause.** Every unsavable change inside a library's object counted as lost data.
- **Fix.** Each process keeps its own version of such a part if the library calls it a cache or a memo, or if the object is hashed by value.
  The whole part is omitted, so that no key is restored without its value.
- **Cost.** None.
- **Test.** "cache inside a library's object" in `tests/rank/test_native_objects.py`.
