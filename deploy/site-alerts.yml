# Rules on the archived readings, for a rule evaluator whose data source is Lacuna, such as vmalert or Grafana.
# Change the metrics and the thresholds to your own. docs/asking.md explains them.
groups:
  - name: lacuna-sites
    rules:
      - alert: SiteIsSilent
        expr: count by (site) (count_over_time(running_jobs{__lacuna__="lower"}[5m])) == 0
        annotations:
          summary: "No machine of {{ $labels.site }} was heard from in five minutes, so its other rules are quiet."
      - alert: SiteCertainlyRunsFewJobs
        expr: sum by (site) (running_jobs{__lacuna__="upper"}) < 200
        for: 5m
        annotations:
          summary: "{{ $labels.site }} runs at most {{ $value }} jobs."
