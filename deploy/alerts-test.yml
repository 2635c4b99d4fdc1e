# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: every node stops answering
    interval: 1m
    input_series:
      - { series: 'up{job="gridfold",instance="a"}', values: 1x4 0+0x30 }
      - { series: 'up{job="gridfold",instance="b"}', values: 1x9 0+0x25 }
      - { series: 'gridfold_serving{job="gridfold",instance="a"}', values: 1x4 stale }
      - { series: 'gridfold_serving{job="gridfold",instance="b"}', values: 1x9 stale }
    promql_expr_test:
      - { expr: &critical 'count by (alertname) (ALERTS{severity="critical",alertstate="firing"})', eval_time: 9m, exp_samples: [] }
      - { expr: *critical, eval_time: 11m, exp_samples: &unavailable [{ labels: '{alertname="GridfoldClusterUnavailable"}', value: 1 }] }
      - { expr: *critical, eval_time: 30m, exp_samples: *unavailable }

  - name: the last node answers, but has no majority
    interval: 1m
    input_series:
      - { series: 'up{job="gridfold",instance="a"}', values: 1x9 }
      - { series: 'gridfold_ready{job="gridfold",instance="a"}', values: 1x4 0+0x4 }
      - { series: 'gridfold_serving{job="gridfold",instance="a"}', values: 1x4 0+0x4 }
    promql_expr_test:
      - { expr: *critical, eval_time: 7m, exp_samples: *unavailable }

  - name: a restarted pair serves while it checks its files
    interval: 1m
    input_series:
      - { series: 'gridfold_ready{job="gridfold",instance="a"}', values: 1x4 0+0x4 }
      - { series: 'gridfold_ready{job="gridfold",instance="b"}', values: 1x4 0+0x4 }
      - { series: 'gridfold_serving{job="gridfold",instance="a"}', values: 1x9 }
      - { series: 'gridfold_serving{job="gridfold",instance="b"}', values: 1x9 }
    promql_expr_test:
      - { expr: *critical, eval_time: 7m, exp_samples: [] }

  - name: service discovery drops every node
    interval: 1m
    input_series:
      - { series: 'up{job="gridfold",instance="a"}', values: 1x4 stale }
      - { series: 'gridfold_serving{job="gridfold",instance="a"}', values: 1x4 stale }
    promql_expr_test:
      - { expr: *critical, eval_time: 7m, exp_samples: *unavailable }

  - name: a certificate ends, and the scrapes with it
    interval: 1m
    input_series:
      - { series: 'gridfold_certificate_expiry_seconds{job="gridfold",instance="a"}', values: 300x4 stale }
      - { series: 'gridfold_certificate_expiry_seconds{job="gridfold",instance="renewed"}', values: 300x4 70000000x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="GridfoldCertificateEnding"})
        eval_time: 30m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]

  - name: damage is found before the first scrape
    interval: 1m
    input_series:
      - { series: 'gridfold_damaged_tiles_total{job="gridfold",instance="a"}', values: 2x90 }
      - { series: 'process_start_time_seconds{job="gridfold",instance="a"}', values: 0+0x90 }
      - { series: 'gridfold_damaged_files_total{job="gridfold",instance="b"}', values: 1x90 }
      - { series: 'process_start_time_seconds{job="gridfold",instance="b"}', values: 0+0x90 }
    promql_expr_test:
      - expr: &damaged count by (instance) (ALERTS{alertname="GridfoldFilesDamaged"})
        eval_time: 5m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }, { labels: '{instance="b"}', value: 1 }]
      - { expr: *damaged, eval_time: 80m, exp_samples: [] }

  - name: a node is restarted too quickly to count as down
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="gridfold",instance="a"}', values: 0+60x9 }
      - { series: 'process_start_time_seconds{job="gridfold",instance="upgraded"}', values: 0+0x4 290x4 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="GridfoldNodeRestarts"})
        eval_time: 9m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]

  - name: a sync never ends
    interval: 1m
    input_series:
      - { series: 'gridfold_disk_hung_checks_total{instance="a"}', values: 0+0x2 0+600x6 }
      - { series: 'gridfold_disk_hung_checks_total{instance="b"}', values: 0+0x9 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="GridfoldDiskHangs",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]

  - name: a new list of tokens is mistyped
    interval: 1m
    input_series:
      - { series: 'gridfold_secrets_refused{job="gridfold",instance="a"}', values: 0+0x2 1x6 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="GridfoldSecretsRefused",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]

  - name: one customer floods, and another asks outside its area
    interval: 1m
    input_series:
      - { series: 'gridfold_token_refusals_total{token="a",code="rate_limited"}', values: 0+600x20 }
      - { series: 'gridfold_token_refusals_total{token="b",code="forbidden"}', values: 0+600x20 }
    promql_expr_test:
      - expr: count by (token) (ALERTS{alertname="GridfoldTokenPastItsRate",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{token="a"}', value: 1 }]
