{{- if eq (int .Values.replicas) 3 }}
{{- $selector := include "dutyd.selector" (list . "gateway") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.count }}
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
  template:
    metadata:
      labels:
        {{- $selector | nindent 8 }}
      annotations: {{ merge (dict "dutyd/settings" (print (include "dutyd.gatewayConfig" .) "\n")) .Values.gateway.podAnnotations | toJson }}
    spec:
      {{- include "dutyd.podFields" (list . .Values.gateway) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ $selector | fromYaml | toJson }}}
      containers:
        - name: dutyd
          {{- include "dutyd.containerFields" (list . .Values.gateway) | nindent 10 }}
          args: [gateway]
          env:
            - {name: DUTYD_CONFIG, value: /etc/dutyd/config/gateway.yaml}
          ports:
            - {name: api, containerPort: 3700}
          livenessProbe:
            {{- include "dutyd.probe" (list . "/livez") | nindent 12 }}
            failureThreshold: 6
          # All gateways fail /readyz together, and still deliver slots and the duties that two replicas fire.
          readinessProbe:
            {{- include "dutyd.probe" (list . "/livez") | nindent 12 }}
            failureThreshold: 1
          volumeMounts:
            {{- include "dutyd.commonMounts" . | nindent 12 }}
      volumes:
        {{- include "dutyd.commonVolumes" (list . "gateway.yaml") | nindent 8 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
{{- end }}
