# PY-23: a restore lost libraries' options and exit handlers that a step had set

- **Found by.** The developer, with new programs for the fix of PY-6.
- **Symptom.** After `plt.style.use` or `pandas.set_option` in a step, a replacement wrote other files, with exit code 0. A handler from `atexit.register` did not run.
- **Cause.** No piece held them.
- **Fix.** `rank/library_settings.py` saves the options of NumPy, matplotlib, pandas and xarray, and the warning filters. `rank/exit_handlers.py` keeps the handlers in a list that is saved with the variables.
- **Cost.** A step that sets an option or registers a handler that cannot be saved, such as matplotlib's path effects, stops the job.
- **Test.** `test_options_of_libraries_changed_by_step`, `test_exit_handlers_registered_by_step`.
