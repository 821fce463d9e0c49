{{- $sites := .Values.sites | default dict }}
{{- if $sites.serviceType }}
{{- if not .Values.controller.replicas }}
{{- fail "sites.serviceType exposes the chart's own controllers, so it needs controller.replicas" }}
{{- end }}
# Other sites call here. Give its address to `weightline site join --address`, or to `weightline site set`.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-sites
  namespace: {{ .Release.Namespace }}
  annotations: {{ toJson $sites.serviceAnnotations }}
spec:
  type: {{ $sites.serviceType }}
  {{- with $sites.sourceRanges }}
  loadBalancerSourceRanges: {{ toJson . }}
  {{- end }}
  selector: {app.kubernetes.io/name: {{ .Release.Name }}-controller}
  ports:
    - {name: sites, port: 7402}
{{- end }}
