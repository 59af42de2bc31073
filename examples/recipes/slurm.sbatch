#!/bin/bash
# Runs a job across as many allocations as it needs. The last node is a spare.
#
#   export TIDEOVER_STORE=/shared/runs TIDEOVER_JOB=heat TIDEOVER_TOKEN_FILE=~/token
#   sbatch --nodes 65 --time 24:00:00 slurm.sbatch --ranks-per-node 48 heat.py
#
# The arguments go to `tideover agent`. If the partition preempts, pass its GraceTime as --notice.
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# The lead time must cover an upload of the whole state to the store, plus 60 s of Slurm's jitter.
#SBATCH --signal=B:USR1@900
set -u
: "${TIDEOVER_STORE:?set it to the store}" "${TIDEOVER_JOB:?set it to the name of the job}"
spare_count=${TIDEOVER_SPARES:-1}

is_time_over=false
trap 'is_time_over=true; tideover stop' USR1
trap : TERM # At a preemption the agents get SIGTERM too, and need the grace time to save.

# Each allocation has its own run id, so it resumes the job that the previous one stopped.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    tideover agent --nodes $((SLURM_JOB_NUM_NODES - spare_count)) \
    --run-id "slurm-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}" "$@" &
while kill -0 $! 2>/dev/null; do wait $!; done # A signal ends `wait` early.

# srun's exit code includes those of nodes that the job outlived, so ask the store.
case $(tideover status --json | sed -n 's/^  "state": "\(.*\)",$/\1/p') in
finished) exit 0 ;;
stopped) if $is_time_over; then scontrol requeue "$SLURM_JOB_ID"; fi ;;
esac
exit 1
