{{- define "verdict.image" -}}
{{ required "set image to one built from deploy/Dockerfile" .Values.image | quote }}
{{- end }}

{{- define "verdict.cluster" -}}
{{ .Values.cluster | default (printf "%s-%s" .Release.Name .Release.Namespace) }}
{{- end }}

{{/* The name under which each node has its own. It also has a record for each. */}}
{{- define "verdict.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "verdict.nodeLabels" -}}
app.kubernetes.io/name: verdict
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{/* The addresses of all nodes, with commas. It takes the root and a port. */}}
{{- define "verdict.addresses" -}}
{{- $root := first . }}
{{- $port := last . }}
{{- $all := list }}
{{- range $zone := $root.Values.zones | default (list "") }}
{{- range until (int $root.Values.nodesPerZone) }}
{{- $set := list $root.Release.Name $zone | compact | join "-" }}
{{- $all = append $all (printf "%s-%d.%s:%d" $set . (include "verdict.domain" $root) $port) }}
{{- end }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{/* The flags of a client whose volume 'access' is mounted. It takes the root and a user. */}}
{{- define "verdict.clientFlags" -}}
- --addr={{ include "verdict.addresses" (list (first .) 7400) }}
- --tls-ca=/etc/verdict/ca.crt
- --user={{ last . }}
- --secret-file=/etc/verdict/secret
{{- end }}

{{- define "verdict.podSecurity" -}}
automountServiceAccountToken: false
enableServiceLinks: false # their variables may begin with VERDICT_
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "verdict.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
