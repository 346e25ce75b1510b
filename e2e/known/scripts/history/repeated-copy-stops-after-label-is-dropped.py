#!/usr/bin/env python3
"""A history is copied up to some time, and later again to its end, with the same flags. In between, the series of wn2 have lost a label of their up.
That label is now overridden for the whole job, so no target is the one that the first copy declared. Nothing more is copied, not even of wn1,
which has not changed. The status is 0. In the control wn2 keeps the label."""
from lib import *


def raw(h, instance, from_, to, of_up, series):
    for t in range(from_, to, 30 * SECOND):
        for name, labels, value in [("up", of_up, 1), ("scrape_samples_post_metric_relabeling", of_up, len(series))] + series:
            h.add(name, dict(labels, job="node", instance=instance), t, value)
    return h


c, env, T = Cluster(), {'env': 'prod'}, T0 + DAY
h = raw(History(), 'wn1:9100', T - 2 * HOUR, T + HOUR, env, [('node_load1', env, 10)])
raw(h, 'wn2:9100', T - 2 * HOUR, T - 30 * MINUTE, env, [('node_load1', env, 20)])
raw(h, 'wn2:9100', T - 30 * MINUTE, T + HOUR, env, [('node_load1', env if CONTROL else {}, 20)])
old = Prometheus(c, h)
need(c.copy(old, *SERIES, '--to', T - HOUR).returncode == 0, 'the first copy')
result = c.copy(old, *SERIES)
print(result.returncode, said(result))
cell = c.cell('node_load1', T + 10 * MINUTE, T + 20 * MINUTE, match='machine="wn1"')
finish(cell.complete and cell.holds(10), 'expected a complete 10 for wn1; got %s' % cell)
