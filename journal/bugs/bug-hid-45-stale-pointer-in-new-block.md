# HID-45: a C++ object that a step created was restored with other content

- **Found by.** An independent tester (a language model).
- **Symptom.** An object with a `std::map` of short strings gave other numbers after a restore, or the rehearsal stopped the job.
- **Cause.** After step 0, new blocks were not zeroed. A short string then overwrites only a part of an old address, and the word can be
  taken for a pointer.
- **Fix.** Blocks of up to 64 KiB are always zeroed.
- **Cost.** `malloc` in the program's own libraries is `calloc` for those sizes.
- **Test.** `test_text_in_reused_block_is_not_taken_for_pointer`.
