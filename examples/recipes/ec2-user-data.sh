#!/bin/bash
# User data for the launch template of an Auto Scaling group of Spot instances, with minimum size 0
# and desired capacity NODES + spares.
#
# The image has tideover, the program and the AWS CLI. The security group admits port 7400 from
# itself. The instance's role may use the bucket, read the parameter, and call
# autoscaling:SetDesiredCapacity and autoscaling:TerminateInstanceInAutoScalingGroup.
set -u
GROUP=heat
NODES=64
RUN_ID=1 # To resume a stopped or failed job, raise this and restore the desired capacity.
export AWS_REGION=us-east-1 AWS_METADATA_ENDPOINT=http://169.254.169.254

TIDEOVER_TOKEN=$(aws ssm get-parameter --name /tideover/token --with-decryption \
    --query Parameter.Value --output text)
export TIDEOVER_TOKEN
instance_id=$(cloud-init query instance_id)

# Exit code 1 is a failed job or a crashed agent. The next start tells them apart.
for _ in 1 2 3; do
    tideover agent --nodes "$NODES" --ranks-per-node 48 --cpu-level x86-64-v3 \
        --store s3://lab/runs --run-id "$RUN_ID" --notice-source aws --listen 0.0.0.0:7400 \
        --advertise "$(hostname -I | cut -d ' ' -f 1)" /opt/model/heat.py
    exit_code=$?
    [ $exit_code -eq 1 ] || break
done

terminate_instance() {
    aws autoscaling terminate-instance-in-auto-scaling-group --instance-id "$instance_id" "$1"
}
case $exit_code in
# The job has finished, or this run has ended.
0 | 3) aws autoscaling set-desired-capacity --auto-scaling-group-name "$GROUP" --desired-capacity 0 ;;
# The agent cannot start, and a replacement would fail in the same way.
1 | 2) terminate_instance --should-decrement-desired-capacity ;;
# The node has left the job, or the job was stopped. In that case the replacement exits with 3.
*) terminate_instance --no-should-decrement-desired-capacity ;;
esac
