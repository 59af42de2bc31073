# A Job with one agent per machine, for Kubernetes 1.31 or later.
#
#   kubectl create secret generic tideover --from-file=token
#   kubectl apply -f kubernetes.yaml
#
# To resume a stopped or failed job, delete this Job and apply it again: its uid is the run id.
apiVersion: batch/v1
kind: Job
metadata:
  name: heat
spec:
  # --nodes plus spares. Without `completions`, no pod is created after one has succeeded.
  parallelism: 65
  backoffLimit: 200
  podFailurePolicy:
    rules:
      # The run has ended (3), or an option is invalid (2).
      - action: FailJob
        onExitCodes: {operator: In, values: [2, 3]}
      # The node has left the job, or the job was stopped and the replacement will exit with 3.
      - action: Ignore
        onExitCodes: {operator: In, values: [75]}
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget}]
  template:
    metadata:
      labels: {app: heat}
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: 120 # Equal to --notice, and no longer than the cloud's notice.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - labelSelector: {matchLabels: {app: heat}}
              topologyKey: kubernetes.io/hostname
      containers:
        - name: agent
          image: registry.example.com/lab/heat:1 # Has tideover and the program.
          command: [tideover, agent]
          args: [--nodes=64, --ranks-per-node=48, --cpu-level=x86-64-v3, --notice=120s,
                 --store=/runs, --work-directory=/scratch, --cache-memory=80GiB, /opt/model/heat.py]
          env:
            - name: TIDEOVER_TOKEN
              valueFrom: {secretKeyRef: {name: tideover, key: token}}
            - name: TIDEOVER_RUN_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/controller-uid']"}
            - name: TIDEOVER_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: TIDEOVER_FAILURE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources:
            requests: {cpu: "48", memory: 160Gi}
          volumeMounts:
            - {name: store, mountPath: /runs}
            - {name: scratch, mountPath: /scratch}
      volumes:
        - name: store
          persistentVolumeClaim: {claimName: runs} # ReadWriteMany
        - name: scratch
          emptyDir: {}
