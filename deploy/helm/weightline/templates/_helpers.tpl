{{/* The controllers' hosts, as a JSON list: those that this chart runs, or else those that were given. */}}
{{- define "weightline.controllers" -}}
{{- if eq (empty .Values.controllers) (empty .Values.controller.replicas) }}
{{- fail "set `controllers` to the hosts that you gave to `weightline init`, or else `controller.replicas`, but not both" }}
{{- end }}
{{- $hosts := .Values.controllers }}
{{- range until (int .Values.controller.replicas) }}
{{- $hosts = append $hosts (printf "%[1]s-controller-%[2]d.%[1]s-controller.%[3]s.svc" $.Release.Name . $.Release.Namespace) }}
{{- end }}
{{- toJson $hosts }}
{{- end }}

{{/* An agent on another store could neither verify nor keep the copies that Pods have mounted from this one. */}}
{{- define "weightline.checkStore" -}}
{{- $installed := lookup "apps/v1" "DaemonSet" .Release.Namespace (printf "%s-node" .Release.Name) }}
{{- range $volume := dig "spec" "template" "spec" "volumes" list $installed }}
{{- if and (eq $volume.name "store") (ne (clean $volume.hostPath.path) (clean $.Values.node.storePath)) }}
{{- range $pod := (lookup "v1" "Pod" "" "").items }}
{{- range $pod.spec.volumes }}
{{- if and (eq (dig "csi" "driver" "" .) "weightline") $pod.spec.nodeName (not (has $pod.status.phase (list "Succeeded" "Failed"))) }}
{{- fail (printf "Pod %s/%s still runs on a copy in %s; stop such Pods before you change `node.storePath`, or drain each node in turn and mount its new disk at that path" $pod.metadata.namespace $pod.metadata.name $volume.hostPath.path) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{/* A member is ready, or has left its ConfigMap. A count that was raised by mistake can go back. */}}
{{- define "weightline.checkCount" -}}
{{- $name := printf "%s-controller" .Release.Name }}
{{- $wanted := int .Values.controller.replicas }}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- range $index := untilStep $wanted (dig "spec" "replicas" 0 $installed | max (add1 $wanted) | int) 1 }}
{{- $pod := printf "%s-%d" $name $index }}
{{- $isMember := lookup "v1" "ConfigMap" $.Release.Namespace (printf "%s-founded" $pod) }}
{{- range dig "status" "conditions" list (lookup "v1" "Pod" $.Release.Namespace $pod) }}
{{- $isMember = or $isMember (and (eq .type "Ready") (eq .status "True")) }}
{{- end }}
{{- if $isMember }}
{{- fail (printf "%s is a member of the catalog, which cannot shrink; do not lower `controller.replicas`" $pod) }}
{{- end }}
{{- end }}
{{- end }}

{{/* The given tolerations, and those of Weightline's own taints, as a JSON list. */}}
{{- define "weightline.tolerations" -}}
{{- $all := . | default list }}
{{- range list "weightline/not-ready" "weightline/cordoned" }}
{{- $all = append $all (dict "key" . "operator" "Exists") }}
{{- end }}
{{- toJson $all }}
{{- end }}

{{/* The gate controller's settings. A list or a table that was left empty allows nothing. */}}
{{- define "weightline.settings" -}}
{{- $allowed := dict }}
{{- range $namespace, $versions := .Values.allowedVersions }}
{{- $_ := set $allowed $namespace (default list $versions) }}
{{- end }}
{{- $account := printf "system:serviceaccount:%s:%s-node" .Release.Namespace .Release.Name }}
{{- dict "allowedVersions" $allowed "liftAfterSeconds" .Values.gate.liftAfterSeconds "strict" .Values.gate.strict "nodeAccount" $account | toJson }}
{{- end }}
