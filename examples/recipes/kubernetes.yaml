# One agent per machine. A Deployment replaces a pod as soon as its eviction begins. A Job would
# wait for the old pod to end if it has a podFailurePolicy, and for a back-off of minutes anyway.
#
#   kubectl label namespace default pod-security.kubernetes.io/enforce=privileged
#   kubectl create secret generic tideover --from-file=token
#   kubectl apply -f kubernetes.yaml
#
# The Deployment scales itself to 0 when the job finishes or fails. After `tideover stop`, delete it.
# To resume, raise --run-id and apply this file again.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: heat
spec:
  replicas: 65 # --nodes plus spares
  strategy: {type: Recreate}
  selector: {matchLabels: {app: heat}}
  template:
    metadata:
      labels: {app: heat}
    spec:
      serviceAccountName: heat
      # Equal to --notice, and no longer than the cloud grants a pod: 15 s on GKE's Spot VMs, and
      # up to 120 s on EC2 with a handler that drains the node.
      terminationGracePeriodSeconds: 15
      nodeSelector:
        topology.kubernetes.io/zone: zone-a # Traffic between zones is billed.
        node.kubernetes.io/instance-type: c6a.24xlarge # All nodes need the same CPU type.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - labelSelector: {matchLabels: {app: heat}}
              topologyKey: kubernetes.io/hostname
      containers:
        - name: agent
          image: registry.example.com/lab/heat:1 # Has tideover, kubectl and the program.
          command: [tideover, agent]
          args: [--nodes=64, --ranks-per-node=48, --notice=15s, --run-id=1,
                 --store=/runs, --work-directory=/scratch, --cache-memory=80GiB, heat.py]
          workingDir: /opt/model # The program's run directory shows these files.
          # The ranks' sandbox needs namespaces and /dev/fuse, on Linux 5.14 or later.
          securityContext: {privileged: true, runAsUser: 0}
          env:
            - name: TIDEOVER_TOKEN
              valueFrom: {secretKeyRef: {name: tideover, key: token}}
            - name: TIDEOVER_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: TIDEOVER_FAILURE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: TIDEOVER_NOTIFY_COMMAND
              value: >-
                sh -c 'case $TIDEOVER_EVENT in finished | failed)
                kubectl scale deployment heat --replicas 0; esac'
          resources:
            # The cache spills to /scratch, and leaves 20% of that disk free.
            requests: {cpu: "48", memory: 160Gi, ephemeral-storage: 200Gi}
          volumeMounts:
            - {name: store, mountPath: /runs}
            - {name: scratch, mountPath: /scratch}
      volumes:
        - name: store
          persistentVolumeClaim: {claimName: runs} # ReadWriteMany
        - name: scratch
          emptyDir: {}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: heat}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: heat}
rules:
  - apiGroups: [apps]
    resources: [deployments, deployments/scale]
    resourceNames: [heat]
    verbs: [get, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: heat}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: heat}
subjects: [{kind: ServiceAccount, name: heat}]
