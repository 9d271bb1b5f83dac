apiVersion: v1
kind: Service
metadata: {name: picket-node, namespace: picket}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # No process is ready until it has reached the others.
  selector: {app: picket-node}
  ports:
    - {name: heads, port: 7000}
    - {name: replicas, port: 7001}
    - {name: peers, port: 7002}
    - {name: admin, port: 7003}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: picket-node, namespace: picket}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: picket-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: picket-node, namespace: picket}
spec:
  serviceName: picket-node
  replicas: 5
  podManagementPolicy: Parallel
  # A node is ready before its replicas have caught up, so a rolling update would go too fast.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: picket-node}
  template:
    metadata:
      labels: {app: picket-node}
    spec:
      enableServiceLinks: false # They would be variables named PICKET_..., which set flags.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: picket-node}}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: picket-node}}}
      containers:
        - name: picket
          image: picket
          args:
            - node
            - --name=$(POD)
            - --dir=/data/picket
            - --certs=/etc/picket/certs
            - --users=/etc/picket/users/users
            - --listen=0.0.0.0:7000
            - --advertise=$(POD).picket-node.picket.svc
            - --managers=picket-manager-0.picket-manager.picket.svc:6900,picket-manager-1.picket-manager.picket.svc:6900,picket-manager-2.picket-manager.picket.svc:6900
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: PICKET_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # This is empty, and zones are not used, unless your Kubernetes copies the label from machines to pods.
            - {name: PICKET_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: admin, containerPort: 7003}
          startupProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          # The cache follows the memory limit. There is no CPU limit, since a throttled node renews its leases late.
          resources: {requests: {cpu: "2", memory: 8Gi}, limits: {memory: 8Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /etc/picket/certs}
            - {name: users, mountPath: /etc/picket/users}
      volumes:
        - {name: certs, secret: {secretName: picket-certs, defaultMode: 0440}}
        - {name: users, secret: {secretName: picket-users, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
