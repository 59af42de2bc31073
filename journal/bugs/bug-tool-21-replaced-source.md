# TOOL-21: `--restart-from` continued a source that had been discarded

Found by an independent tester (a language model).

- **Symptom.** An extension failed before it saved a step. The user corrected the program, ran the source again with `--fresh` and repeated
  the extension's command. It exited with 0 and continued the discarded source.
- **Cause.** `add_origin` compared only the source's name and step.
- **Fix.** Until the new job has saved a step, it also compares the source's job id, and refuses another.
- **Rejected.** To compare it later too. A replacement node would then be refused whenever the source's name is used again.
- **Cost.** One read at such a start.
- **Test.** `test_import_of_a_replaced_source_is_refused`.
