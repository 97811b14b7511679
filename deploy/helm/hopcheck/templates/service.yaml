apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  {{- with .Values.service.annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "hopcheck.selector" (list . "gateway") | nindent 4 }}
  ports:
    - {name: api, port: 7000, targetPort: node}
