{{- $name := printf "%s-gate" .Release.Name }}
{{- $gate := .Values.gate }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}
rules:
  # To lift gates, and to work out free GPUs.
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch]}
  # To learn which version a Pod's claim stands for.
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [list, watch]}
  # To nominate a node and show progress.
  - {apiGroups: [""], resources: [pods/status], verbs: [patch]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  # For a Pod whose copy is damaged. It is deleted only if its budget waits for that copy's repair.
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [list]}
  - {apiGroups: [apps], resources: [statefulsets/scale], verbs: [get]}
  - {apiGroups: [""], resources: [pods], verbs: [delete]}
  # `patch` removes the taint weightline/not-ready.
  - {apiGroups: [""], resources: [nodes], verbs: [list, watch, patch]}
  # To answer the nodes that ask to enrol. It can approve no other signer's requests.
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests], verbs: [list, watch]}
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests/approval], verbs: [patch]}
  - {apiGroups: [certificates.k8s.io], resources: [signers], resourceNames: [weightline.internal/node], verbs: [approve]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [weightline-gate], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
data:
  settings.json: {{ include "weightline.settings" . | quote }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  replicas: {{ $gate.replicas }}
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
      # New settings get new Pods, since a kubelet takes a minute or more to refresh a mounted ConfigMap.
      annotations: {weightline/settings: {{ include "weightline.settings" . | sha256sum | quote }}}
    spec:
      serviceAccountName: {{ $name }}
      priorityClassName: system-cluster-critical
      nodeSelector: {{ toJson $gate.selector }}
      # It is what removes Weightline's taints, so it must run where every node has one.
      tolerations: {{ include "weightline.tolerations" $gate.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: {{ $name }}}
      containers:
        - name: gate
          image: {{ quote .Values.image }}
          command:
            - weightline
            - gate
            {{- range include "weightline.controllers" . | fromJsonArray }}
            - {{ printf "--controller=%s" . | quote }}
            {{- end }}
            - --token-file=/etc/weightline/token/gate.token
            - --ca-file=/etc/weightline/authority/ca.pem
            - --settings=/etc/weightline/settings/settings.json
            {{- range .Values.gpuResources }}
            - {{ printf "--gpu-resource=%s" . | quote }}
            {{- end }}
          resources:
            requests: {cpu: 200m, memory: 256Mi}
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: token, mountPath: /etc/weightline/token, readOnly: true}
            - {name: authority, mountPath: /etc/weightline/authority, readOnly: true}
            - {name: settings, mountPath: /etc/weightline/settings, readOnly: true}
      volumes:
        - {name: token, secret: {secretName: {{ quote $gate.secret }}, items: [{key: gate.token, path: gate.token}]}}
        - {name: authority, configMap: {name: {{ quote .Values.authority }}}}
        - {name: settings, configMap: {name: {{ $name }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
