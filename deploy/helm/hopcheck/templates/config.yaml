apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
data:
  cluster.toml: |
    {{- include "hopcheck.clusterFile" . | nindent 4 }}
