# Example Prometheus alerting rules. They expect every node's /metrics under the job name "freshdex", at least every 30 s.
# With API keys, give the scrape job a read key as its `authorization` credentials.
groups:
  - name: freshdex
    rules:
      - alert: FreshdexNodeDown
        expr: up{job="freshdex"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Other nodes take over its shards. Restart or replace it; it needs no local data.

      - alert: FreshdexClusterUnreachable
        expr: freshdex_cluster_reachable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no coordinator"
          action: Check its connections to the object store and to the other nodes' peer addresses.

      - alert: FreshdexShardUnavailable
        expr: max(freshdex_cluster_shards{health="red"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no serving owner"
          action: The status page and `freshdex status` give each shard's reason.

      - alert: FreshdexStandbyMissing
        expr: max(freshdex_cluster_shards{health="yellow"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a standby"
          action: No data is at risk, but a failover is slower. Add a node or free cache space.

      - alert: FreshdexCorruptObject
        expr: increase(freshdex_corrupt_objects_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} read a corrupt object"
          action: The node's log names the object. Put its newest intact version back, as docs/recovery.md describes, and never an older one. Otherwise export the index while a replica serves it, or import a backup.

      - alert: FreshdexRequestsFailing
        expr: sum by (class, reason) (rate(freshdex_request_failures_total{reason=~"unavailable|timeout|internal"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.class }} requests fail as {{ $labels.reason }}"
          action: Check shard health and the object store. For `internal`, the log has the cause.

      - alert: FreshdexOverloaded
        expr: sum by (class) (rate(freshdex_request_failures_total{reason="overloaded"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} requests get 429"
          action: Resume merges if they are paused. Otherwise add nodes or lower the load.

      - alert: FreshdexWriteLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(freshdex_request_duration_seconds_bucket{class="write"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Write p99 is {{ $value | humanizeDuration }}"
          action: A write waits for one PUT and one GET. Check the object store's latency, then the nodes' CPU.

      - alert: FreshdexSearchLatencyHigh
        # A read waits for a GET of the store. With --trust-voters, 0.02 is a suitable threshold.
        expr: >
          histogram_quantile(0.99, sum by (class, le)
            (rate(freshdex_request_duration_seconds_bucket{class=~"get|filter|keyword|vector"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} p99 is {{ $value | humanizeDuration }}"
          action: Check the object store's latency, CPU, merge lag, and whether freshdex_paged_file_bytes is above zero.

      - alert: FreshdexMergeLagHigh
        # Per shard, because the lag of a quiet shard rises to 5 minutes before each flush, and shards flush at different times.
        expr: max by (index, shard) (freshdex_shard_merge_lag_seconds) > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Merges of shard {{ $labels.shard }} of {{ $labels.index }} are {{ $value | humanizeDuration }} behind"
          action: Results stay fresh, but a growing backlog ends in 429. Resume merges or add nodes.

      - alert: FreshdexSlowNode
        expr: max by (node) (max_over_time(freshdex_cluster_node_state{state="slow"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} was far slower than the other nodes, and has lost its roles"
          action: Check that machine's CPU and network.

      - alert: FreshdexFrequentFailovers
        expr: sum(increase(freshdex_elections_total[30m])) > 3 or max(max_over_time(freshdex_shard_epoch[30m]) - min_over_time(freshdex_shard_epoch[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The coordinator or a shard's owner changes repeatedly
          action: Look for nodes that pause, swap or lose their connection to the object store.

      - alert: FreshdexStoreRequestsFailing
        expr: rate(freshdex_store_failed_requests_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Object store requests of {{ $labels.instance }} fail"
          action: Check the store's status, its request rate limits and the node's credentials.
