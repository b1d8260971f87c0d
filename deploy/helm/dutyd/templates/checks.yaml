{{- if eq (empty .Values.validators.url) (empty .Values.validators.configMaps) }}
  {{- fail "set either validators.configMaps or validators.url" }}
{{- end }}
{{- if and .Values.beaconAPI.enabled (eq (int .Values.replicas) 3) }}
  {{- fail "beaconAPI.enabled needs replicas 1: a gateway does not serve the Beacon API" }}
{{- end }}
{{- if and .Values.beaconAPI.gate (not .Values.beaconAPI.enabled) }}
  {{- fail "beaconAPI.gate needs beaconAPI.enabled" }}
{{- end }}
{{- /* A node and a gateway give a duty different IDs, so a signer whose Service changes between them can perform it twice. */}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-node") }}
{{- $installedCount := dig "metadata" "annotations" "dutyd/replicas" (toString .Values.replicas) $running }}
{{- if ne $installedCount (toString .Values.replicas) }}
  {{- fail (printf "replicas is %v, but this release has %s: see docs/kubernetes.md" .Values.replicas $installedCount) }}
{{- end }}
