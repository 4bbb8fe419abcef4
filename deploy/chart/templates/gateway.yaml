{{- if .Values.gateway.image }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {verdict/gateway: {{ .Release.Name | quote }}}
  template:
    metadata:
      labels: {verdict/gateway: {{ .Release.Name | quote }}}
    spec:
      {{- include "verdict.podSecurity" . | nindent 6 }}
      initContainers:
        # A sidecar: it starts before the gateway, and stops after it.
        - name: proxy
          restartPolicy: Always
          image: {{ include "verdict.image" . }}
          args:
            - proxy
            - --listen=127.0.0.1:6379
            - --admin=[$(POD_IP)]:7600
            - --insecure # only the pod's own containers can reach its loopback, and --admin has only probes and metrics
            - --log-format=json
            {{- include "verdict.clientFlags" (list . "gateway") | nindent 12 }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: proxy-admin, containerPort: 7600}
          startupProbe:
            httpGet: {path: /healthz, port: 7600}
            periodSeconds: 1
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: 7600}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7600}
            periodSeconds: 2
          {{- include "verdict.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: access, mountPath: /etc/verdict, readOnly: true}
      containers:
        - name: gateway
          image: {{ .Values.gateway.image | quote }}
          env:
            - {name: REDIS_URL, value: "redis://127.0.0.1:6379"}
      volumes:
        - {name: access, secret: {secretName: {{ .Values.secrets.gateway | quote }}}}
{{- end }}
