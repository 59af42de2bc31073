# Journal

Each file records one decision or one test, with its numbers and what failed. Files are not updated: many describe the mechanisms that
[images replaced](one-mechanism.md), whose last commit is `abdf0b4d`. [`bugs/`](bugs) has a file for each bug, of those mechanisms and of the present one: its cause, and its fix or why it is open.

- [1,000 nodes on one machine, with default settings](thousand-local-nodes.md)
- [`--restart-from` is a first commit that has only files](restart-from-as-files.md)
- [`output/` of a sandbox: compare bytes at the finish, and delete nothing before it](output-reconciliation.md)
- [`tideover verify`](verify.md)
- [`verify` compares whole runs](verify-of-whole-runs.md)
- [A check of process images](process-image-check.md)
- [A chunk's key is never used twice, so its deletion needs no lock](chunk-collection.md)
- [A copy counts only if its static pages were verified](static-page-damage.md)
- [A damaged chunk is repaired, or computed again](damaged-chunks.md)
- [A deletion is fenced by the creation of the next job](fenced-deletions.md)
- [A flush uploads only the pages that the store lacks](incremental-flush.md)
- [A held group must not change while its peers run](held-groups.md)
- [A load merges its disk reads](disk-reads.md)
- [A piped standard input](standard-input.md)
- [A real S3 service](s3-service.md)
- [A second seccomp filter for processes with threads](thread-filter.md)
- [A shadow that only predicts pages](shadow-replay.md)
- [A silent holder is awaited in proportion to the loss](silent-holders.md)
- [A storm and a power loss on many machines](storm-on-many-machines.md)
- [A trial of compiled models](compiled-trial.md)
- [A try of the AWS manual](aws-trial.md)
- [AArch64](aarch64.md)
- [All-to-all routes](all-to-all.md)
- [An extension's run directory is the source's tree, laid over the host again](extension-run-directory.md)
- [An independent test of takeovers](independent-test-of-takeovers.md)
- [An independent test of the final system](independent-test-of-the-final-system.md)
- [Attributes that `state_dict()` omits](omitted-attributes.md)
- [Audit of the promises](promise-audit.md)
- [Baseline](baseline.md)
- [Binding a rank that is an image](core-binding.md)
- [Checkpoint intervals and levels](intervals-and-levels.md)
- [Commands before and after the program](pre-and-post-processing.md)
- [Communicators across steps](communicators-across-steps.md)
- [Compiled models](compiled-models.md)
- [Configuration keys](configuration.md)
- [Continuing released process images without their runtime](released-images.md)
- [CPU features](cpu-features.md)
- [Deleting all mechanisms but one](one-mechanism.md)
- [Deployment: the bill, the template and notifications](deployment.md)
- [Drain and requested checkpoints](drain-and-checkpoint.md)
- [Each frozen process hashes and copies its own pages](page-capture.md)
- [Each printed line once](printed-lines.md)
- [Earlier checkpoints](earlier-checkpoints.md)
- [Every wait in a file call has a cause](waits-in-file-calls.md)
- [Experiments that are not in the product](unreleased-experiments.md)
- [Faster recovery, bursts and the finish](local-recovery.md)
- [Fault tests on real processes](fault-tests.md)
- [Faults on separate machines](separate-machines.md)
- [Files outside the output directory](outside-files.md)
- [Fixes that the redesign dropped](dropped-fixes.md)
- [Flow control](flow-control.md)
- [Flushes and restores that outlast reclaims](store-level.md)
- [Forwarding an unmodified model's MPI calls](forwarded-calls.md)
- [Giving up depends on progress](giving-up-by-progress.md)
- [GROMACS and a coupled model](coupled-models.md)
- [Hidden state](hidden-state.md)
- [Huge pages](huge-pages.md)
- [Images of process trees](images-of-process-trees.md)
- [Independent check of the promises](promise-check.md)
- [Independent test with new programs](independent-test-of-programs.md)
- [Independent tests of `bba3f8ca`, and of its fixes](independent-tests-of-format-4.md)
- [Independent tests of limits, waits and their fixes](independent-tests-of-limits-and-waits.md)
- [Inputs without `--input`: the first record in the store is final](input-records.md)
- [Intel's Fortran, flang and their OpenMP runtimes](fortran-compilers.md)
- [Live takeover](live-takeover.md)
- [Measuring a job that runs as images](benchmarks-on-images.md)
- [MITgcm on 32 ranks: the ranks' logs](logs-of-many-ranks.md)
- [MPI's data plane in the rank](mpi-data-plane.md)
- [MPI-IO in the rank, with lists of ranges](mpi-io.md)
- [MPICH's test suite](mpich-test-suite.md)
- [Native reads and writes, and leases of ranges](native-file-calls.md)
- [Nonblocking collectives and derived datatypes](mpi-surface.md)
- [Notice sources](notice-sources.md)
- [One launcher and one configuration per job](one-job-one-configuration.md)
- [One output directory](shared-output.md)
- [One page store for each node](page-store.md)
- [One virtual CPU for each `--cpu-level`](virtual-cpu.md)
- [One-sided calls, intercommunicators and the rest of MPI](mpi-windows.md)
- [Ordinary programs](ordinary-programs.md)
- [Output files](output-files.md)
- [Overlapping notices](overlapping-notices.md)
- [Pacing a flush to a store of unknown bandwidth](flush-pacing.md)
- [Performance of the releases](performance-of-the-releases.md)
- [Preflight checks](preflight.md)
- [Process images](process-images.md)
- [Provisioning across coordinators](provisioning.md)
- [Publication: one plan, batches of small files, and parts that any node continues](publication.md)
- [Queries and short-lived objects in the rank](calls-in-the-rank.md)
- [Quiet agents, bound ranks and the step boundary](quiet-agents.md)
- [Reading a checkpoint outside its job](export-and-restart.md)
- [Recovery time](recovery-time.md)
- [Reference designs and the accounting of lost time](reference-designs.md)
- [Replacing nodes on Slurm and AWS](fleet-capacity.md)
- [Restore in place](restore-in-place.md)
- [Review of the changed fault tests](review-of-the-changed-fault-tests.md)
- [Review of the changes that nobody had reviewed (KB-66, KB-67)](review-of-the-unreviewed-changes.md)
- [Review of the ported tests](review-of-the-ported-tests.md)
- [Review of the source for maintainability](maintainer-review.md)
- [Review of the tests of format 4](review-of-the-tests-of-format-4.md)
- [Running Veros unmodified](veros.md)
- [Silent differences between a sandbox and `mpiexec`](silent-differences.md)
- [Slow nodes](slow-nodes.md)
- [Socket holders](socket-holders.md)
- [Stalls and failures while healthy nodes exist](stalls.md)
- [Starting a program from a conda environment](installed-code.md)
- [State encoding and exact restore](state-encoding.md)
- [Stops, signals and identities in the sandbox](sandbox-tracer.md)
- [Sums of floats along the nodes, with MPICH's bits](sums-along-the-nodes.md)
- [Takeover with pre-copy, shadow and switch](takeover.md)
- [Takeovers in bursts, storms and large fleets](bursts-and-storms.md)
- [Telling a late node from a resume](run-ids.md)
- [Tests that depend on speed](tests-under-stalls.md)
- [The commands' times on a long job](command-times.md)
- [The commit log and the control protocol](commit-log.md)
- [The compiled engine](engine.md)
- [The coordinator at 1,000 nodes](coordinator-at-scale.md)
- [The coordinator's structure](coordinator-structure.md)
- [The cost of a checkpoint](checkpoint-cost.md)
- [The cost of the CPU probe](cpu-probe-cost.md)
- [The cut anywhere](cut-anywhere.md)
- [The cut of a sandbox](sandbox-cut.md)
- [The duration of the test suite](suite-time.md)
- [The file server and the S3 client](file-server.md)
- [The file server decides what the kernel would decide from its cache](atomic-file-calls.md)
- [The file system's names, bytes and locks across groups](file-system-design.md)
- [The first capture](first-capture.md)
- [The machine lab](machine-lab.md)
- [The main job and its targets](main-job.md)
- [The main job with its output](main-job-with-output.md)
- [The MPI library's interface and control plane](mpi-interface.md)
- [The planner](planner.md)
- [The ranks' logs](rank-logs.md)
- [The run directory at scale](run-directory-at-scale.md)
- [The run directory's bytes: extents, chunks and a disk that is only a cache](file-storage.md)
- [The run report](report.md)
- [The simulator and the history checker](simulator.md)
- [The speed of format 4 against bba3f8ca](speed-of-format-4.md)
- [The start and the finish of a short job](start-and-finish.md)
- [The state of `job.run` is an index into the image](state-as-an-index.md)
- [The tail of replication](replication-tail.md)
- [The tests after the switch to sandboxes](test-suite-switch.md)
- [The upgrade of released jobs](upgrade-of-released-jobs.md)
- [Time lost on the scaled lab](time-lost.md)
- [Timing of the other features](feature-timing.md)
- [Transport](transport.md)
- [Trial of the porting guide](porting-trial.md)
- [Trial restarts of compiled models](trial-restarts.md)
- [Tuning the engine in the rank](engine-tuning.md)
- [What a rank's process holds beside its state](process-boundary.md)
- [Where the time goes](where-the-time-goes.md)
- [Why real models were slower on one node](file-calls-in-steps.md)
- [Wrong results at the edge of the contract](results-outside-the-contract.md)
- [Zero-copy capture](zero-copy.md)
