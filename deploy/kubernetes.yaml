# Three Freshdex nodes with API keys and TLS. docs/operations.md lists the secrets and values that they need.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: freshdex
  annotations:
    eks.amazonaws.com/role-arn: arn:aws:iam::ACCOUNT:role/ROLE
---
apiVersion: v1
kind: Service
metadata:
  name: freshdex
spec:
  selector: {app: freshdex}
  ports:
    - {name: https, port: 9200}
---
apiVersion: v1
kind: Service
metadata:
  name: freshdex-nodes
spec:
  clusterIP: None
  # Prometheus must also scrape a node that is not ready.
  publishNotReadyAddresses: true
  selector: {app: freshdex}
  ports:
    - {name: https, port: 9200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: freshdex
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: freshdex}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: freshdex
spec:
  serviceName: freshdex-nodes
  replicas: 3
  # An election can need a majority, so no node may wait for another to be ready.
  podManagementPolicy: Parallel
  # Lets a restarted node catch up before a rolling update stops the next one.
  minReadySeconds: 60
  selector:
    matchLabels: {app: freshdex}
  template:
    metadata:
      labels: {app: freshdex}
    spec:
      serviceAccountName: freshdex
      # The links of the service "freshdex" would set variables such as FRESHDEX_PORT.
      enableServiceLinks: false
      # --drain-timeout, and the time for the open connections.
      terminationGracePeriodSeconds: 390
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: freshdex}
      containers:
        - name: freshdex
          image: REGISTRY/freshdex:VERSION
          args:
            - node
            - --log-format=json
            - --node-id=$(POD_NAME)
            - --advertise=$(POD_IP):9300
            - --store=s3://BUCKET/PREFIX
            - --cores=8
            - --shutdown-delay=15s
            - --api-key-file=/etc/freshdex/keys/api-keys
            - --tls-certificate=/etc/freshdex/tls/tls.crt
            - --tls-private-key=/etc/freshdex/tls/tls.key
          env:
            - {name: AWS_REGION, value: us-east-1}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: https, containerPort: 9200}
            - {name: peer, containerPort: 9300}
          # httpGet cannot take a header from a secret. The certificate does not name the loopback address.
          readinessProbe:
            exec:
              command:
                - sh
                - -c
                - >-
                  sed -n 's/^read:/Authorization: Bearer /p' /etc/freshdex/keys/api-keys | head -n 1 |
                  curl --fail --silent --insecure --header @- https://127.0.0.1:9200/_freshdex/ready
            periodSeconds: 3
            timeoutSeconds: 3
            failureThreshold: 3
          # A CPU limit would pause the node, and its peers would then take it for slow or lost.
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cache, mountPath: /var/cache/freshdex}
            - {name: keys, mountPath: /etc/freshdex/keys, readOnly: true}
            - {name: tls, mountPath: /etc/freshdex/tls, readOnly: true}
      volumes:
        - {name: keys, secret: {secretName: freshdex-keys}}
        - {name: tls, secret: {secretName: freshdex-tls}}
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
