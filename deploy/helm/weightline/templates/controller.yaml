{{- $name := printf "%s-controller" .Release.Name }}
{{- $controller := .Values.controller }}
{{- if $controller.replicas }}
{{- include "weightline.checkCount" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
  annotations: {{ toJson $controller.serviceAccountAnnotations }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
rules:
  # To record, once, that it has had its right to found an empty catalog.
  - {apiGroups: [""], resources: [configmaps], verbs: [create]}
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
kind: Service
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  clusterIP: None
  # Controllers must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: {{ $name }}}
  ports:
    - {name: https, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  replicas: {{ $controller.replicas }}
  serviceName: {{ $name }}
  # A closed catalog opens only once every controller runs. The policy below makes updates go one at a time.
  podManagementPolicy: Parallel
  # An update is thereby tried again after the disruption budget has counted the Pod that came back.
  minReadySeconds: 2
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
    spec:
      serviceAccountName: {{ $name }}
      priorityClassName: system-cluster-critical
      nodeSelector: {{ toJson $controller.selector }}
      # No node loses Weightline's taints until the controllers run.
      tolerations: {{ include "weightline.tolerations" $controller.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- if $controller.spreadOver }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote $controller.spreadOver }}
              labelSelector:
                matchLabels: {app.kubernetes.io/name: {{ $name }}}
      {{- end }}
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: controller
          image: {{ quote .Values.image }}
          command:
            - weightline
            - pod-controller
            - --host=$(POD).{{ $name }}.{{ .Release.Namespace }}.svc
            - --setup=/etc/weightline/setup.tar
            - --dir=/var/lib/weightline
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # For commands under `kubectl exec`.
            - {name: HOME, value: /scratch}
            - {name: TMPDIR, value: /scratch}
            - {name: WEIGHTLINE_CLUSTER, value: /var/lib/weightline/cluster.json}
          envFrom:
            {{- range $controller.environmentSecrets }}
            - secretRef: {name: {{ quote . }}}
            {{- end }}
          resources: {{ toJson $controller.resources }}
          # Ready means voting, so an update or a drain takes the next one only when this one is back.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            # A user other than root gains no privilege from it. It makes the seccomp profile allow `pidfd_getfd`,
            # with which the controller shortens its own etcd's keepalive.
            capabilities: {drop: [ALL], add: [SYS_PTRACE]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: data, mountPath: /var/lib/weightline}
            - {name: setup, mountPath: /etc/weightline, readOnly: true}
            - {name: tmp, mountPath: /scratch}
      volumes:
        - {name: setup, secret: {secretName: {{ quote $controller.secret }}}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $controller.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $controller.storage }}}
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
---
# An update of this StatefulSet consults no budget, and would take a controller while one with a lower number is down.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}.{{ .Release.Namespace }}
  # Once no policy reads budgets, the API server stops following them until it restarts. The next install
  # would then judge by a frozen one. Without the budget this policy allows everything.
  annotations: {helm.sh/resource-policy: keep}
spec:
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    objectSelector:
      matchLabels: {app.kubernetes.io/name: {{ $name }}}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
    - name: by-an-update
      expression: request.userInfo.username in ["system:serviceaccount:kube-system:statefulset-controller", "system:kube-controller-manager"]
    - name: voting
      expression: >-
        !has(oldObject.metadata.deletionTimestamp) && has(oldObject.status.conditions)
        && oldObject.status.conditions.exists(each, each.type == "Ready" && each.status == "True")
  validations:
    # The second half lets the controllers be scaled to zero.
    - expression: params.status.disruptionsAllowed > 0 || params.status.expectedPods == 0
      message: the update waits until every Weightline controller is ready
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}.{{ .Release.Namespace }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  policyName: {{ $name }}.{{ .Release.Namespace }}
  paramRef: {name: {{ $name }}, namespace: {{ .Release.Namespace }}, parameterNotFoundAction: Allow}
  validationActions: [Deny]
---
# The catalog would still count the controllers that are gone, and the budget would not.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}-count.{{ .Release.Namespace }}
spec:
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    resourceRules:
      - apiGroups: [apps]
        apiVersions: [v1]
        operations: [UPDATE]
        resources: [statefulsets, statefulsets/scale]
        resourceNames: [{{ $name }}]
  variables:
    - name: wanted
      expression: object.spec.?replicas.orValue(0)
    - name: least
      expression: 'request.kind.kind == "Scale" ? {{ $controller.replicas }} : dyn(oldObject).status.?readyReplicas.orValue(0)'
  validations:
    - expression: variables.wanted == 0 || variables.wanted == oldObject.spec.?replicas.orValue(0) || variables.wanted >= variables.least
      message: a Weightline catalog cannot shrink, so run all its controllers or none
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}-count.{{ .Release.Namespace }}
spec:
  policyName: {{ $name }}-count.{{ .Release.Namespace }}
  validationActions: [Deny]
---
# The same for members that are down, each of which has left a ConfigMap. `helm rollback` renders no template,
# so only a policy can refuse it, and only one that it leaves in place.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}-members.{{ .Release.Namespace }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    resourceRules:
      - apiGroups: [apps]
        apiVersions: [v1]
        operations: [UPDATE]
        resources: [statefulsets, statefulsets/scale]
        resourceNames: [{{ $name }}]
  variables:
    - name: wanted
      expression: object.spec.?replicas.orValue(0)
  validations:
    - expression: >-
        variables.wanted == 0 || variables.wanted == oldObject.spec.?replicas.orValue(0)
        || !params.metadata.name.matches("^{{ $name }}-[0-9]{1,9}-founded$")
        || variables.wanted > int(params.metadata.name.substring({{ len $name | add1 }}).split("-")[0])
      message: a Weightline catalog cannot shrink, so run all its controllers or none
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}-members.{{ .Release.Namespace }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  policyName: {{ $name }}-members.{{ .Release.Namespace }}
  paramRef: {selector: {}, namespace: {{ .Release.Namespace }}, parameterNotFoundAction: Allow}
  validationActions: [Deny]
{{- end }}
