apiVersion: v1
kind: Service
metadata: {name: picket-manager, namespace: picket}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # No process is ready until it has reached the others.
  selector: {app: picket-manager}
  ports:
    - {name: control, port: 6900}
    - {name: raft, port: 6901}
    - {name: admin, port: 6902}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: picket-manager, namespace: picket}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: picket-manager}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: picket-manager, namespace: picket}
spec:
  serviceName: picket-manager
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: picket-manager}
  template:
    metadata:
      labels: {app: picket-manager}
    spec:
      enableServiceLinks: false # They would be variables named PICKET_..., which set flags.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: picket-manager}}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: picket-manager}}}
      containers:
        - name: picket
          image: picket
          args:
            - manager
            - --name=$(POD)
            - --dir=/data/picket
            - --certs=/etc/picket/certs
            - --listen=0.0.0.0:6900
            - --peers=picket-manager-0=picket-manager-0.picket-manager.picket.svc:6900,picket-manager-1=picket-manager-1.picket-manager.picket.svc:6900,picket-manager-2=picket-manager-2.picket-manager.picket.svc:6900
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: admin, containerPort: 6902}
          startupProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          resources: {requests: {cpu: 500m, memory: 512Mi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /etc/picket/certs}
      volumes:
        - {name: certs, secret: {secretName: picket-certs, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
