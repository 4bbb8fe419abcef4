{{- if and .Values.init.enabled .Release.IsInstall }}
# Never at an upgrade: after a loss of all volumes, that would make every seat free.
# Not a hook: 'helm install --wait' runs those once the nodes are ready, and they wait for this.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init-{{ .Release.Revision }}
spec:
  backoffLimit: 30 # it fails until every node runs
  template:
    spec:
      {{- include "verdict.podSecurity" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ include "verdict.image" . }}
          args:
            - init
            - --if-needed
            - --cluster={{ include "verdict.cluster" . }}
            - --groups={{ .Values.init.groups }}
            - --nodes={{ include "verdict.addresses" (list . 7500) }}
            {{- include "verdict.clientFlags" (list . "admin") | nindent 12 }}
          {{- include "verdict.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: access, mountPath: /etc/verdict, readOnly: true}
      volumes:
        - {name: access, secret: {secretName: {{ .Values.secrets.admin | quote }}}}
{{- end }}
