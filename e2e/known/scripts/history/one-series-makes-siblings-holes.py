#!/usr/bin/env python3
"""wn1 is probed by two modules: two targets with one job and instance, whose series all have their module. The series of wn2 lack that label.
It is then overridden for the job, and all scrapes of wn1 are "in doubt". In the control wn2 keeps the label."""
from lib import *


def raw(h, instance, from_, to, of_up, series):
    for t in range(from_, to, 30 * SECOND):
        for name, labels, value in [("up", of_up, 1), ("scrape_samples_post_metric_relabeling", of_up, len(series))] + series:
            h.add(name, dict(labels, job="node", instance=instance), t, value)
    return h


c, a, b = Cluster(), {'module': 'a'}, {'module': 'b'}
h = raw(History(), 'wn1:9100', T0, T0 + HOUR, a, [('node_load1', a, 10)])
raw(h, 'wn1:9100', T0 + 7 * SECOND, T0 + HOUR, b, [('node_load1', b, 20)])
raw(h, 'wn2:9100', T0, T0 + HOUR, a, [('node_load1', a if CONTROL else {}, 5)])
print(said(c.copy(Prometheus(c, h), *SERIES)))
cell = c.cell('node_load1', T0 + 10 * MINUTE, T0 + 20 * MINUTE)
finish(cell.complete and cell.holds(35), 'expected a complete 35; got %s' % cell)
