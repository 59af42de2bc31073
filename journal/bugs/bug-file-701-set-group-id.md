# FILE-701: a new directory inherited no set-group-ID bit

- **Found by:** A comparison of archive tools with a plain directory (a language model).
- **Symptom:** Below a directory with mode 2755, `mkdir` gave 755.
- **Cause:** The kernel leaves that inheritance to the file system.
- **Fix:** The file server copies the parent's bit.
- **Test:** `test_new_directory_inherits_the_set_group_id_bit`
