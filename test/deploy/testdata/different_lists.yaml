rule_files: [../../../deploy/prometheus/alerts.yaml]
evaluation_interval: 1m
tests:
  # Operators c and d each lack another validator, so three can fire for each.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "7x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "7x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}
