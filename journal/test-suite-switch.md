# The tests after the switch to sandboxes

`abdf0b4d` is the last commit with the old tests. Paths are below `tests/`. All figures are measured, on a shared machine of 32 cores.

## Problem

There were four job harnesses. Three held a program with a file on the host and read its progress from another, but a rank in a sandbox sees no
new host file, and its writes are private. Over 1,500 cases showed that one more pattern of hidden state was recognised. Their assertions lapsed with
the mechanisms, but their programs are the best evidence for the new one.

## One harness

`harness/` has one `JobDriver`. A gate is one request over a loopback connection, from Python, C, Fortran or a shell. The same requests report steps and
make a crash happen once, which marker files did before.

Process ids no longer change at a restore, so P5 is checked on the host: the survivors' processes are listed before a takeover and must run after it.

## The corpus

`corpus/entries/` has 543 programs of two ranks. Each goes through a checkpoint, a kill that undoes the steps since then, a reclaim and a stop with a resume.
Its files and each rank's lines must equal those under `mpiexec` in the same paths. Three entries declare a stop instead: a write outside the job.
CI runs the compiled entries, the file `models` and every entry with an issue. `python -m tests.corpus` runs all.

The programs were recorded by running the old tests with a harness that saves the program at the first `tideover` command. Many were then
written or changed by hand: those of tests without a job, and those with a client, a gate file, or output from the clock.

| Way to run | Result |
|---|---|
| A job for each entry | Not tried. A trivial job with the three faults takes about 10 s, so this would take hours. |
| Several entries in one interpreter | Rejected: they would share `__main__`, the current directory and signal handlers. |
| Twelve entries in one job, each with its own processes, directory and communicator | Chosen. Six Python entries took 29 s and 57 s of CPU time. |
| The same, with gates inside a step | Each cut waited for a boundary and was followed by a second one. The kill could then undo less than a test expected. |
| The same, with empty steps at a closed gate | Chosen. Entries that must be cut inside a step have jobs of their own. |

The first full run found three defects, all fixed since:

- every input directory had mode 355;
- the files of a renamed input directory were not published;
- a cut stopped a correct job, because it met the process that encodes `state`.

The other differences were the entries' own: names from the clock, the order of a listing, `.git/index`, and a copy that broke hard links.

**One program is exact only on one node.** Each rank writes parts to `TMPDIR`, and rank 1 merges all ranks' parts (`files.merge_of_all_ranks_scratch_files`).
Temporary directories now belong to one node, as on a cluster, so with `--nodes 2` on one machine the merge silently lacks rank 0's parts, which the release found.
For that reason `-n` alone gives one node.

Dropped: programs that fail under `mpiexec` too, and variants that differed only in an option of a deleted mode.

Not taken over: the fragments of `rank/` and `output/` that called private functions, apart from those of expected failures and of shared objects.

## Fault tests

The limits that a test names are unchanged, as are seeds and traces. The default bound of a wait is 200 s everywhere; one harness had 120 s.
A Python rank's piece is now 24 MB, where it was the size of its state, and a C rank's has 2.6 MB besides its arrays. That forced the changes marked *size*.

