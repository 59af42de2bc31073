#!/bin/bash
# Runs a job on a partition that loses single nodes, as on Spot capacity. Each node is a Slurm job
# of its own, since an allocation cannot grow. Submit one; it requests the others and all spares.
#
#   export TIDEOVER_STORE=/shared/runs TIDEOVER_JOB=heat TIDEOVER_TOKEN_FILE=~/token
#   sbatch --time 24:00:00 slurm-node.sbatch --run-id 1 --nodes 64 --ranks-per-node 48 ./model in.nml
#
# The nodes need what slurm.sbatch lists, and must be able to run sbatch and scancel.
# The arguments go to `tideover agent`. If the partition preempts, pass its GraceTime as --notice.
# Further nodes get this one's time, partition, account and QOS; put other options of sbatch below.
# End the job with `tideover stop`, and resume it with a new --run-id.
#SBATCH --nodes=1
#SBATCH --exclusive
#SBATCH --mem=0
# If all nodes are lost at once, Slurm starts them again.
#SBATCH --requeue
#SBATCH --open-mode=append
# All nodes reach the time limit together, so its notice must cover an upload of the whole state to
# the store. Slurm sends the signal up to 60 s early. Keep TIDEOVER_SCHEDULER_NOTICE below the lead.
#SBATCH --signal=B:USR1@900
set -u
: "${TIDEOVER_STORE:?set it to the store}" "${TIDEOVER_JOB:?set it to the name of the job}"

# The coordinator runs this script as its --request-command. Slurm keeps a copy of the script.
if [ "${1-}" = request ]; then
    shift
    time_limit=$(squeue --noheader --jobs "$SLURM_JOB_ID" --format %l) || exit
    exec sbatch --quiet --job-name "$TIDEOVER_NODE_ID" --time "$time_limit" \
        --partition "$SLURM_JOB_PARTITION" ${SLURM_JOB_ACCOUNT:+--account "$SLURM_JOB_ACCOUNT"} \
        ${SLURM_JOB_QOS:+--qos "$SLURM_JOB_QOS"} "$0" "$@"
fi

quote_words() { printf "'%s' " "${@//\'/\'\\\'\'}"; }
# A request that waits in the queue keeps its priority, so it is not replaced soon.
export TIDEOVER_BOOT_TIMEOUT=${TIDEOVER_BOOT_TIMEOUT:-24h}
export TIDEOVER_SCHEDULER_NOTICE=${TIDEOVER_SCHEDULER_NOTICE:-840s}
exec tideover agent --request-command "$(quote_words bash "$0" request "$@")" \
    --release-command "sh -c 'scancel --me --name \"\$TIDEOVER_NODE_ID\"'" "$@"
