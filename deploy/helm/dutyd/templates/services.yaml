{{- $hasGateway := eq (int .Values.replicas) 3 }}
# A node that is not ready, or that waits in its preStop hook, still fires duties. So it keeps its addresses.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-node
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "dutyd.selector" (list . "node") | nindent 4 }}
  ports:
    - {name: api, port: 3700, targetPort: api}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  publishNotReadyAddresses: {{ not $hasGateway }}
  selector:
    {{- include "dutyd.selector" (list . (ternary "gateway" "node" $hasGateway)) | nindent 4 }}
  ports:
    - {name: api, port: 3700, targetPort: api}
    {{- if .Values.beaconAPI.enabled }}
    - {name: beacon-api, port: 3701, targetPort: beacon-api}
    {{- end }}
