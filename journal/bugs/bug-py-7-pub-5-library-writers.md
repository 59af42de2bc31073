# A library's open writer lost what it kept in memory

Found by an independent tester (a language model).

- **Symptom.** After a reclaim, a `PdfPages` from set-up gave a wrong PDF, and a diskless NetCDF file had fill values.
- **Cause.** The check of open files knew four container modules, and saw only descriptors.
- **Fix.** The job stops if steps change a library's object that holds an open output stream, if that object's state is native, if the file has the signature of a container format, or if a persistent diskless dataset is open after step 0.
- **Found later** by another independent tester: matplotlib's movie writers, NetCDF's `memory` and HDF5's `core` driver have no descriptor, nor has an archive on a `BytesIO`. Each checkpoint now compares their contents, which stops a program that uses one as scratch too. They are found by type after step 0, so another such writer is still missed.
- **Regression,** found by a third tester: numba refers to a module's globals, and so counted as the holder of every global file. Only an object's own `__dict__` counts now.
- **Cost.** These writers are refused, not saved. One more search of the heap after step 0.
- **Test.** `tests/end_to_end/test_library_writers.py`, `test_multipage_pdf_opened_in_setup`, `test_diskless_netcdf_file_keeps_records_after_reclaim`.
