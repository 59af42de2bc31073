# OPS-109: a changed date outside the state was not refused

Found by an independent tester (a language model): the extension's calendar returned to the first day.

- Cause: Objects were compared by address, and the allocator reused that of set-up's date.
- Fix: The walk keeps a weak reference to each object, and keeps immutable values without parts alive. Arrays and containers are compared by type and content.
  Keeping everything alive would have delayed finalizers, such as the close of a replaced file, and so changed the results of jobs that are never extended.
- Tests: `test_new_value_at_a_freed_address_is_named`, `test_replaced_file_is_closed_as_without_the_walk`
