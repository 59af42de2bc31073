# PY-22: a dataset's `encoding` stopped the job at its first use

- **Found by.** An independent tester (a language model).
- **Symptom.** A dataset from an output file, or from zarr, was refused when it entered the state.
- **Cause.** `encoding` holds the file's path as a string, and zarr's codec objects.
- **Fix.** The path is relocated. Codecs are saved by their configuration.
- **Cost.** None.
- **Test.** `test_dataset_loaded_from_output_directory_in_state`, `test_dataset_loaded_from_zarr_in_state`, `test_dataset_keeps_zarr_codecs`.
