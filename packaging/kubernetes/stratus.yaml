# Three nodes on the hosts' own network. docs/kubernetes.md says how to make the three Secrets, which are not here:
# applying this file again must never give leave to create a cluster.
apiVersion: v1
kind: ServiceAccount
metadata: {name: stratus, namespace: stratus}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: stratus, namespace: stratus}
rules:
  - {apiGroups: [""], resources: [secrets], resourceNames: [stratus-id], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: stratus, namespace: stratus}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: stratus}
subjects:
  - {kind: ServiceAccount, name: stratus, namespace: stratus}
---
apiVersion: v1
kind: Service
metadata: {name: stratus, namespace: stratus}
spec:
  clusterIP: None
  # No node is ready before the others have found it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: stratus}
  ports:
    - {name: cluster, port: 7179}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stratus, namespace: stratus}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: stratus}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: stratus, namespace: stratus}
spec:
  # As many as stratus.toml has nodes.
  replicas: 3
  serviceName: stratus
  # A cluster forms only when all its nodes run. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: stratus}
  template:
    metadata:
      labels: {app.kubernetes.io/name: stratus}
    spec:
      serviceAccountName: stratus
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      priorityClassName: system-cluster-critical
      nodeSelector: {stratus: "true"}
      # A host's network may need the reflector before it can become ready.
      tolerations:
        - {key: node.kubernetes.io/not-ready, operator: Exists}
        - {key: node.kubernetes.io/network-unavailable, operator: Exists}
      # After SIGTERM a node serves on until the others can do without it, usually for seconds. This is a week.
      terminationGracePeriodSeconds: 604800
      securityContext:
        runAsNonRoot: true
        runAsUser: 179
        runAsGroup: 179
        fsGroup: 179
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: stratus
          image: stratus:0.3.0
          command: [stratus-pod]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          # These also keep two nodes off one host.
          ports:
            - {name: cluster, containerPort: 7179, hostPort: 7179}
            - {name: heartbeats, containerPort: 7179, hostPort: 7179, protocol: UDP}
          # The memory limit sets the default budget. Set no CPU limit: a throttled node looks dead.
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            # The program gets NET_RAW from its file.
            allowPrivilegeEscalation: true
            capabilities: {drop: [ALL], add: [NET_RAW]}
            readOnlyRootFilesystem: true
          # The API listens only once the pod has the cluster's id and its own address.
          startupProbe:
            httpGet: {host: 127.0.0.1, port: 7180, path: /live}
            periodSeconds: 2
            failureThreshold: 300
            terminationGracePeriodSeconds: 5
          # It holds without a majority. A stuck node cannot drain, so it is not waited for.
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: 7180, path: /live}
            timeoutSeconds: 5
            failureThreshold: 3
            terminationGracePeriodSeconds: 5
          # Ready means that the node holds its standby copies, so that the next may go.
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: 7180, path: /ready}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: config, mountPath: /etc/stratus, readOnly: true}
            - {name: certs, mountPath: /etc/stratus-certs, readOnly: true}
            - {name: id, mountPath: /etc/stratus-id, readOnly: true}
            - {name: run, mountPath: /run/stratus}
            - {name: data, mountPath: /var/lib/stratus}
      volumes:
        - {name: config, secret: {secretName: stratus-config, defaultMode: 0440}}
        - {name: certs, secret: {secretName: stratus-certs, defaultMode: 0440}}
        - {name: id, secret: {secretName: stratus-id, defaultMode: 0440}}
        - {name: run, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
