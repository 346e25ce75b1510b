#!/usr/bin/env python3
"""A second copy adds a metric, which is then complete. A third adds one whose series lack a label of their up. Both added metrics are then holes,
and a fourth copy does not fill them. In the control the third metric has the label."""
from lib import *


def raw(h, instance, from_, to, of_up, series):
    for t in range(from_, to, 30 * SECOND):
        for name, labels, value in [("up", of_up, 1), ("scrape_samples_post_metric_relabeling", of_up, len(series))] + series:
            h.add(name, dict(labels, job="node", instance=instance), t, value)
    return h


c, env = Cluster(), {'env': 'prod'}
old = Prometheus(c, raw(History(), 'wn1:9100', T0, T0 + HOUR, env, [('node_load1', env, 10), ('node_load5', env, 20), ('node_load15', env if CONTROL else {}, 30)]))
cells, two = [], SERIES + ['--series', 'node_load5']
for flags in [SERIES, two] + 2 * [two + ['--series', 'node_load15']]:
    need(c.copy(old, *flags).returncode == 0, 'a copy')
    cells.append(c.cell('node_load5', T0 + 20 * MINUTE, T0 + 30 * MINUTE))
finish(cells[3].missing <= cells[1].missing, 'expected %s to stay; got %s' % (cells[1], cells[3]))
