{{- $selector := include "dutyd.selector" (list . "node") }}
{{- $hasGateway := eq (int .Values.replicas) 3 }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  annotations:
    dutyd/replicas: {{ quote .Values.replicas }}
spec:
  serviceName: {{ .Release.Name }}-node
  replicas: {{ .Values.replicas }}
  # A fenced replica is not ready, and must not keep the others from starting. Updates still take one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
  template:
    metadata:
      labels:
        {{- $selector | nindent 8 }}
      annotations: {{ merge (dict "dutyd/settings" (print (include "dutyd.nodeConfig" .) "\n")) .Values.node.podAnnotations | toJson }}
    spec:
      {{- include "dutyd.podFields" (list . .Values.node) | nindent 6 }}
      terminationGracePeriodSeconds: {{ add 30 (ternary .Values.maintenance.maxWaitSeconds 0 .Values.maintenance.enabled) }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $selector | fromYaml | toJson }}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ $selector | fromYaml | toJson }}}
      initContainers:
        # An init container runs again in each new pod, also on a wiped volume. So this one only waits for a person.
        - name: await-init
          {{- include "dutyd.containerFields" (list . .Values.node) | nindent 10 }}
          args: [await-init]
          env:
            - {name: DUTYD_CONFIG, value: /etc/dutyd/config/await-init.yaml}
          volumeMounts:
            - {name: config, mountPath: /etc/dutyd/config, readOnly: true}
            - {name: data, mountPath: /var/lib/dutyd}
            - {name: runtime, mountPath: /run/dutyd}
      containers:
        - name: dutyd
          {{- include "dutyd.containerFields" (list . .Values.node) | nindent 10 }}
          args: [run]
          env: {{ prepend .Values.node.extraEnv (dict "name" "DUTYD_CONFIG" "value" "/etc/dutyd/config/node.yaml") | toJson }}
          ports:
            - {name: api, containerPort: 3700}
            {{- if .Values.beaconAPI.enabled }}
            - {name: beacon-api, containerPort: 3701}
            {{- end }}
          livenessProbe:
            {{- include "dutyd.probe" (list . "/livez") | nindent 12 }}
            failureThreshold: 6
            # A node that does not answer gains nothing from its preStop hook.
            terminationGracePeriodSeconds: 5
          # Readiness paces updates and drains. It does not affect routing: see services.yaml.
          readinessProbe:
            {{- include "dutyd.probe" (list . "/readyz") | nindent 12 }}
          {{- with .Values.maintenance }}
          {{- if .enabled }}
          lifecycle:
            preStop:
              exec:
                command:
                  - /usr/local/bin/dutyd
                  - maintenance
                  - --wait
                  - {{ print "--duration=" .duration | quote }}
                  - --max-wait={{ int .maxWaitSeconds }}s
                  {{- if $hasGateway }}
                  - --gateway={{ include "dutyd.url" $ }}
                  - --gateway-token-file=/etc/dutyd/tokens/gateway
                  {{- end }}
                  {{- range .extraArgs }}
                  - {{ quote . }}
                  {{- end }}
          {{- end }}
          {{- end }}
          volumeMounts:
            {{- include "dutyd.commonMounts" . | nindent 12 }}
            - {name: data, mountPath: /var/lib/dutyd}
            - {name: runtime, mountPath: /run/dutyd}
            {{- if .Values.validators.configMaps }}
            - {name: validators, mountPath: /etc/dutyd/validators, readOnly: true}
            {{- end }}
            {{- range .Values.node.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "dutyd.commonVolumes" (list . "node.yaml") | nindent 8 }}
        # The rollback marker ends with the pod. One on the host could outlast a move to another host and a restore there.
        - name: runtime
          emptyDir: {medium: Memory}
        {{- with .Values.validators.configMaps }}
        - name: validators
          projected:
            sources:
              {{- range . }}
              - configMap: {name: {{ quote . }}}
              {{- end }}
        {{- end }}
        {{- range .Values.node.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote .Values.storage.size }}}}
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
spec:
  maxUnavailable: {{ .Values.maxUnavailable }}
  selector:
    matchLabels:
      {{- $selector | nindent 6 }}
