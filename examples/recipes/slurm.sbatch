#!/bin/bash
# Runs a job across as many allocations as it needs. The last node is a spare. An allocation
# that lacks nodes for --notify-delay yields to the next. If that is frequent, use slurm-node.sbatch.
#
#   export TIDEOVER_STORE=/shared/runs TIDEOVER_JOB=heat TIDEOVER_TOKEN_FILE=~/token
#   sbatch --nodes 65 --time 24:00:00 slurm.sbatch --ranks-per-node 48 ./model in.nml
#
# The compute nodes need Linux 5.14, user namespaces and /dev/fuse. `srun tideover doctor` tests a
# partition, and prints what its administrator has to change.
#
# The arguments go to `tideover agent`, except a --notify-command: set TIDEOVER_NOTIFY_COMMAND.
# If the partition preempts, pass its GraceTime as --notice.
# The next allocation gets this one's name, nodes, time, partition, account and QOS; put other
# options of sbatch below. End the job with `tideover stop`, or with `scancel --name NAME`: after
# `scancel ID` the next allocation would resume it.
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --no-requeue
# The lead time must cover an upload of the whole state to the store, plus 60 s of Slurm's jitter.
#SBATCH --signal=B:USR1@900
set -u
: "${TIDEOVER_STORE:?set it to the store}" "${TIDEOVER_JOB:?set it to the name of the job}"
spare_count=${TIDEOVER_SPARES:-1}

# The successor is submitted first, since this script ends if its own node is lost.
successor_id=$(sbatch --parsable --dependency "afterany:$SLURM_JOB_ID" \
    --job-name "$SLURM_JOB_NAME" --nodes "$SLURM_JOB_NUM_NODES" --partition "$SLURM_JOB_PARTITION" \
    --time "$(squeue --noheader --jobs "$SLURM_JOB_ID" --format %l)" \
    ${SLURM_JOB_ACCOUNT:+--account "$SLURM_JOB_ACCOUNT"} ${SLURM_JOB_QOS:+--qos "$SLURM_JOB_QOS"} \
    "$0" "$@") || exit

is_interrupted=false
trap 'is_interrupted=true; tideover stop' USR1
trap 'is_interrupted=true' TERM # At a preemption the agents get SIGTERM too, and need the grace time.

# An allocation cannot grow, so its other nodes would idle until the time limit.
# The words of the user's command follow as arguments, so no shell reads the event's message.
yield_script='[ $TIDEOVER_EVENT != waiting ] || scancel --batch --signal USR1 $SLURM_JOB_ID; exec "$@"'
export TIDEOVER_NOTIFY_COMMAND="sh -c '$yield_script' sh ${TIDEOVER_NOTIFY_COMMAND:-true}"

# Each allocation has its own run id, so it resumes the job that the previous one stopped.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    tideover agent --nodes $((SLURM_JOB_NUM_NODES - spare_count)) \
    --run-id "slurm-$SLURM_JOB_ID" "$@" &
while kill -0 $! 2>/dev/null; do wait $!; done # A signal ends `wait` early.

# srun's exit code includes those of nodes that the job outlived, so ask the store.
state=$(tideover status --json | sed -n 's/^  "state": "\(.*\)",$/\1/p')
if [[ $state = finished || $state = failed ]] || ! $is_interrupted; then
    scancel "${successor_id%;*}"
fi
[[ $state = finished ]]
