# Example Prometheus rules. docs/monitoring.md has the scrape configuration.
groups:
  - name: shardlight
    rules:
      - alert: ShardlightShardsUnavailable
        expr: sum(shardlight_control_shards{state=~"unavailable|stranded"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Searches are partial. Run: shardlight status"}
      - alert: ShardlightSearchesIncomplete
        expr: >
          sum(rate(shardlight_searches_total{status=~"partial|busy|unavailable"}[5m]))
          / sum(rate(shardlight_searches_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of searches are partial or refused"}
      - alert: ShardlightIngestPushingBack
        expr: sum(rate(shardlight_intake_requests_total{outcome="retry"}[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Senders are being told to retry, and some shippers give up"}
      - alert: ShardlightDiskFilling
        expr: >
          shardlight_store_disk_free_bytes / shardlight_store_disk_size_bytes < 0.15
          or predict_linear(shardlight_store_disk_free_bytes[6h], 86400) < 0 and shardlight_store_disk_size_bytes > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running out of disk. Add nodes or shorten the retention"}
      - alert: ShardlightShardsDegraded
        expr: sum(shardlight_control_shards{state="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Some shards have fewer than 3 replicas. Run: shardlight status"}
      - alert: ShardlightNoController
        expr: absent(shardlight_control_leading == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Control is down, so nothing is being repaired"}
      - alert: ShardlightMemberDown
        expr: up{job="shardlight"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: ShardlightDiskTrouble
        expr: increase(shardlight_store_damage_total[1h]) + increase(shardlight_store_disk_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} has damaged or refused data"}
      - alert: ShardlightSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(shardlight_search_seconds_bucket{endpoint="search"}[5m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of searches take over a second"}
      - alert: ShardlightCertificateExpiring
        expr: min(shardlight_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Run: shardlight credentials renew"}
