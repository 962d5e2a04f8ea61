rule_files: [../../src/fidsync/deployment/prometheus/fidsync.rules.yml]
tests:
  - name: the backup site alerts when the primary is silent
    interval: 1m
    input_series:
      - {series: 'up{job="fidsync"}', values: 1x10}
      - {series: 'fidsync_state{job="fidsync",state="ok"}', values: 1x10}
      - {series: 'fidsync_point_age_seconds{job="fidsync"}', values: 2+60x10}
      - {series: 'fidsync_max_point_age_seconds{job="fidsync"}', values: 300x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="FidsyncPointStale"}', value: 1}]

  - name: a site whose nodes are all dead alerts
    interval: 1m
    input_series:
      - {series: 'up{job="fidsync"}', values: 1 0x9}
      - {series: 'fidsync_state{job="fidsync",state="ok"}', values: 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="FidsyncNotReporting"}', value: 1}]

  - name: one isolated sender is only a warning
    interval: 1m
    input_series:
      - {series: 'up{job="fidsync"}', values: 1x10}
      - {series: 'fidsync_state{job="fidsync",state="ok"}', values: 1x10}
      - {series: 'fidsync_alert{job="fidsync",instance="a",name="replication_stopped"}', values: 1x10}
      - {series: 'fidsync_alert{job="fidsync",instance="b",name="replication_stopped"}', values: 0x10}
      - {series: 'fidsync_alert{job="fidsync",instance="b",name="node_unreachable"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="FidsyncDegraded"}', value: 1}]

  - name: only the dataset that misses its objective alerts
    interval: 1m
    input_series:
      - {series: 'up{job="fidsync"}', values: 1x10}
      - {series: 'fidsync_state{job="fidsync",state="ok"}', values: 1x10}
      - {series: 'fidsync_dataset_exact_age_seconds{job="fidsync",dataset="ocean"}', values: 2+60x10}
      - {series: 'fidsync_dataset_exact_age_seconds{job="fidsync",dataset="ice"}', values: 2+60x10}
      - {series: 'fidsync_dataset_max_age_seconds{job="fidsync",dataset="ocean"}', values: 120x10}
      - {series: 'fidsync_dataset_max_age_seconds{job="fidsync",dataset="ice"}', values: 3600x10}
    promql_expr_test:
      - expr: count by (alertname, dataset) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="FidsyncDatasetStale", dataset="ocean"}', value: 1}]
