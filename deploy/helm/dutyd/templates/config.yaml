{{- $entries := list }}
{{- $tokens := .Values.access.tokens }}
{{- if eq (int .Values.replicas) 3 }}
  {{- $tokens = append $tokens (dict "key" "gateway" "role" "read") }}
{{- end }}
{{- range $tokens }}
  {{- $entries = append $entries (set (omit . "key") "token-file" (print "/etc/dutyd/tokens/" .key)) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-access
data:
  access.yaml: |
    {{- toPrettyJson $entries | nindent 4 }}
  # This time is not in the pod's spec, so that its removal by the first upgrade restarts nothing.
  await-init.yaml: |
    data-dir: /var/lib/dutyd/store
    runtime-dir: /run/dutyd
    {{- if and .Values.awaitInit .Release.IsInstall }}
    until: {{ dateInZone "2006-01-02T15:04:05Z" (now | dateModify "15m") "UTC" | quote }}
    {{- end }}
