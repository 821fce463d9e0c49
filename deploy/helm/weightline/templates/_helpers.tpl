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
