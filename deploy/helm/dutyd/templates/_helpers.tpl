{{/* The labels that select the pods of a component. Takes (list $ COMPONENT). */}}
{{- define "dutyd.selector" -}}
app.kubernetes.io/name: dutyd
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "dutyd.scheme" -}}
{{ if .Values.tls.secretName }}https{{ else }}http{{ end }}
{{- end }}

{{/* The URL for signers: that of the node, or of the gateways. */}}
{{- define "dutyd.url" -}}
{{ include "dutyd.scheme" . }}://{{ .Release.Name }}.{{ .Release.Namespace }}.svc:3700
{{- end }}

{{/* The settings that nodes and gateways share. Nothing sends a reload when a volume changes, so they poll. */}}
{{- define "dutyd.commonSettings" -}}
listen: ":3700"
log-format: json
auth-token-file: /etc/dutyd/tokens/admin
access-file: /etc/dutyd/config/access.yaml
access-poll-interval: 10s
{{- if .Values.tls.secretName }}
tls-cert-file: /etc/dutyd/tls/tls.crt
tls-key-file: /etc/dutyd/tls/tls.key
tls-ca-file: /etc/dutyd/tls/ca.crt
{{- end }}
{{- end }}

{{/* Takes (list SETTINGS_OF_THE_CHART SETTINGS_OF_THE_USER). The probes and volumes depend on the former. */}}
{{- define "dutyd.mergeSettings" -}}
{{- $settings := fromYaml (first .) }}
{{- range $key, $value := last . }}
  {{- if and (hasKey $settings $key) (not (has $key (list "log-format" "access-poll-interval"))) }}
    {{- fail (printf "settings has the key %s, which the chart sets" $key) }}
  {{- end }}
  {{- $_ := set $settings $key $value }}
{{- end }}
{{- toYaml $settings }}
{{- end }}

{{- define "dutyd.nodeSettings" -}}
{{ include "dutyd.commonSettings" . }}
data-dir: /var/lib/dutyd/store
runtime-dir: /run/dutyd
beacon-nodes: {{ toJson .Values.beaconNodes }}
validators: {{ .Values.validators.url | default "/etc/dutyd/validators" | toJson }}
validators-poll-interval: {{ toJson .Values.validators.pollInterval }}
{{- with .Values.validators.tokenKey }}
validators-token-file: {{ print "/etc/dutyd/tokens/" . | toJson }}
{{- end }}
{{- if .Values.beaconAPI.enabled }}
beacon-api-listen: ":3701"
beacon-api-gate: {{ .Values.beaconAPI.gate }}
{{- end }}
{{- end }}

{{- define "dutyd.nodeConfig" -}}
{{ include "dutyd.mergeSettings" (list (include "dutyd.nodeSettings" .) .Values.settings) }}
{{- end }}

{{- define "dutyd.gatewaySettings" -}}
{{ include "dutyd.commonSettings" . }}
replica-token-files: /etc/dutyd/tokens/gateway
replicas:
{{- range until 3 }}
  - {{ include "dutyd.scheme" $ }}://{{ $.Release.Name }}-node-{{ . }}.{{ $.Release.Name }}-node.{{ $.Release.Namespace }}.svc:3700
{{- end }}
{{- end }}

{{- define "dutyd.gatewayConfig" -}}
{{ include "dutyd.mergeSettings" (list (include "dutyd.gatewaySettings" .) .Values.gateway.settings) }}
{{- end }}

{{/* The fields of a pod's spec that nodes and gateways share. Takes (list $ VALUES_OF_THE_COMPONENT). */}}
{{- define "dutyd.podFields" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
priorityClassName: {{ toJson (last .).priorityClassName }}
{{- end }}

{{/* The fields that all containers share. Takes (list $ VALUES_OF_THE_COMPONENT). */}}
{{- define "dutyd.containerFields" -}}
{{- $root := first . -}}
image: {{ printf "%s:%s" $root.Values.image.repository ($root.Values.image.tag | default $root.Chart.AppVersion) | quote }}
resources: {{ toJson (last .).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes (list $ PATH). */}}
{{- define "dutyd.probe" -}}
httpGet: {path: {{ last . }}, port: api, scheme: {{ include "dutyd.scheme" (first .) | upper }}}
periodSeconds: 5
timeoutSeconds: 3
{{- end }}

{{/* No mount has a subPath, which would keep its first content. */}}
{{- define "dutyd.commonMounts" -}}
- {name: config, mountPath: /etc/dutyd/config, readOnly: true}
- {name: tokens, mountPath: /etc/dutyd/tokens, readOnly: true}
{{- if .Values.tls.secretName }}
- {name: tls, mountPath: /etc/dutyd/tls, readOnly: true}
{{- end }}
{{- end }}

{{/*
Takes (list $ FILE_NAME). The settings are in the pod's annotation, so that an old pod's preStop command and restarts
read the settings of its own revision. The access file is in a ConfigMap, so that a change restarts nothing.
*/}}
{{- define "dutyd.commonVolumes" -}}
{{- $root := first . -}}
- name: config
  projected:
    sources:
      - configMap: {name: {{ $root.Release.Name }}-access}
      - downwardAPI:
          items: [{path: {{ last . }}, fieldRef: {fieldPath: "metadata.annotations['dutyd/settings']"}}]
- name: tokens
  secret: {secretName: {{ $root.Values.access.secretName | quote }}, defaultMode: 288} # 0440
{{- with $root.Values.tls.secretName }}
- name: tls
  secret: {secretName: {{ quote . }}, defaultMode: 288}
{{- end }}
{{- end }}
