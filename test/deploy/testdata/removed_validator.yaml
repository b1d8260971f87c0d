# Two operators remove a validator just after their scrape at 57 s. The alert is due two slots later.
rule_files: [../../../deploy/prometheus/alerts.yaml]
evaluation_interval: 6s
tests:
  - interval: 1s
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x90"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x90"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x90"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x90"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x90"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "_x3 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 3 _x5 3 _x5 3 _x5 3 _x5 3 _x5"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x90"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "_x3 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 4 _x5 3 _x5 3 _x5 3 _x5 3 _x5 3 _x5"}
    promql_expr_test:
      - expr: count by (alertstate) (ALERTS{alertname="DutydQuorumLost"})
        eval_time: 82s
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]
