# Each node but "sound" finds damage in minute 200.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'lacuna_replica_salvages_total{instance="sound"}', values: 0x300}
      - {series: 'lacuna_replica_salvages_total{instance="running"}', values: 0x199 1x100}
      - {series: 'lacuna_replica_salvages_total{instance="long off"}', values: 0x10 stale _x188 2x100}
      - {series: 'lacuna_replica_salvages_total{instance="again"}', values: 1x300}
      - {series: 'process_start_time_seconds{instance="again"}', values: 0x199 12000x100}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LacunaDamageFound"})
        eval_time: 190m
      - expr: count(ALERTS{alertname="LacunaDamageFound", alertstate="firing"})
        eval_time: 210m
        exp_samples: [{labels: "{}", value: 3}]
      - expr: count(ALERTS{alertname="LacunaDamageFound"})
        eval_time: 290m
  # "restarted" is heard until its node restarts in minute 180. "cut" and "revoked" are not heard from minute 100 on.
  - interval: 1m
    input_series:
      - {series: 'lacuna_site_machines{site="restarted"}', values: 1x200}
      - {series: 'lacuna_site_heard_timestamp_seconds{site="restarted"}', values: 0+60x179 0x20}
      - {series: 'lacuna_site_machines{site="cut"}', values: 1x200}
      - {series: 'lacuna_site_heard_timestamp_seconds{site="cut"}', values: 0+60x99 6000x100}
      - {series: 'lacuna_site_machines{site="revoked"}', values: 1x200}
      - {series: 'lacuna_site_heard_timestamp_seconds{site="revoked"}', values: 0+60x99 6000x100}
      - {series: 'lacuna_site_refused_timestamp_seconds{site="revoked"}', values: 0x99 6000+60x100}
      - {series: 'lacuna_site_machines{site="retired"}', values: 0x200}
      - {series: 'lacuna_site_heard_timestamp_seconds{site="retired"}', values: 0x200}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{site!="", alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="LacunaSiteSilent", site="cut"}', value: 1}
          - {labels: '{alertname="LacunaSiteRefused", site="revoked"}', value: 1}
