# OPS-113: `resume_command` had the text of `--pre` and `--post`

Found by an independent tester (a language model).

- Cause: Only options and variables whose names end with `command` were hidden.
- Fix: These two are hidden too, in both forms. The ranks run them, so an image necessarily has their text.
- Test: `test_text_of_pre_and_post_is_hidden`
