{{- with .Values.archive }}
{{- if .place }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-archive
spec:
  replicas: 1
  strategy: {type: Recreate} # a claim may not be mountable twice
  selector:
    matchLabels: &labels
      app.kubernetes.io/instance: {{ $.Release.Name | quote }}
      app.kubernetes.io/component: archive
  template:
    metadata:
      labels: *labels
    spec:
      {{- include "verdict.podSecurity" $ | nindent 6 }}
      containers:
        - name: archive
          image: {{ include "verdict.image" $ }}
          args:
            - archive
            - {{ .place | quote }}
            {{- include "verdict.clientFlags" (list $ "admin") | nindent 12 }}
            {{- range .flags }}
            - {{ . | quote }}
            {{- end }}
          {{- if .secret }}
          envFrom: [{secretRef: {name: {{ .secret | quote }}}}]
          {{- end }}
          {{- include "verdict.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: access, mountPath: /etc/verdict, readOnly: true}
            {{- if .claim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
      volumes:
        - {name: access, secret: {secretName: {{ $.Values.secrets.admin | quote }}}}
        {{- if .claim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ .claim | quote }}}}
        {{- end }}
{{- end }}
{{- end }}
