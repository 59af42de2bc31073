# HID-41: what steps changed in a plot from set-up was lost

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim a growing line lacked its earlier points, colour limits were those of step 0, and curves that steps had added
  were gone. The exit code was 0.
- **Cause.** matplotlib's objects had no holders, and the source analysis knew only some ways to add to a plot.
- **Fix.** A checkpoint holds the data, limits, positions and text of the artists from set-up, and each axes' number of artists. A restore
  adds a placeholder for each missing one, which stops the job only if it is drawn. `figure(1)` no longer counts as clearing. Rejected
  without a trial: saving every plain attribute, which restores a cache's key without its value, as in `Quiver`. Still open: other
  properties, such as a colour map.
- **Cost.** A copy of the plots' data in each rank. The placeholder stops the job late, after the curves are lost.
- **Test.** `tests/rank/test_library_contents.py`.
- **Second fix.** Legends and colorbars get placeholders too. The first version also refused artists that the program creates again, as in
  `if bar is None`, so a checkpoint with such a cache gets none. That cache is no longer compared, since its digest covered the whole figure.
- **Third fix.** A second tester found that `if not axes.lines` saw the placeholder, and that `contours.remove()` before each new frame
  stopped the job. Such programs get no placeholders, and each process removes its own artist. An `imshow` with fixed limits is repeated
  although its first data differ, if `set_data` follows.
  That tester also found that a removed artist came back, and that `tight_layout` started from step 0's margins. Both are saved.
- **Fourth fix.** The third broke `axes.lines[-1].remove()`, and its exemption hid the lost lines of all axes. An artist is now removed only
  if none of its class remains, and the exemption covers one axes. A survivor that has created a lazy artist is relaunched, since it
  drew a second colorbar. Also still open: the position in the colour cycle, and lost artists if steps test `axes.lines`.
- **Fifth fix.** An independent tester found that the fourth stopped, after a reclaim, programs that replace bars or a list of artists, or
  create a colorbar with `cax` lazily. The exemption covered only a variable's first artist. It now covers all, and a cache's covers the axes
  of colorbars. Test: `test_group_of_recreated_artists_is_accepted`. Still open, with no fix tried: a test of `get_legend()` hides lost lines.
