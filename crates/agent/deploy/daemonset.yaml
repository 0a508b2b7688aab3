# One agent on every node. docs/agent.md says how to make its image and its secret.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: graywire-agent
  namespace: kube-system
spec:
  selector:
    matchLabels: { app: graywire-agent }
  template:
    metadata:
      labels: { app: graywire-agent }
    spec:
      # The agent watches the node's own interfaces, and jobs find it in that network namespace.
      hostNetwork: true
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      nodeSelector: { kubernetes.io/os: linux }
      tolerations:
        - operator: Exists
      containers:
        - name: agent
          image: graywire-agent
          # A job that uses every core must not delay the agent's verdicts.
          command: [nice, "-n", "-20", graywire, agent]
          args:
            - --state=/var/lib/graywire-agent
            # The metrics ask for no key. Serve them where Prometheus scrapes:
            # - --metrics=0.0.0.0:9465
          securityContext:
            # Jobs believe no other user's agent.
            runAsUser: 0
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
              add: [NET_RAW, NET_ADMIN, BPF, PERFMON, SYS_NICE]
          resources:
            # A limit on processor time would pause the agent, so there is none.
            requests: { cpu: 500m, memory: 64Mi }
            limits: { memory: 256Mi }
          volumeMounts:
            - { name: key, mountPath: /etc/graywire, readOnly: true }
            - { name: state, mountPath: /var/lib/graywire-agent }
      volumes:
        - name: key
          secret: { secretName: graywire-agent, defaultMode: 256 }
        # Links that were dead must stay out after a restart of the pod, or of the node.
        - name: state
          hostPath: { path: /var/lib/graywire-agent, type: DirectoryOrCreate }
