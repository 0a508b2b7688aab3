# Four hosts and a spare. Set the image, and first make the secret:
#   kubectl create secret generic training --from-literal=key=$(openssl rand -hex 16)
apiVersion: v1
kind: Service
metadata:
  name: training
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: training
---
apiVersion: batch/v1
kind: Job
metadata:
  name: training
spec:
  completionMode: Indexed
  completions: 5
  parallelism: 5
  backoffLimit: 100
  # A launcher exits with 1 when the run has failed for good, and with 75 when only it cannot go on.
  # Any pod that is lost but for the first reason comes back as a spare.
  podFailurePolicy:
    rules:
      - action: Ignore
        onPodConditions: [{ type: DisruptionTarget, status: "True" }]
      - action: FailJob
        onExitCodes: { containerName: launcher, operator: In, values: [1] }
  template:
    spec:
      subdomain: training
      restartPolicy: Never
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { job-name: training }
      containers:
        - name: launcher
          image: YOUR_IMAGE
          command: [python, -m, graywire.run]
          args:
            - --nnodes=4
            - --spares=1
            - --nproc-per-node=8
            # The Service's name leads to every pod, so a new one can join whichever are down.
            - --rdzv-endpoint=training:29400
            - --rdzv-id=$(JOB)
            - examples/resilient.py
          env:
            - name: GRAYWIRE_KEY
              valueFrom:
                secretKeyRef: { name: training, key: key }
            - name: JOB
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['batch.kubernetes.io/controller-uid']" }
          volumeMounts:
            - { name: snapshots, mountPath: /dev/shm }
      volumes:
        - name: snapshots
          emptyDir: { medium: Memory }
