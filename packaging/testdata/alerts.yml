rule_files: [../alerts.yml]
tests:
  - name: the last gateway dies after 10 minutes
    interval: 1m
    input_series:
      - {series: 'shardlight_member_info{role="gateway",member="g0"}', values: "1x5 stale"}
      - {series: 'shardlight_member_info{role="gateway",member="g1"}', values: "1x10 stale"}
      - {series: 'shardlight_member_info{role="node",member="n0"}', values: "1x20"}
      - {series: 'shardlight_control_leading', values: "1x20"}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="page"})', eval_time: 10m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{severity="page",alertstate="firing"})'
        eval_time: 13m
        exp_samples: [{labels: '{alertname="ShardlightNoGateway"}', value: 1}]
  - name: a sender's certificate is running out
    interval: 1m
    input_series:
      - {series: 'shardlight_expiring_sender_certificates{instance="a"}', values: "0x5 1x5"}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="ticket"})', eval_time: 5m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{severity="ticket",alertstate="firing"})'
        eval_time: 7m
        exp_samples: [{labels: '{alertname="ShardlightSenderCertificateExpiring"}', value: 1}]
  - name: a probe's query gets a hint at most scrapes
    interval: 1m
    input_series:
      - {series: 'shardlight_query_hints{job="slip"}', values: "1 1 0 1 1 0 0 1 1 1 0 1 1"}
      - {series: 'shardlight_query_hints{job="once"}', values: "1 0x12"}
    promql_expr_test:
      - expr: 'count by (alertname, job) (ALERTS{severity="ticket",alertstate="firing"})'
        eval_time: 11m
        exp_samples: [{labels: '{alertname="ShardlightQueryInDoubt",job="slip"}', value: 1}]
  - name: a node finds damage as it starts
    interval: 1m
    input_series:
      - {series: 'shardlight_store_damage_total{instance="a"}', values: "_x90 1x90"}
      - {series: 'shardlight_store_disk_errors_total{instance="a"}', values: "_x90 0x90"}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{severity="ticket",alertstate="firing"})'
        eval_time: 95m
        exp_samples: [{labels: '{alertname="ShardlightDiskTrouble"}', value: 1}]
      - {expr: 'count(ALERTS{severity="ticket"})', eval_time: 160m, exp_samples: []}
  - name: one quota gives way for long, and one for two minutes
    interval: 1m
    input_series:
      - {series: 'shardlight_intake_past_quota_bytes_total{dataset="flood"}', values: "0+1000x20"}
      - {series: 'shardlight_intake_past_quota_bytes_total{dataset="stray"}', values: "0 1000 2000x18"}
    promql_expr_test:
      - expr: 'count by (dataset) (ALERTS{alertname="ShardlightQuotaOverdrawn",alertstate="firing"})'
        eval_time: 12m
        exp_samples: [{labels: '{dataset="flood"}', value: 1}]
  - name: the store is down
    interval: 1m
    input_series:
      - {series: 'shardlight_archive_lag_seconds{instance="a"}', values: "0+60x40"}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="ticket"})', eval_time: 12m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{severity="ticket",alertstate="firing"})'
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ShardlightArchiveBehind"}', value: 1}]
  - name: one receiver of alerts stays down, and one fails once
    interval: 1m
    input_series:
      - {series: 'shardlight_alert_notices_total{outcome="failed",receiver="webhook"}', values: "0+4x10"}
      - {series: 'shardlight_alert_notices_total{outcome="failed",receiver="alertmanager"}', values: "0 1x10"}
    promql_expr_test:
      - expr: 'count by (receiver) (ALERTS{alertname="ShardlightNoticesFailing",alertstate="firing"})'
        eval_time: 7m
        exp_samples: [{labels: '{receiver="webhook"}', value: 1}]
