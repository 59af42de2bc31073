# KB-53: each node decoded all names at the finish (partly fixed)

- **Found by:** the benchmark of a million files.
- **Symptom:** each agent took 1.7 GB outside its budget.
- **Cause:** every group built the whole output tree, to write its share of it.
- **Fix:** the plan has each share's files and directories, which only that group decodes. A share has the files of few groups, and opens only their block tables. A group without a share decodes only its own temporary files.
- **Test:** `tests/file_storage/test_shared_names.py`. The million files were not measured again.
- **Cost:** the plan grows by about 100 bytes for each file.
- **Open:** the first group still decodes all names, and every group downloads the encoded tables (`tests/known_issues/test_storage_growth.py`). The creation of a file is as slow as before.
