apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # No node is ready until it has reached the others, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {{- include "verdict.nodeLabels" . | nindent 4 }}
  ports:
    - {name: resp, port: 7400}
    - {name: peer, port: 7500}
    - {name: admin, port: 7600}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "verdict.nodeLabels" . | nindent 6 }}
{{- range $zone := .Values.zones | default (list "") }}
{{- $set := list $.Release.Name $zone | compact | join "-" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $.Values.nodesPerZone }}
  podManagementPolicy: Parallel
  # Several sets would each restart a node at once, and the disruption budget does not bind them.
  updateStrategy:
    type: {{ gt (len $.Values.zones) 1 | ternary "OnDelete" "RollingUpdate" }}
  selector:
    matchLabels: {{- include "verdict.nodeLabels" $ | nindent 6 }}
      verdict/set: {{ $set }}
  template:
    metadata:
      labels: {{- include "verdict.nodeLabels" $ | nindent 8 }}
        verdict/set: {{ $set }}
    spec:
      {{- include "verdict.podSecurity" $ | nindent 6 }}
      {{- if $zone }}
      nodeSelector:
        topology.kubernetes.io/zone: {{ $zone | quote }}
      {{- end }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "verdict.nodeLabels" $ | nindent 18 }}
      containers:
        - name: verdict
          image: {{ include "verdict.image" $ }}
          args:
            - serve
            - --name=$(POD_NAME)
            - --cluster={{ include "verdict.cluster" $ }}
            - --join={{ include "verdict.addresses" (list $ 7500) }}
            {{- if $zone }}
            - --zone={{ $zone }}
            {{- end }}
            - --data=/var/lib/verdict/data
            {{- if $.Values.hostMarks }}
            - --marks=/run/marks
            {{- end }}
            - --addr=[$(POD_IP)]:7400
            - --peer=[$(POD_IP)]:7500
            - --admin=[$(POD_IP)]:7600
            - --advertise-addr=$(POD_NAME).{{ include "verdict.domain" $ }}:7400
            - --advertise-peer=$(POD_NAME).{{ include "verdict.domain" $ }}:7500
            - --tls-ca=/etc/verdict/ca.crt
            - --tls-cert=/etc/verdict/tls.crt
            - --tls-key=/etc/verdict/tls.key
            - --users=/etc/verdict/users
            - --log-format=json
            {{- range $.Values.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: resp, containerPort: 7400}
            - {name: peer, containerPort: 7500}
            - {name: admin, containerPort: 7600}
          startupProbe:
            httpGet: {path: /healthz, port: 7600, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: 7600, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7600, scheme: HTTPS}
            periodSeconds: 2
          resources: {{- toYaml $.Values.resources | nindent 12 }}
          {{- include "verdict.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/verdict}
            - {name: keys, mountPath: /etc/verdict, readOnly: true}
            {{- if $.Values.hostMarks }}
            - {name: marks, mountPath: /run/marks}
            {{- end }}
      volumes:
        {{- with $.Values.hostMarks }}
        - {name: marks, hostPath: {path: {{ quote . }}, type: Directory}}
        {{- end }}
        - {name: keys, secret: {secretName: {{ $.Values.secrets.nodes | quote }}, defaultMode: 288}} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $.Values.storage.size }}
{{- end }}
