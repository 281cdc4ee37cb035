# A cluster of three groups and three spares in three zones, for Kubernetes 1.35 or later.
# docs/operate/kubernetes.md has the steps, and says how to create the image and the secrets.
apiVersion: v1
kind: ConfigMap
metadata: {name: hollowbrook, namespace: hollowbrook}
data:
  HOLLOWBROOK_ENDPOINTS: catalog-0.catalog.hollowbrook.svc:7000,catalog-1.catalog.hollowbrook.svc:7000,catalog-2.catalog.hollowbrook.svc:7000
---
# No pod is ready before "init", which needs the addresses.
apiVersion: v1
kind: Service
metadata: {name: catalog, namespace: hollowbrook}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: hollowbrook, component: catalog}
  ports: [{name: rpc, port: 7000}, {name: http, port: 8000}]
---
apiVersion: v1
kind: Service
metadata: {name: store, namespace: hollowbrook}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: hollowbrook, component: store}
  ports: [{name: rpc, port: 7200}, {name: http, port: 8200}]
---
apiVersion: v1
kind: Service
metadata: {name: gateway, namespace: hollowbrook}
spec:
  selector: {app: hollowbrook, component: gateway}
  ports: [{name: redis, port: 6379}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: catalog, namespace: hollowbrook}
spec:
  replicas: 3
  serviceName: catalog
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app: hollowbrook, component: catalog}
  template:
    metadata: {labels: *labels}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: *labels}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: catalog
          image: hollowbrook
          args:
            - catalog
            - --name=$(POD)
            - --host=$(HOST)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD).catalog.hollowbrook.svc:7000
            - --http=0.0.0.0:8000
            - --data-dir=/data/hollowbrook
            - --credentials=/secrets/node.pem
          envFrom: [{configMapRef: {name: hollowbrook}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: [{name: rpc, containerPort: 7000}, {name: http, containerPort: 8000}]
          startupProbe: {httpGet: {scheme: HTTPS, port: 8000, path: /livez}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 8000, path: /livez}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 8000, path: /readyz}, periodSeconds: 2}
          resources: {requests: {cpu: 1, memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: secrets, mountPath: /secrets}]
      volumes: [{name: secrets, secret: {secretName: hollowbrook-node, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: hollowbrook}
spec:
  replicas: 12
  serviceName: store
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app: hollowbrook, component: store}
  template:
    metadata: {labels: *labels}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: *labels}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: store
          image: hollowbrook
          args:
            - node
            - --name=$(POD)
            - --host=$(HOST)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7200
            - --advertise=$(POD).store.hollowbrook.svc:7200
            - --http=0.0.0.0:8200
            - --data-dir=/data/hollowbrook
            - --credentials=/secrets/node.pem
            - --memory-mib=4096
          envFrom: [{configMapRef: {name: hollowbrook}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: [{name: rpc, containerPort: 7200}, {name: http, containerPort: 8200}]
          # A node listens only once it has opened its replica, which may outlast the liveness probe.
          startupProbe: {httpGet: {scheme: HTTPS, port: 8200, path: /livez}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 8200, path: /livez}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 8200, path: /readyz}, periodSeconds: 2}
          resources: {requests: {cpu: 1, memory: 6Gi}, limits: {memory: 6Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: secrets, mountPath: /secrets}]
      volumes: [{name: secrets, secret: {secretName: hollowbrook-node, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 150Gi}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway, namespace: hollowbrook}
spec:
  replicas: 3
  selector:
    matchLabels: &labels {app: hollowbrook, component: gateway}
  template:
    metadata: {labels: *labels}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 90
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: gateway
          image: hollowbrook
          args:
            - gateway
            - --listen=0.0.0.0:6379
            - --relay=0.0.0.0:7400
            - --advertise=$(ADDRESS)
            - --http=0.0.0.0:8100
            - --credentials=/secrets/gateway.pem
          envFrom: [{configMapRef: {name: hollowbrook}}]
          env: [{name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          ports:
            - {name: redis, containerPort: 6379}
            - {name: relay, containerPort: 7400}
            - {name: http, containerPort: 8100}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 8100, path: /livez}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 8100, path: /readyz}, periodSeconds: 2}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # The service stops sending new connections meanwhile.
          resources: {requests: {cpu: 1, memory: 1Gi}, limits: {memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: secrets, mountPath: /secrets}]
      volumes: [{name: secrets, secret: {secretName: hollowbrook-gateway, defaultMode: 0440}}]
---
# Both commands may be repeated. "group add" fails until nine nodes have registered, and those span all zones.
apiVersion: batch/v1
kind: Job
metadata: {name: init, namespace: hollowbrook}
spec:
  backoffLimit: 100
  ttlSecondsAfterFinished: 3600
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      initContainers:
        - &command
          name: init
          image: hollowbrook
          args: [init, --credentials=/secrets/admin.pem]
          envFrom: [{configMapRef: {name: hollowbrook}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: secrets, mountPath: /secrets}]
      containers:
        - <<: *command
          name: add-groups
          args: [group, add, --total=3, --credentials=/secrets/admin.pem]
      volumes: [{name: secrets, secret: {secretName: hollowbrook-admin, defaultMode: 0440}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: catalog, namespace: hollowbrook}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: hollowbrook, component: catalog}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store, namespace: hollowbrook}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: hollowbrook, component: store}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway, namespace: hollowbrook}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: hollowbrook, component: gateway}}
