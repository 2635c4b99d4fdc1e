# Example Prometheus rules, for a scrape job named "gridfold". Tune the figures to your load.
groups:
  - name: gridfold
    rules:
      - alert: GridfoldNodeDown
        expr: up{job="gridfold"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start or replace it before a second node fails."
      - alert: GridfoldNodeRestarts
        expr: changes(process_start_time_seconds{job="gridfold"}[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps stopping. Its log says why."
      - alert: GridfoldNodeNotReady
        expr: gridfold_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is catching up, checking its files, or cut off from the ledger. See its log."
      - alert: GridfoldClusterUnavailable
        expr: absent(gridfold_serving{job="gridfold"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node can serve. Start the ledger's members, or see docs/recovery.md."
      - alert: GridfoldRequestsFail
        expr: >-
          sum by (job) (rate(gridfold_http_unavailable_total[5m]))
          > 0.01 * sum by (job) (rate(gridfold_http_replies_total[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of requests get 503 or 500. Run 'gridfold status'."
      - alert: GridfoldOverloaded
        expr: rate(gridfold_http_overloaded_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps answering 429. Add nodes, memory or disk."
      - alert: GridfoldTokenPastItsRate
        expr: sum by (token) (rate(gridfold_token_refusals_total{code="rate_limited"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The token {{ $labels.token }} keeps asking past its rate. The nodes' logs give its address."
      - alert: GridfoldQueriesSlow
        expr: histogram_quantile(0.99, rate(gridfold_http_aggregate_seconds_bucket[5m])) > 0.2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of queries on {{ $labels.instance }} is over 200 ms."
      - alert: GridfoldMergeLags
        expr: histogram_quantile(0.99, rate(gridfold_merge_lag_seconds_bucket[5m])) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Rows take over 5 s to reach cells on {{ $labels.instance }}. Answers stay exact, but slow down."
      - alert: GridfoldDiskFilling
        expr: predict_linear(gridfold_disk_free_bytes[1h], 24 * 3600) < 0 or gridfold_disk_free_bytes < 5 * 2^30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full within a day. Set a retention, or add nodes."
      - alert: GridfoldDiskSlow
        expr: histogram_quantile(0.99, rate(gridfold_intake_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A sync on {{ $labels.instance }} takes over 100 ms at p99."
      - alert: GridfoldDiskHangs
        expr: rate(gridfold_disk_hung_checks_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} stands still. Run 'gridfold status'."
      - alert: GridfoldFilesDamaged
        expr: >-
          increase(gridfold_damaged_tiles_total[1h]) > 0
          or (gridfold_damaged_tiles_total > 0 and time() - process_start_time_seconds < 3600)
          or increase(gridfold_damaged_files_total[1h]) > 0
          or (gridfold_damaged_files_total > 0 and time() - process_start_time_seconds < 3600)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged files, and is replacing them. Check its disk."
      - alert: GridfoldMemoryTight
        expr: sum by (instance) (rate(jvm_gc_collection_seconds_sum{job="gridfold"}[5m])) > 0.2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} spends a fifth of its time collecting garbage. Raise --memory."
      - alert: GridfoldCertificateEnding
        expr: last_over_time(gridfold_certificate_expiry_seconds[1d]) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Renew it with 'gridfold init'."
      - alert: GridfoldSecretsRefused
        expr: gridfold_secrets_refused == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its new tokens or certificate, so the old ones still count. Run 'gridfold status'."
