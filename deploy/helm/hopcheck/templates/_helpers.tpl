{{/* These take a list of the chart's context and a role. */}}

{{- define "hopcheck.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "hopcheck.selector" -}}
app.kubernetes.io/name: hopcheck
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* A node is named as its pod is. */}}
{{- define "hopcheck.clusterFile" -}}
cluster = {{ .Release.Name | quote }}
network = "network.json"
tls = "tls"
service = {{ .Values.service.address | default (printf "%s.%s.svc:7000" .Release.Name .Release.Namespace) | quote }}
{{- with .Values.logId }}
log_id = {{ quote . }}
{{- end }}
nodes = [
{{- range $role := list "log" "verifier" "gateway" }}
{{- $set := include "hopcheck.name" (list $ $role) }}
{{- range until (int (get $.Values $role).count) }}
  { name = "{{ $set }}-{{ . }}", role = "{{ $role }}", address = "{{ $set }}-{{ . }}.{{ $set }}.{{ $.Release.Namespace }}.svc:7000", listen = "0.0.0.0:7000"
    {{- if ne $role "gateway" }}, http = "0.0.0.0:7100"{{ end }}
    {{- if eq $role "log" }}, data_dir = "/var/lib/hopcheck/log"{{ end }} },
{{- end }}
{{- end }}
]
{{ .Values.settings }}
{{- end }}