| Old file in `faults/` | Now |
|---|---|
| `test_earlier_runs`, `test_isolation`, `test_lossy_stop`, `test_memory_limits`, `test_phases`, `test_pieces`, `test_replica_pools`, `test_store_faults`, `test_time_at_risk`, `test_warned_holders` | The same tests |
| `test_capacity` | The same. The pause's notice is sent at step 5 instead of by a trace; see below. |
| `test_availability` | The same. A spare's whole sandbox is suspended instead of its fork server. The file server or the supervisor is killed instead of the file monitor. A repeated step takes 3 s instead of `load_state_dict`. The early notice comes at the agent's first imports, not after 0.5 s. |
| `test_invalid_peers` | The same. A second request for unknown pieces replaces that for a manifest, which is no request any more. |
| `test_evacuation` | The first test stays. **Gone:** that small final output does not wait for an evacuation. Warned ranks are now held after `job.run` too, so they write no final output meanwhile. |
| `test_false_faults` | A piece's download is corrupted instead of the step digests, which are gone. **Gone:** concurrent scans of imports, with the scan. |
| `test_job_end` | An exception replaces the divergence, which nothing detects any more. *Size:* flushes at 8 MB/s instead of 1, for the same duration. |
| `test_large_job` | *Size:* one node per core, at least 32, instead of eight. With 128 nodes the job came through all four faults, but copied 6 GB per checkpoint and passed the timeout of 300 s in step 122 of 250, at a load of 150. |
| `test_node_capacity` | *Size:* C models whose images have the former states' sizes, with the same caches and disks. With the arrays at those sizes instead, the cache held five images, and two tests waited for a slow flush. |
| `test_partial_failures` | The same. The file server is suspended instead of the file monitor. |

**Open:** a trace's clock starts at the first `RecoveryFinished`, which followed step 0 and now precedes the program's start. On a busy machine a fault
at 0.5 s therefore hits Python's imports instead of a step. At a load of 300 that paused a job in step 0, where a test expected a later step.

## End-to-end tests

| Old file in `end_to_end/` | Now |
|---|---|
| `test_agents`, `test_commands`, `test_logs`, `test_operations`, `test_rank_environment`, `test_reclaims`, `test_remote_stores`, `test_scheduler_signals`, `test_upload_record` | The same tests. Only `clean --final-state` removes chunks. |
| `test_cpu_features` | The same. A replacement runs no set-up, so only first processes report their features. |
| `test_losses` | The same, but survivors of a rollback get new processes. Two tests that differed in the takeover's method are one. |
| `test_mpi_programs` | The same, without live takeover and relaunch |
| `test_failure_files` | The same, in one directory for all ranks. An invalid name is encoded instead of omitted. |
| `test_finish` | **Gone:** output during the final flush. `job.run` now returns after it. |
| `test_program_errors` | Errors that `mpiexec` has too, crashes, hangs and edited inputs stay. **Gone:** a hung rank's Python stack. The refusal of a large state names the size, but no budget. Programs that only the old mechanism refused are in the corpus, or are races. |
| `test_node_signals`, `test_orphaned_workers`, `test_child_processes` | `test_node_signals`, with no expected failure. Tests of replicas are gone with them. A rank's signal to itself now acts, as under `mpiexec`. |
| `test_output`, `test_job_outcomes` | The same, with the merges and overwrites in the corpus. Two ranks may now write one file. A rank calls `MPI_Finalize` before `os._exit`, as `mpiexec` requires. |
| `test_process_boundaries` | The same. A resume keeps the first start's variables instead of refusing others. `os.urandom` is not seeded. |
| `test_implicit_state`, `test_outside_files` | The corpus; the takeover with a hung store in `test_output`; the replaced input in `test_program_errors`. A signal cannot suspend a rank any more. |
| `test_wrong_results` | The corpus; full disks and a node's own directory in `faults/test_node_files.py` |
| `test_unseen_input_changes` | `file_storage/test_inputs.py` and `test_jobs.py`: a file that appears is not seen |
| `test_hidden_state`, `test_interrupted_steps`, `test_late_values`, `test_library_files`, `test_library_state`, `test_library_writers`, `test_missed_files`, `test_ordinary_programs`, `test_output_paths`, `test_process_attributes`, `test_process_exits_and_signals`, `test_setup_directories`, `test_shared_output`, `test_stamped_scratch_files`, `test_step_threads`, `test_touched_files`, `test_unseen_files`, `test_value_identities`, `test_zero_copy` | The corpus. The three Veros programs of `test_library_files` were not taken over. |
| `test_restart` | `archive/test_restart.py` |
| `test_live_takeover`, `test_stack_dumps` | **Gone** with their features |

