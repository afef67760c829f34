# Apply it in any one region, with REGION replaced by its name. It changes nothing if the cluster exists.
apiVersion: batch/v1
kind: Job
metadata:
  name: forestamp-init
  namespace: forestamp
spec:
  ttlSecondsAfterFinished: 3600
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: forestamp
          args:
            - init
            - --if-needed
            - --timeout=30m
            - --config=/etc/forestamp/config/cluster.toml
            - --tls-ca=/etc/forestamp/certs/ca.crt
            - --tls-cert=/etc/forestamp/certs/node.REGION-0.crt
            - --tls-key=/etc/forestamp/certs/node.REGION-0.key
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/forestamp/config, readOnly: true}
            - {name: certs, mountPath: /etc/forestamp/certs, readOnly: true}
      volumes:
        - {name: config, configMap: {name: forestamp}}
        - {name: certs, secret: {secretName: forestamp-REGION, defaultMode: 0440}}
