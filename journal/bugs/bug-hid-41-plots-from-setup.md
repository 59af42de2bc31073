# HID-41: what steps changed in a lasting figure was lost

- **Found by.** Three independent testers (language models).
- **Symptom.** After a reclaim a growing line lacked its earlier points, colour limits and maps were those of step 0, and curves that steps
  had added were gone. The exit code was 0.
- **Cause.** matplotlib's objects had no holders.
- **Failed attempts.** Five fixes saved a list of attributes, put placeholders in place of added artists, and guessed from the source which
  artists the program creates again. Each left wrong pictures (styles, the colour cycle, `if not axes.lines`), and stopped ordinary
  animations: contours replaced in a helper, a lazy `imshow` or `pcolormesh`, bars with contours.
- **Fix.** The guesses are deleted. A checkpoint holds every object that the program's figures and pyplot's open figures reach, attribute by
  attribute, and the canvas's pixels (`rank/outside/object_graph.py`). Objects from step 0 are filled in place, so all references stay valid.
  An attribute that no step has changed keeps the restoring set-up's value, such as the limits of an extended run. A part that cannot be
  saved is kept if it dates from step 0, and otherwise stops the job at its first use. xarray's `DataTree` is saved in the same way.
- **Rejected.** `pickle`: it creates new objects, and matplotlib drops the canvas and most callbacks.
- **Cost.** Each checkpoint holds the figures whole, changed or not. Measured once, on a busy machine: 0.1 s of CPU time and 1.6 MB for an
  image with a colorbar, 0.7 s for nine of them, and 1.7 s with 1,000 lines. A block that fills an unsavable cache and also creates or adds to a
  figure stops the job. Of the figures that only pyplot holds, those with labels and the 20 most recent are saved.
- **Test.** `tests/rank/test_figures.py` and `tests/rank/test_library_contents.py`.
- **Regression.** An independent tester found that the native part of a `Triangulation` became a placeholder. It is now created again. Test:
  "triangles".
  So did the whole coordinate map of astropy's axes, which `clf` reads. Only the unsavable part of a library's object is now replaced.
