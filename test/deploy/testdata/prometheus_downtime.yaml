# Operators c and d have dropped cluster x. An evaluation interval above the lookback of 5 minutes stands for downtimes of Prometheus.
rule_files: [../../../deploy/prometheus/alerts.yaml]
evaluation_interval: 10m
tests:
  - interval: 10m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x3"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x3"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x3"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x3"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x3"}
      - {series: 'dutyd:cluster_operator:known{instance="c",cluster_id="x"}', values: "1"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x3"}
      - {series: 'dutyd:cluster_operator:known{instance="d",cluster_id="x"}', values: "1"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 30m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
