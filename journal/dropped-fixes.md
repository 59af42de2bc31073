# Fixes that the redesign dropped

## Problem

The switch to images deleted many tests with the mechanisms that they checked. LIMIT-112 had come back that way, so others might have.

## Method

A script read the 344 files that `journal/bugs/` had in `bba3f8ca`. In 106, each named test or test file still exists, and those were not examined further.
The other 238 are below. A reviewer (a language model) sorted them, and wrote a test where the same program could fail again and had none. Paths are below `tests/`.

| Result | Bugs | Present test, or reason |
|---|---|---|
| Has a test | EXEC-1, EXEC-12, PUB-11, EXEC-13, EXEC-14, EXEC-16, EXEC-19, EXEC-23, EXEC-25, EXEC-26, PUB-19, EXEC-28, PUB-17, EXEC-3, PUB-9, EXEC-30, EXEC-31, EXEC-33, EXEC-36, EXEC-37, EXEC-38, EXEC-39, EXEC-4, EXEC-5, EXEC-40, EXEC-41, EXEC-44, EXEC-48, EXEC-49, EXEC-50, EXEC-51, EXEC-53, EXEC-54, EXEC-60, HID-91, HID-1, HID-10, HID-40, HID-43, HID-62, HID-71, HID-83, HID-84, HID-85, HID-86, K1, K10, K11, K29, K12, K14, EXEC-22, K15, PUB-13, K2, K24, K27, K30, K31, K32, K37, K5, K6, K8, K9, MPI-14, OUT-11, OUT-12, OUT-4, OUT-8, OUT-9, PUB-12, PUB-20, PUB-21, PUB-8, PY-40 | Corpus entries with the bug's id, or with its old test's name. CI runs them. |
| Has a test | COMPAT-1, TOOL-4, OPS-44 | `test_same_command_resumes_veros`, `test_first_release_job_stops_at_changed_variable_unless_accepted` |
| Has a test | CORE-23 | `test_publication_waits_for_the_upload_of_a_warned_node` |
| Has a test | CORE-33 | `test_job_that_a_check_of_its_release_has_failed_is_refused`, for upgrades only |
| Has a test | CORE-9, STORE-1, NODE-5 | `faults/test_publication.py` |
| Has a test | EXEC-2 | `compiled.consumed_input` |
| Has a test | EXEC-6, EXEC-21 | `compiled.input_that_rank_0_removed_is_absent_on_rank`, `compiled.file_in_a_directory_of_rank_0_is_written` |
| Has a test | EXEC-7, EXEC-18, EXEC-27, `hooks-that-move-restart-files` | `compiled.restart_directories`, `compiled.rolling_restart_files` |
| Has a test | EXEC-8, TOOL-10, `uncompared-inputs` | `test_only_a_log_may_change_in_the_input_directory` |
| Has a test | EXEC-11, EXEC-17 | `compiled.open_pipe_and_proc_file`, `compiled.request_that_is_always_pending_after_spin_up` |
| Has a test | EXEC-20 | `compiled.open_file_that_rank_0_replaces_in_a_shared_directory` |
| Has a test | EXEC-24 | `compiled.threadprivate_data_of_a_shared_library` |
| Has a test | EXEC-32, EXEC-34, OPS-24, OPS-26, OPS-27, OPS-30 | `end_to_end/test_node_signals.py`, `tracing/test_signals.py` |
| Has a test | EXEC-42 | `compiled.input_file_in_the_parent_of_getcwd_open` |
| Has a test | EXEC-45 | `test_resume_refuses_another_input_and_needs_none`, `test_resume_keeps_the_variables_of_the_first_start` |
| Has a test | FLEET-2, FLEET-3, FLEET-4 | `faults/test_time_at_risk.py`, `agent/test_resources.py`, `agent/test_blocking_calls.py` |
| Has a test | `image-executable-at-another-path` | `compiled.resume_with_the_executable_at_another_path_model_1` |
| Has a test | K16 | `file_storage/test_inputs.py`, `compiled.outside_write` |
| Has a test | K19, STORE-23 | `test_upload_that_completes_after_its_abort_is_removed_again`, `test_backup_of_a_running_job_gives_the_exact_output` |
| Has a test | K21 | `test_store_that_slows_to_a_fifth_during_a_notice_revokes_no_commit` |
| Has a test | K29 | `test_ranks_compute_until_a_minute_after_their_last_use_of_a_core` |
| Has a test | K34 | `test_credential_becomes_a_placeholder_unless_it_is_passed` |
| Has a test | K46 | `test_loss_of_the_agent_ends_all` |
| Has a test | MPI-18 | `test_mismatched_collectives_stop_the_job` |
| Has a test | MPI-20 | `test_fast_sender_waits_also_across_cuts` |
| Has a test | NODE-12 | `test_job_that_fails_at_once_has_a_resume_command` |
| Has a test | OPS-2, TOOL-3, TOOL-20, TOOL-22 | `test_what_only_an_image_holds_is_refused_by_name`, `test_new_program_may_change_a_constant_and_rename_an_attribute` |
| Has a test | OPS-6 | `test_extension_has_the_bytes_of_one_longer_run` |
| Has a test | OPS-43 | `test_reported_cost_is_accurate_or_unknown` |
| Has a test | OUT-2 | `test_every_file_gets_a_path` |
| Has a test | OUT-3, TOOL-1, TOOL-2 | `archive/test_open_files.py` |
| Has a test | OUT-5 | `compiled.outside_write` |
| Has a test | PUB-16 | `compiled.open_output_file_without_write_permission` |
| Has a test | `scratch-links-and-leftovers` | `compiled.hard_links_in_a_scratch_directory` |
| Has a test | STORE-3 | `test_memory_mapped_output_on_overlay_survives_reclaim` |
| Has a test | STORE-21 | `test_corrupt_download_of_a_piece_revokes_no_commit` |
| Has a test | TOOL-13 | `test_only_numbers_that_vary_without_faults_are_exempt` |
| Has a test | TOOL-19 | `test_logs_show_the_lines_of_the_corrected_program` |
| Has a test | TOOL-23 | `test_other_variables_and_temporary_files_need_state_only` |
| Has a test | `unsynced-replica` | `test_replica_with_a_deferred_write_error_is_not_held` |
| New test | MPI-1, MPI-5, MPI-6, MPI-7, MPI-9, MPI-10, MPI-13, MPI-16, MPI-17, MPI-21, NODE-11, PY-41, K45 | `corpus/entries/recurrence.toml` |
| New test | EXEC-9, EXEC-10 | `test_appended_input_and_new_script_change_no_result` |
| New test | PY-11, PY-42 | `test_until_runs_once_per_step_through_faults` |
| Has a test outside CI | NODE-6, OUT-6, OUT-7, PUB-1, PUB-2, PY-1, PY-10, PY-4, PY-5, PY-6, PY-7, PUB-5, PY-9 | Corpus entries without an id. 18 of them were run once for this table, and passed. |
| Cause removed | MPI-2, PY-10, OUT-10, K3, K4, K25, K26, HID-12, HID-15, HID-16, HID-20, HID-21, HID-41, HID-42, HID-44, HID-45, HID-5, HID-60, HID-61, HID-63, HID-64, HID-65, HID-7, HID-70, HID-72, HID-73, HID-74, HID-75, HID-76, HID-77, HID-78, HID-8, HID-9, PY-12, PY-13, PY-14, PY-15, PY-16, PY-17, PY-18, PY-19, PY-20, PY-22, PY-23, PY-3, PY-8 | An image holds all memory, so nothing selects objects or repeats set-up. Many of the programs are in the corpus, outside CI. |
| Cause removed | CORE-1, CORE-19, EXEC-29, EXEC-43, EXEC-46, EXEC-47, HID-22, HID-47, HID-48, HIST-1, K13, MPI-11, OPS-25, OPS-28, PY-24, PY-43, STORE-6 | Rehearsals, trial restarts, step digests, the shared directory, the source scan, the scanner of output, stack dumps and the audit hook are gone. |
| Cause removed | MPI-12, MPI-19, `mpi-nan-in-object-maximum` | The imitation of mpi4py is gone. Programs use mpi4py, with its behaviour under `mpiexec`. |
| No bug of the product | K23, K43, K44 | They name no test. |
| **Had come back**, fixed | CORE-13 | [The summaries of receipts](bugs/bug-core-13-receipts.md): `file_storage/test_receipts.py` |
| Tried once, no test | MPI-8 | A reduction operation of 45 s, with a failure timeout of 5 s, gave the right sum. |
| Fix dropped | K34 | The store has a copy of each small input that a rank has read, whatever it contains. The rank's image would hold that secret too, which the manual says. |
| Not examined | MPI-15, EXEC-35, PY-21, PY-22 | Over 2^24 requests; the client's fixes in an old image; two Veros programs that the corpus lacks |

All new tests but that of CORE-13 passed without a change of the product, five times each.

## What this does not show

- Most present tests were matched by their id or name. The reviewer did not read each, or put the old defect back.
- "Cause removed" was judged from titles and summaries. CORE-13 was first sorted there, and a search of the source showed the mistake. Other fixes of speed may be lost in the same way, since no result shows them.
