# K34: a stored input held any secret that no pattern recognised

- **Found by:** The project's own records.
- **Symptom:** The bootstrap log in the store had the text of a small input with a short key or a UUID, or of one that
  only its group may read.
- **Cause:** Every text was stored unless it matched a pattern.
- **Fix:** A text is stored only if all users may read the file and each of its words is a number or a name. A password
  that looks like a name, has no label such as `password`, and is in a file that all users may read is still stored.
- **Failed attempts:** To store only files of numbers would deny a replacement the original of most parameter files.
  No rule tells `archive = correct-horse` from `scheme = flux-limited`, whose original a replacement is promised. Encryption with a key
  from the token worked (`e8fd90b`), and was reverted because it is a feature.
- **Cost:** An edit of any other file, as under a umask of 027, now stops the job at a replacement.
- **Tests:** `test_credential_is_not_stored_so_its_change_stops_a_replacement`
