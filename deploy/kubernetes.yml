# Three nodes with TLS and tokens, for the namespace gridfold. docs/containers.md has the steps.
# UNTESTED: this file has not run in Kubernetes.

# Gives each pod a name. Nodes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata: { name: nodes, namespace: gridfold }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: gridfold }
  ports:
    - { name: https, port: 8400 }
    - { name: peers, port: 7400 }
---
# Sends clients to the nodes that are ready.
apiVersion: v1
kind: Service
metadata: { name: api, namespace: gridfold }
spec:
  selector: { app: gridfold }
  ports:
    - { name: https, port: 8400 }
---
# A ready pod may still be checking its files, so only 'gridfold status --may-stop' knows when
# the next may go. This makes an eviction wait until you delete the pod.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: gridfold, namespace: gridfold }
spec:
  maxUnavailable: 0
  selector:
    matchLabels: { app: gridfold }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: gridfold, namespace: gridfold }
spec:
  serviceName: nodes
  replicas: 3
  # No node becomes ready alone.
  podManagementPolicy: Parallel
  # A rolling update would not wait for --may-stop either.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: gridfold }
  template:
    metadata:
      labels: { app: gridfold }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsUser: 8400
        runAsGroup: 8400
        fsGroup: 8400
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: gridfold }
      initContainers:
        - name: own-voucher-folder
          image: gridfold:0.6.0
          command: [install, -d, -o, "8400", -g, "8400", -m, "700", /run/gridfold, /var/cache/gridfold]
          securityContext: { runAsUser: 0 }
          env:
            - name: NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
          volumeMounts:
            - { name: voucher, mountPath: /run/gridfold, subPathExpr: $(NAMESPACE) }
            - { name: cache, mountPath: /var/cache/gridfold, subPathExpr: $(NAMESPACE) }
        # Makes the start cache once for each host and release. A node can do without.
        - name: prepare
          image: gridfold:0.6.0
          command: [sh, -c, "gridfold prepare --memory 13g || true"]
          env:
            - name: NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
          resources:
            requests: { cpu: "4", memory: 2Gi }
            limits: { cpu: "4", memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/gridfold, subPathExpr: $(NAMESPACE) }
      containers:
        - name: node
          image: gridfold:0.6.0
          args:
            - node
            - --name=$(POD)
            - --dir=/var/lib/gridfold/$(POD)
            - --bind=0.0.0.0
            - --advertise=$(POD).nodes.gridfold.svc
            - --founders=gridfold-0=gridfold-0.nodes.gridfold.svc:7400,gridfold-1=gridfold-1.nodes.gridfold.svc:7400,gridfold-2=gridfold-2.nodes.gridfold.svc:7400
            - --security=/etc/gridfold/security/$(POD)
            - --memory=13g
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            # Kubernetes kills a whole container if one of its processes runs out of memory.
            - { name: GRIDFOLD_NO_PREPARE, value: "1" }
            - { name: RUNTIME_DIRECTORY, value: /run/gridfold }
          ports:
            - { name: https, containerPort: 8400 }
            - { name: peers, containerPort: 7400 }
          # The 3 GiB above --memory are for the page cache.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { cpu: "4", memory: 16Gi }
          startupProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          # Not /readyz, which also waits while a restarted pair checks its files.
          readinessProbe:
            httpGet:
              scheme: HTTPS
              port: https
              path: /healthz
              httpHeaders: [{ name: Gridfold-If-Ready, value: "yes" }]
            periodSeconds: 2
            timeoutSeconds: 5
          # Patient, since restarting an overloaded node only adds to the others' load.
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/gridfold }
            - { name: voucher, mountPath: /run/gridfold, subPathExpr: $(NAMESPACE) }
            - { name: cache, mountPath: /var/cache/gridfold, subPathExpr: $(NAMESPACE) }
            - { name: security, mountPath: /etc/gridfold/security, readOnly: true }
      volumes:
        # The host's /run is in memory, and outlasts a pod.
        - name: voucher
          hostPath: { path: /run/gridfold-pods, type: DirectoryOrCreate }
        # This outlasts a reboot of the host too. It has the voucher's copy and the start cache.
        - name: cache
          hostPath: { path: /var/cache/gridfold-pods, type: DirectoryOrCreate }
        - name: security
          secret:
            secretName: gridfold
            defaultMode: 0440
            items:
              - { key: ca.pem, path: gridfold-0/ca.pem }
              - { key: tokens, path: gridfold-0/tokens }
              - { key: gridfold-0.pem, path: gridfold-0/node.pem }
              - { key: gridfold-0.key, path: gridfold-0/node.key }
              - { key: ca.pem, path: gridfold-1/ca.pem }
              - { key: tokens, path: gridfold-1/tokens }
              - { key: gridfold-1.pem, path: gridfold-1/node.pem }
              - { key: gridfold-1.key, path: gridfold-1/node.key }
              - { key: ca.pem, path: gridfold-2/ca.pem }
              - { key: tokens, path: gridfold-2/tokens }
              - { key: gridfold-2.pem, path: gridfold-2/node.pem }
              - { key: gridfold-2.key, path: gridfold-2/node.key }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
