#!/bin/bash
# The start-up script of a Spot VM that gcp-request.sh creates. It runs at every boot.
#
# The image has tideover, the user `tideover`, and /opt/job with the program, its tideover.toml
# (the store, the token file and the provisioning commands) and both scripts. Run
# `tideover doctor` as that user when you build it: Ubuntu 24.04 restricts user namespaces.
set -eu
read_attribute() {
    curl --silent --show-error --fail --retry 10 --noproxy '*' -H 'Metadata-Flavor: Google' \
        "http://$metadata_host/computeMetadata/v1/instance/attributes/$1"
}
metadata_host=${GCE_METADATA_HOST:-metadata.google.internal}
node_id=$(read_attribute node-id)
run_id=$(read_attribute run-id)

# A preemption shuts the system down at once. The unit makes that wait for the agent, keeps the
# network and the mounts until then, and sends SIGTERM to the agent only.
# An automatic upgrade would restart the unit, which powers the machine off, and would leave the
# nodes with different libraries. Mask these timers in the image too, since they can fire at boot.
systemd-run --unit tideover --uid tideover --working-directory /opt/job \
    --property 'After=network-online.target remote-fs.target' \
    --property KillMode=mixed --property TimeoutStopSec=120 --property OOMPolicy=continue \
    --property 'ExecStartPre=-+/usr/sbin/modprobe fuse' \
    --property 'ExecStartPre=-+/usr/bin/systemctl mask --now apt-daily.timer apt-daily-upgrade.timer' \
    --property 'ExecStopPost=+/usr/bin/systemctl poweroff --no-block' \
    tideover agent --node-id "$node_id" --run-id "$run_id" --notice 30s \
    --notice-source gcp --metadata-url "http://$metadata_host" heat.py
