# Prometheus alert rules for a cluster that is scraped as job "lacuna".
# docs/reference/metrics.md says what to do about each.
groups:
  - name: lacuna
    rules:
      - alert: LacunaNodeDown
        expr: up{job="lacuna"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. One more failure may stop some shards."
      - alert: LacunaNodeNotReady
        expr: lacuna_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /v1/ready says what it waits for."
      - alert: LacunaPeerUnreachable
        expr: count by (job, peer) (max_over_time(lacuna_peer_up[2m]) == 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes cannot reach {{ $labels.peer }}."
      - alert: LacunaShardsShort
        expr: max by (job) (lacuna_replica_shards_short) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: Some shards have long been short of a copy. See lacuna status.
      - alert: LacunaRequestsFailing
        expr: |
          sum by (job, route) (rate(lacuna_http_requests_total{status=~"5..", route!="/v1/ready"}[5m]))
            / sum by (job, route) (rate(lacuna_http_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests to {{ $labels.route }} fail."
      - alert: LacunaDiskFilling
        # Two days span the daily expiry, and the offset waits for a day of history.
        expr: predict_linear(lacuna_disk_free_bytes[2d], 7 * 86400) < 0 and lacuna_disk_free_bytes offset 1d
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week. Add room, or shorten the retention."
      - alert: LacunaDiskFailing
        expr: increase(lacuna_replica_log_sync_failures_total[5m]) > 0 or lacuna_inventory_unsaved_revisions > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk. Make room, or replace the disk."
      - alert: LacunaDamageFound
        # Most damage is found as a node starts, before its first scrape, so no rise is ever seen.
        expr: |
          increase(lacuna_replica_salvages_total[1h]) > 0
            or (lacuna_replica_salvages_total > 0 unless lacuna_replica_salvages_total offset 1h)
            or (lacuna_replica_salvages_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged files, and copies them anew from its peers. Check the disk."
      - alert: LacunaNoInventoryLeader
        expr: sum by (job) (lacuna_inventory_leader) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Machines, tokens and nodes cannot be changed. Reads and writes carry on.
      - alert: LacunaTimeInDoubt
        expr: max by (job) (lacuna_inventory_clock_trouble) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The nodes' clocks have jumped. lacuna status says by how much, and what to do.
      - alert: LacunaCertificateExpiring
        expr: lacuna_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days. See lacuna status."
      - alert: LacunaLiveWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lacuna_write_duration_seconds_bucket{lane="live"}[5m]))) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of live writes take {{ $value | humanizeDuration }}. Look for a slow disk, or add nodes."
      - alert: LacunaFactsRefused
        expr: sum by (job, code) (increase(lacuna_write_refused_total[15m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Producers keep sending facts that are refused as {{ $labels.code }}. Their logs name the sources."
  - name: lacuna-sites
    # Nodes keep their contacts in memory, so these rules look back beyond a restart.
    rules:
      - alert: LacunaSiteRefused
        expr: time() - max by (job, site) (lacuna_site_refused_timestamp_seconds) < 300
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "A token of {{ $labels.site }} is refused. lacuna sites says why. Give the site a new one."
      - alert: LacunaSiteSilent
        # Raise the half hour if a site reports less often. Retire the machines of a site that has only history.
        expr: |
          time() - max by (job, site) (max_over_time(lacuna_site_heard_timestamp_seconds[1h])) > 1800
            and max by (job, site) (lacuna_site_machines) > 0
            unless time() - max by (job, site) (lacuna_site_refused_timestamp_seconds) < 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No write has come from {{ $labels.site }} for half an hour. Have the site check its link, and its agents or relay."
      - alert: LacunaSiteBacklogStays
        expr: max by (job, site) (lacuna_site_backlog_seconds) > 3600
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has long had unsent readings. lacuna sites names the producer, and its log the mend."
      - alert: LacunaNoBackup
        expr: time() - max by (job) (max_over_time(lacuna_backup_timestamp_seconds[2d])) > 36 * 3600
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: No backup has been finished for over a day and a half. See the output of lacuna backup.
