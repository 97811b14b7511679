{{- with $secret := .Values.metrics.credentialSecret }}
{{- range $port, $roles := dict "node" (list "gateway") "http" (list "log" "verifier") }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $port }}
  labels: {{ toJson $.Values.metrics.labels }}
spec:
  # The alerting rules take a job for one cluster.
  jobLabel: app.kubernetes.io/instance
  selector:
    matchLabels:
      app.kubernetes.io/name: hopcheck
      app.kubernetes.io/instance: {{ $.Release.Name }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: {{ toJson $roles }}}
  podMetricsEndpoints:
    - port: {{ $port }}
      scheme: https
      tlsConfig:
        serverName: hopcheck
        ca: {secret: {name: {{ $secret }}, key: prometheus.pem}}
        cert: {secret: {name: {{ $secret }}, key: prometheus.pem}}
        keySecret: {name: {{ $secret }}, key: prometheus.pem}
{{- end }}
{{- end }}
