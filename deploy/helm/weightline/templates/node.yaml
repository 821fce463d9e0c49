{{- $image := required "set `image` to the image that you built from deploy/Containerfile" .Values.image }}
{{- $name := printf "%s-node" .Release.Name }}
{{- $node := .Values.node }}
{{- $own := printf "%s/plugins/weightline" $node.kubeletDir }}
{{- include "weightline.checkStore" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
  annotations: {{ toJson $node.serviceAccountAnnotations }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}
rules:
  # To learn all of a Pod's volumes, and to show what it waits for.
  - {apiGroups: [""], resources: [pods, persistentvolumeclaims, persistentvolumes], verbs: [get]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  # To count the GPUs that a Pod claims against its team's quota.
  - {apiGroups: [resource.k8s.io], resources: [resourceclaims], verbs: [get]}
  # To ask the gate controller to enrol this node.
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests], verbs: [create, get]}
  {{- if or $node.rackLabel (.Values.sites | default dict).gateways }}
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
    spec:
      serviceAccountName: {{ $name }}
      priorityClassName: system-node-critical
      # The agent looks at every process's mounts before it lets go of a copy,
      # and the driver takes each copy from the agent's own view of the store.
      hostPID: true
      # Weights travel between nodes at the speed of their own links.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {{ toJson $node.selector }}
      # A node needs its agent most while it is drained.
      tolerations: {{ include "weightline.tolerations" $node.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      containers:
        - name: agent
          image: {{ quote $image }}
          command:
            - weightline
            - node-agent
            - --node=$(NODE)
            - --host=$(HOST)
            - --port={{ $node.port }}
            - --dir=/var/lib/weightline-agent
            - {{ printf "--store=%s" $node.storePath | quote }}
            - --socket=/run/weightline/agent.sock
            - --ca-file=/etc/weightline/ca.pem
            {{- range include "weightline.controllers" . | fromJsonArray }}
            - {{ printf "--join=%s" . | quote }}
            {{- end }}
            {{- if (.Values.sites | default dict).gateways }}
            - --gateway-annotation=weightline/gateway
            {{- end }}
            {{- range $option, $value := dict "disk" $node.disk "memory" $node.memory "link" $node.link "rack-label" $node.rackLabel }}
            {{- if $value }}
            - {{ printf "--%s=%s" $option (kindIs "float64" $value | ternary (int64 $value) $value | toString) | quote }}
            {{- end }}
            {{- end }}
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          envFrom:
            {{- range $node.environmentSecrets }}
            - secretRef: {name: {{ quote . }}}
            {{- end }}
          # No memory limit: the page cache that holds verified copies is charged to whoever reads them first.
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          readinessProbe:
            exec: {command: [test, -S, /run/weightline/agent.sock]}
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: state, mountPath: /var/lib/weightline-agent}
            - {name: memory, mountPath: /dev/shm}
            - {name: store, mountPath: {{ quote $node.storePath }}}
            - {name: socket, mountPath: /run/weightline}
            - {name: authority, mountPath: /etc/weightline, readOnly: true}
        - name: driver
          image: {{ quote $image }}
          command:
            - weightline
            - csi
            - --node=$(NODE)
            - --agent=/run/weightline/agent.sock
            - {{ printf "--kubelet-dir=%s" $node.kubeletDir | quote }}
            {{- range .Values.gpuResources }}
            - {{ printf "--gpu-resource=%s" . | quote }}
            {{- end }}
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # So that `kubectl describe` says why it cannot start, as on a node without FUSE.
          terminationMessagePolicy: FallbackToLogsOnError
          resources:
            requests: {cpu: 20m, memory: 128Mi}
          # The runtime waits for the driver to create a container, so one that hangs must be ended.
          livenessProbe:
            exec: {command: [test, -L, {{ printf "%s/turnstile/ffffffffffffffff" $own | quote }}]}
            timeoutSeconds: 10
            failureThreshold: 6
            # It would not answer SIGTERM either.
            terminationGracePeriodSeconds: 1
          securityContext:
            runAsUser: 0
            # Kubernetes lets only a privileged container make mounts that the node can see.
            privileged: true
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: socket, mountPath: /run/weightline}
            - {name: pods, mountPath: {{ printf "%s/pods" $node.kubeletDir | quote }}, mountPropagation: Bidirectional}
            - {name: own, mountPath: {{ quote $own }}, mountPropagation: Bidirectional}
            - {name: plugins, mountPath: {{ printf "%s/plugins_registry" $node.kubeletDir | quote }}}
      volumes:
        - {name: state, hostPath: {path: {{ quote $node.statePath }}, type: DirectoryOrCreate}}
        - {name: store, hostPath: {path: {{ quote $node.storePath }}, type: DirectoryOrCreate}}
        - {name: memory, hostPath: {path: /dev/shm/weightline-node, type: DirectoryOrCreate}}
        - {name: pods, hostPath: {path: {{ printf "%s/pods" $node.kubeletDir | quote }}, type: Directory}}
        - {name: own, hostPath: {path: {{ quote $own }}, type: DirectoryOrCreate}}
        - {name: plugins, hostPath: {path: {{ printf "%s/plugins_registry" $node.kubeletDir | quote }}, type: Directory}}
        - {name: socket, emptyDir: {}}
        - {name: authority, configMap: {name: {{ quote .Values.authority }}}}
