# One region; see "Kubernetes" in docs/operations.md. Replace REGION by its name. Pod REGION-N is its node of group N.
apiVersion: v1
kind: Service
metadata:
  name: REGION
  namespace: forestamp
spec:
  clusterIP: None
  # Readiness means that the pod's group can spare a replica. Peers and clients must resolve the pod regardless.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: forestamp, app.kubernetes.io/instance: REGION}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7500}
    - {name: http, port: 7600}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: REGION
  namespace: forestamp
spec:
  # With 1, Kubernetes would evict an unready pod, whose group cannot spare it, and an evictor may shorten preStop. Delete pods instead.
  maxUnavailable: 0
  selector:
    matchLabels: {app.kubernetes.io/name: forestamp, app.kubernetes.io/instance: REGION}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: REGION
  namespace: forestamp
spec:
  # The number of groups in cluster.toml.
  replicas: 2
  serviceName: REGION
  # No pod is ready before init, which needs all of them.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: forestamp, app.kubernetes.io/instance: REGION}
  template:
    metadata:
      labels: {app.kubernetes.io/name: forestamp, app.kubernetes.io/instance: REGION}
    spec:
      # Kubernetes stops the pod after this time even without the lease. It must cover the wait of preStop.
      terminationGracePeriodSeconds: 86520
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: forestamp}
      containers:
        - name: forestamp
          image: forestamp
          args:
            - server
            - --config=/etc/forestamp/config/cluster.toml
            - --node=$(NODE_NAME)
            - --data-dir=/var/lib/forestamp/data
            - --listen-client=:7400
            - --listen-peer=:7500
            - --listen-http=:7600
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # For the preStop hook and `kubectl exec`. A node's certificate has the admin role.
            - {name: FORESTAMP_ENDPOINT, value: "$(NODE_NAME).REGION.forestamp.svc.cluster.local:7400"}
            - {name: FORESTAMP_TLS_CA, value: /etc/forestamp/certs/ca.crt}
            - {name: FORESTAMP_TLS_CERT, value: "/etc/forestamp/certs/node.$(NODE_NAME).crt"}
            - {name: FORESTAMP_TLS_KEY, value: "/etc/forestamp/certs/node.$(NODE_NAME).key"}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7500}
            - {name: http, containerPort: 7600}
          lifecycle:
            preStop:
              exec:
                command: [sh, -c, 'forestamp drain "$NODE_NAME" --wait 24h']
          readinessProbe:
            httpGet: {path: /restartz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 1
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            # A stuck node does not wait a day for the lease.
            terminationGracePeriodSeconds: 60
          # A CPU limit would pause the process. The memory above memory_budget_mib is page cache.
          resources:
            requests: {cpu: "8", memory: 24Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/forestamp/config, readOnly: true}
            - {name: certs, mountPath: /etc/forestamp/certs, readOnly: true}
            - {name: data, mountPath: /var/lib/forestamp}
      volumes:
        - {name: config, configMap: {name: forestamp}}
        - {name: certs, secret: {secretName: forestamp-REGION, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        # Add the storageClassName of local disks with a fast fsync.
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
