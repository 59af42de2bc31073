# K24: a reference cycle or a list of images stopped the job, however late

- **Found by.** The project's own records.
- **Symptom.** A mesh with parent links failed at its first refinement, and frames for a GIF at the second frame.
- **Cause.** The state's encoder and that of the outside variables refused every cycle, and no converter took an image.
- **Fix.** A restore creates lists, dicts and plain objects before their items, so those may form cycles. Digests and exports skip the link that closes one. Pillow's images have a converter.
- **Cost.** None. Still refused when they first appear: a generator that has advanced, since Python cannot write its frame, and a graph in the state whose walk is deeper than 64 levels, since the stored format is a tree.
- **Test.** `tests/state/test_cycles.py`, `test_tree_with_parent_links`, `test_images_collected_for_animation`.
- **Second fix.** Outside the state, a deeper graph is saved as a flat table, as figures are (HID-41), and iterators over sequences are saved (HID-60). Test: "long chain of objects" in `tests/rank/test_native_objects.py`.
- **Still open.** `add_row` of an astropy `Table` replaces its columns by a library's subclass of `dict`, with subclasses of `ndarray` in
  it. Its placeholder fails the job at the next row. No fix was attempted. Test, with a stub:
  `test_table_that_replaces_its_columns_survives_reclaim`.
