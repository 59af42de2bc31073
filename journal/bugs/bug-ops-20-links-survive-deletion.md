# OPS-20: symbolic links survived a job's deletion

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** A user's link in `output/` was part of the next job's output, with exit code 0. If `output` itself was a link, `clean` reported it as deleted, and `--fresh` discarded the job and then failed at the publication.
- **Cause:** Listings omit links, and the deletion used them.
- **Fix:** A deletion removes links without following them. The file server, where a second tester still found them, does that when it deletes a marked `job.json`. A linked `output` is refused before a deletion or a new job changes anything.
- **Cost:** None.
- **Tests:** `test_link_in_the_output_does_not_reach_the_next_job`, `test_deletion_refuses_a_linked_output_directory`
