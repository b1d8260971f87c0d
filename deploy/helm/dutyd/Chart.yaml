apiVersion: v2
name: dutyd
description: The duty scheduler of one operator, as one node or as three replicas with a gateway. See docs/kubernetes.md.
version: 0.4.1
appVersion: 0.4.1
kubeVersion: ">=1.26.0-0"
