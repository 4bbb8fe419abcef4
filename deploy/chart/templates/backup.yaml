{{- if .Values.backup.claim }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-backup
spec:
  schedule: {{ .Values.backup.schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        spec:
          {{- include "verdict.podSecurity" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: backup
              image: {{ include "verdict.image" . }}
              args:
                - backup
                - /backups/$(POD_NAME).backup
                {{- include "verdict.clientFlags" (list . "admin") | nindent 16 }}
              env:
                - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
              {{- include "verdict.containerSecurity" . | nindent 14 }}
              volumeMounts:
                - {name: access, mountPath: /etc/verdict, readOnly: true}
                - {name: backups, mountPath: /backups}
          volumes:
            - {name: access, secret: {secretName: {{ .Values.secrets.admin | quote }}}}
            - {name: backups, persistentVolumeClaim: {claimName: {{ .Values.backup.claim | quote }}}}
{{- end }}
