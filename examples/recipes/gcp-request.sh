#!/bin/sh
# A --request-command for Compute Engine. --metadata replaces the template's whole list, so the
# start-up script is given again. CLOUDSDK_COMPUTE_ZONE or gcloud's configuration names the zone.
# The template needs a machine series with one CPU platform, such as C3 or C3D. N1, N2, N2D and E2
# have several, and a node with another CPU than the job's is refused.
exec gcloud compute instances create "$TIDEOVER_NODE_ID" --source-instance-template heat-spot \
    --metadata "node-id=$TIDEOVER_NODE_ID,run-id=$TIDEOVER_RUN_ID" \
    --metadata-from-file "startup-script=$(dirname "$0")/gcp-startup.sh"
