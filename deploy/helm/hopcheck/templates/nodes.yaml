{{- range $role := list "log" "verifier" "gateway" }}
{{- $own := get $.Values $role }}
{{- $name := include "hopcheck.name" (list $ $role) }}
{{- $selector := include "hopcheck.selector" (list $ $role) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # Nodes must find each other before any can be ready.
  publishNotReadyAddresses: true
  selector:
    {{- $selector | nindent 4 }}
  ports:
    - {name: node, port: 7000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $own.count }}
  # Every log node must be up for the first start.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
  template:
    metadata:
      labels:
        {{- $selector | nindent 8 }}
      annotations:
        # A node reads the cluster file when it starts.
        checksum/config: {{ include "hopcheck.clusterFile" $ | sha256sum }}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would otherwise set variables such as HOPCHECK_PORT.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      {{- with $.Values.spreadBy }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ . }}
              labelSelector:
                matchLabels:
                  {{- $selector | nindent 18 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: hopcheck
          image: {{ $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          args: [node, --config, /etc/hopcheck/cluster.toml, --name, "$(POD_NAME)"]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          {{- $http := ternary "node" "http" (eq $role "gateway") }}
          ports:
            - {name: node, containerPort: 7000}
            {{- if ne $role "gateway" }}
            - {name: http, containerPort: 7100}
            {{- end }}
          # The base has to come through a gateway, so readiness can't wait for it.
          readinessProbe:
            httpGet: {path: "/readyz?exclude=base", port: {{ $http }}}
            periodSeconds: 2
            timeoutSeconds: 2
          startupProbe:
            httpGet: {path: /healthz, port: {{ $http }}}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: {{ $http }}}
            timeoutSeconds: 10
            failureThreshold: 6
          resources: {{ toJson $own.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/hopcheck, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if eq $role "log" }}
            - {name: data, mountPath: /var/lib/hopcheck}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: config
          projected:
            defaultMode: 288
            sources:
              - configMap: {name: {{ $.Release.Name }}-config}
              - configMap: {name: {{ $.Values.networkConfigMap | default (printf "%s-network" $.Release.Name) }}}
              - secret:
                  name: {{ $own.tlsSecret | default (printf "%s-tls" $name) }}
                  items:
                    {{- range until (int $own.count) }}
                    - {key: {{ $name }}-{{ . }}.pem, path: tls/{{ $name }}-{{ . }}.pem}
                    {{- end }}
  {{- if eq $role "log" }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $own.storage }}}
  {{- end }}
{{- end }}
