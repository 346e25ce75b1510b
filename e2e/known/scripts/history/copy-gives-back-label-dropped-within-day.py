#!/usr/bin/env python3
"""Relabelling begins to drop env from the series in the last day of the range. The copy probes only the first scrape of each day, so it gives
them the label of their up: env="" is a complete 0 for 10. In the control the label is dropped from the beginning."""
from lib import *


def raw(h, instance, from_, to, of_up, series):
    for t in range(from_, to, 30 * SECOND):
        for name, labels, value in [("up", of_up, 1), ("scrape_samples_post_metric_relabeling", of_up, len(series))] + series:
            h.add(name, dict(labels, job="node", instance=instance), t, value)
    return h


c, env = Cluster(), {'env': 'prod'}
h = raw(History(), 'wn1:9100', T0, T0 + HOUR, env, [('node_load1', {} if CONTROL else env, 10)])
raw(h, 'wn1:9100', T0 + HOUR, T0 + 2 * HOUR, env, load1(10))
result = c.copy(Prometheus(c, h), *SERIES)
judge_copy(result, c.cell('node_load1', T0 + 80 * MINUTE, T0 + 90 * MINUTE, match='env=""'), 10, 'series without env')
