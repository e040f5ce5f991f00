# Example Prometheus rules. docs/monitoring.md has the scrape configuration.
groups:
  - name: shardlight
    rules:
      - alert: ShardlightShardsUnavailable
        expr: sum(shardlight_control_shards{state=~"unavailable|stranded|diverted"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shards cannot be written or searched: nodes are down, or disks are full. Run: shardlight status"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightshardsunavailable
      - alert: ShardlightNoGateway
        expr: absent(shardlight_member_info{role="gateway"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No gateway answers, so nothing can be sent or searched"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightnogateway
      - alert: ShardlightSearchesIncomplete
        expr: >
          sum(rate(shardlight_searches_total{status=~"partial|busy|unavailable"}[5m]))
          / sum(rate(shardlight_searches_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of searches are partial or refused"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightsearchesincomplete
      - alert: ShardlightIngestPushingBack
        expr: sum(rate(shardlight_intake_requests_total{outcome="retry"}[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Senders are being told to retry, and some shippers give up. Disks may be full or slow, or a token over its rate. Run: shardlight status"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightingestpushingback
      - alert: ShardlightQuotaOverdrawn
        expr: sum by (dataset) (rate(shardlight_intake_past_quota_bytes_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The dataset {{ $labels.dataset }} takes in more than its quota, through a shipper that also sends to others"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightquotaoverdrawn
      - alert: ShardlightSendersRefused
        expr: >
          sum by (protocol) (rate(shardlight_intake_requests_total{outcome=~"denied|invalid"}[5m])) > 0
          or sum by (protocol) (rate(shardlight_intake_requests_total{outcome="anonymous"}[5m])) > 0
          unless sum by (protocol) (rate(shardlight_intake_requests_total{outcome="saved"}[5m]))
          >= 0.5 * sum by (protocol) (rate(shardlight_intake_requests_total{outcome="anonymous"}[5m]))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Senders of {{ $labels.protocol }} are refused, and may be dropping lines. The gateways' logs name them"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightsendersrefused
      - alert: ShardlightDiskFilling
        expr: >
          shardlight_store_disk_free_bytes / shardlight_store_disk_size_bytes < 0.15
          or predict_linear(shardlight_store_disk_free_bytes[6h], 86400) < 0 and shardlight_store_disk_size_bytes > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk. Add nodes or shorten the retention"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightdiskfilling
      - alert: ShardlightShardsDegraded
        expr: sum(shardlight_control_shards{state="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Some shards have fewer than 3 replicas. Run: shardlight status"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightshardsdegraded
      - alert: ShardlightNoController
        expr: absent(shardlight_control_leading == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Control is down, so nothing is being repaired"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightnocontroller
      - alert: ShardlightMemberDown
        expr: up{job="shardlight"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightmemberdown
      - alert: ShardlightDiskTrouble
        # A node that has been away for an hour has no earlier sample from which to rise.
        expr: >-
          increase(shardlight_store_damage_total[1h]) + increase(shardlight_store_disk_errors_total[1h]) > 0
          or shardlight_store_damage_total + shardlight_store_disk_errors_total > 0
          unless shardlight_store_damage_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged or refused data"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightdisktrouble
      - alert: ShardlightSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(shardlight_search_seconds_bucket{endpoint="search"}[5m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of searches take over a second"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightsearchesslow
      - alert: ShardlightGatewaySlow
        expr: avg_over_time(shardlight_gateway_slow[5m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is far slower than the other gateways, and leaves searches to them"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightgatewayslow
      - alert: ShardlightArchiveBehind
        expr: max(shardlight_archive_lag_seconds) > 900
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Lines that were saved over 15 minutes ago are not in the archive"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightarchivebehind
      - alert: ShardlightQueryInDoubt
        # A busy gateway may withhold a hint, so one scrape without it does not end the alert.
        expr: max_over_time(shardlight_query_hints[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The query of the probe {{ $labels.job }} gets a hint, so it may not count what was meant"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightqueryindoubt
      - alert: ShardlightNoticesFailing
        expr: increase(shardlight_alert_notices_total{outcome="failed"}[3m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver alerts to the {{ $labels.receiver }}"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightnoticesfailing
      - alert: ShardlightCertificateExpiring
        expr: min(shardlight_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "Run: shardlight credentials renew"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightcertificateexpiring
      - alert: ShardlightTokenExpiring
        expr: max(shardlight_expiring_tokens) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A token that is in use expires within a week, or has. Run: shardlight status"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlighttokenexpiring
      - alert: ShardlightSenderCertificateExpiring
        expr: max(shardlight_expiring_sender_certificates) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A syslog or RELP sender's certificate runs out within 30 days, or has. The gateways' logs name it"
          runbook_url: https://github.com/shardlight/shardlight/blob/main/docs/runbook.md#shardlightsendercertificateexpiring