| Old files elsewhere | Now |
|---|---|
| `compiled/test_faults`, `test_image_faults` | `end_to_end/test_compiled_models.py`, and the corpus |
| `compiled/test_forwarded_calls`, `test_library_answers` | `mpi/`, and `forwarding/` for released images |
| `compiled/test_image_refusals`, `test_image_outside_files`, `test_image_environment` | `image/test_refusals.py`, `supervisor/`, and the corpus |
| The rest of `compiled/` | Their models are in the corpus. The checks of restart files are gone. |
| `output/test_publication_races` | `faults/test_publication.py`. *Size:* one test has a C model, with four times the output and the rate. |
| `output/test_file_systems` | `faults/test_node_files.py`. **Gone:** a short read of an output file, which no node reads from a disk any more. |
| The rest of `output/`, `rank/`, `hidden_state/` | The corpus, `filesystem/` and `file_storage/` |

## Cost

With 10 workers at a load of 60 to 160, `faults/` took 95 minutes of one worker, `end_to_end/` 31 and the corpus's part 21. Most of it is
the copying of images of 24 MB every 300 ms. The last steps of a workload slow down severalfold under such a load, so their bound is 600 s.
One run left 33 GB of stores and filled the disk; now only a failed test keeps its files.

## The known issues of `abdf0b4d`

A name with a dot is an entry of the corpus; `python -m tests.corpus 'ID$'` runs all entries of an id. For the deleted modes with restart files,
an entry shows that the model is exact without them.

