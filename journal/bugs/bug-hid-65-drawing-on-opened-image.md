# HID-65: what steps drew on an image from a file was lost

- **Found by.** An independent tester (a language model).
- **Symptom.** A track on a map from `Image.open` lacked the points from before a restore, with exit code 0.
- **Cause.** An image's pixels were saved only if step 0 had loaded it.
- **Fix.** They are saved from the step that loads them, together with the frame.
- **Cost.** Checkpoints also hold such an image if steps only read it.
- **Test.** "drawing on an image from a file" in `tests/rank/test_native_objects.py`.
- **Related failures.** Another tester found that a closed image failed the job after step 0, and a later frame of a GIF its restore. Reading
  `readonly` raised, and an RGB frame takes no palette. Tests: "closed image" and "loaded frame of a GIF file".
