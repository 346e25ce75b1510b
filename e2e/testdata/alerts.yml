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
