# EXEC-28 and PUB-17: absolute paths of the working directory

- **Found by:** An independent tester (a language model).
- **Symptom:** Under images, a link made with `$PWD` was not published. A model that kept the result of `pwd -P` failed
  after a reclaim and at every resume.
- **Cause:** The publisher did not know `/proc/self/fd/1003`, and the real path names the first node's directory.
- **Fix:** Such links become relative at the exit. The file monitor overwrites a former real path in the argument of a
  waiting call with `/proc/self/fd/1003`, padded with slashes. The target of a new link is not redirected.
- **Cost:** One more regular expression for each observed call.
- **Tests:** `test_absolute_link_to_an_own_file_is_published`,
  `test_directory_path_from_child_process_stays_valid_after_reclaim`, `test_real_path_of_the_directory_stays_valid`