| Id | Evidence |
|---|---|
| EXEC-4 | `compiled.model_may_test_for_old_output_and_replace_it` and 2 more |
| EXEC-26 | `compiled.scratch_directory_that_a_lost_node_has_left_can_be_used_again` |
| EXEC-31 | `compiled.log_with_model_time_and_launch_count` |
| EXEC-32 | `supervisor/test_isolation.py`, `tracing/test_signals.py`, `end_to_end/test_node_signals.py` |
| EXEC-35 | `forwarding/`: a released image continues with the present library. It keeps its own client, so no test shows that client's bugs closed |
| EXEC-37 | `compiled.only_permanent_restart_file` |
| EXEC-38 | `compiled.fortran_appends_to_a_large_log` |
| EXEC-39 | `compiled.log_with_model_time_and_launch_count` |
| EXEC-40 | `compiled.faults_after_the_last_step` |
| EXEC-41 | `compiled.model_may_remove_an_appended_file_in_the_step_after_a_restart` |
| EXEC-44 | `compiled.edit_that_a_wrapper_script_applies_twice` and 1 more |
| EXEC-48 | `compiled.saved_path_of_the_working_directory_is_valid_after_a_resume_generated_file` and 1 more |
| EXEC-49 | `compiled.wrapper_script_may_end_its_background_process_with_sigterm` |
| EXEC-50 | `compiled.scratch_directory_subdirectory` and 1 more |
| EXEC-51 | `compiled.lines_in_the_buffer_of_an_inner_filter_are_not_lost` |
| EXEC-53 | `compiled.consumed_input`; imports: `archive/test_restart.py` |
| EXEC-54 | `compiled.start_up_removes_one_file_of_a_series`; imports: `archive/test_restart.py` |
| EXEC-61 | `compiled.system_v_semaphore_rolls_back` and 2 more |
| EXEC-62 | `compiled.mpi_wtime_does_not_decrease_after_resume_on_machine_with_less_uptime` |
| EXEC-63 | `compiled.collective_inside_parallel_region` and 1 more |
| EXEC-64 | `compiled.library_imports_routines_that_it_never_calls` |
| FILE-1 | `file_storage/test_jobs.py` |
| FILE-2 | `file_storage/test_jobs.py` |
| FILE-3 | `file_storage/test_jobs.py` |
| FILE-4 | `compiled.second_rank_appends_to_file_late` |
| FILE-5 | `compiled.input_that_is_opened_for_append_and_read` |
| HID-10 | `processes.array_beside_unsavable_value_in_worker_process` and 9 more |
| HID-40 | `values.registered_mime_type` |
| HID-43 | `models.cache_block_with_effects` |
| HID-62 | `models.addresses_as_keys` |
| HID-71 | `libraries.threadprivate_sum` |
| HID-83 | `processes.counter_of_pool_thread_that_starts_after_step` |
| HID-84 | `models.unread_items_in_queue` and 4 more |
| HID-85 | `models.semaphore_count` and 4 more |
| HID-86 | `models.input_of_a_child_from_setup` |
| HID-90 | `models.blas_thread_count_set_in_a_step` and 6 more |
| HID-92 | `models.memfd_from_setup` |
| K1 | `libraries.library_with_threads_pool` and 11 more |
| K2 | `libraries.c_static_that_reaches_state` and 3 more |
| K6 | `models.unseeded_values` and 5 more |
| K7 | `files.native_stat_of_another_ranks_file` and 4 more |
| K8 | `compiled.fortran_appends_to_a_large_log` and 3 more |
| K9 | `files.growing_file_read_to_its_end` and 3 more; changed inputs: `file_storage/test_inputs.py`, `end_to_end/test_program_errors.py` |
| K10 | `compiled.variable_with_a_computed_name` and 2 more |
| K11 | `files.daemon_thread_without_writer_name` and 7 more |
| K14 | `compiled.sum_that_shows_only_at_the_exit` and 1 more |
| K15 | `compiled.overwritten_history_file_with_one_record` and 3 more |
| K17 | `agent/test_unpinned_library.py` |
| K19 | `file_storage/test_publication.py`. It remains an assumption about the store |
| K24 | `libraries.table_that_replaces_its_columns` and 3 more |
| K27 | `compiled.outside_write` and 2 more; a stop by name |
| K29 | `simulation/test_long_steps.py` |
| K30 | `values.start_time_that_step_zero_stores` |
| K31 | `processes.handler_without_sa_restart_does_not_fail_native_open` |
| K32 | `compiled.lines_in_rank_order` |
| K34 | **Not closed.** An image holds every secret that the program has read, which the manual states |
| K35 | `models.key_from_urandom`; nothing seeds `os.urandom` |
| K37 | `models.merge_after_job_run`; `simulation/test_long_steps.py` |
| OPS-6 | `veros/test_extensions.py` |
| OPS-26 | `end_to_end/test_node_signals.py` |
| OPS-27 | `end_to_end/test_node_signals.py` |
| OPS-28 | `end_to_end/test_node_signals.py` |
| OPS-30 | `end_to_end/test_node_signals.py` |
| OPS-31 | `end_to_end/test_node_signals.py` |
| OUT-4 | `files.merge_of_all_ranks_scratch_files` and 1 more; imports: `archive/test_restart.py` |
| OUT-8 | `files.link_to_a_natively_touched_file_of_another_rank_has_its_content` and 1 more |
| OUT-9 | `models.writers_that_look_idle` |
| OUT-11 | `models.scratch_names_with_values_of_the_process` |
| OUT-12 | `models.scratch_names_with_values_of_the_process`; no test resumes with another `TMPDIR`; the image keeps the variable |
| PY-40 | `values.pickle_of_a_tuple_of_a_library_doc` |
| STORE-23 | `file_storage/test_jobs.py` |
| TOOL-19 | `archive/test_restart.py`: `test_mistakes_are_corrected_without_a_second_import` |
| TOOL-20 | `archive/test_restart.py`: `test_other_variables_and_temporary_files_need_state_only` |
| TOOL-22 | No native memory is imported; `archive/test_restart.py` |
| TOOL-23 | `archive/test_restart.py`: as TOOL-20 |
