#!/usr/bin/env python3
"""A second copy adds jobs{cluster="y"}. The up says cluster="x", and the exporter (honor_labels) has that series from the second hour on.
The probe misses it, and it gets no tail: a complete 0 for 20. The control has no first copy."""
from lib import *


def raw(h, instance, from_, to, of_up, series):
    for t in range(from_, to, 30 * SECOND):
        for name, labels, value in [("up", of_up, 1), ("scrape_samples_post_metric_relabeling", of_up, len(series))] + series:
            h.add(name, dict(labels, job="node", instance=instance), t, value)
    return h


c, x = Cluster(), {'cluster': 'x'}
h = raw(History(), 'wn1:9100', T0, T0 + HOUR, x, [('node_load1', x, 10)])
old = Prometheus(c, raw(h, 'wn1:9100', T0 + HOUR, T0 + 2 * HOUR, x, [('node_load1', x, 10), ('jobs', {'cluster': 'y'}, 20)]))
need(CONTROL or c.copy(old, *SERIES).returncode == 0, 'the first copy')
result = c.copy(old, *SERIES, '--series', 'jobs{cluster="y"}')
judge_copy(result, c.cell('jobs', T0 + 80 * MINUTE, T0 + 90 * MINUTE), 20, 'the added metric')
