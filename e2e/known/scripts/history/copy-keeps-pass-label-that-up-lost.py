#!/usr/bin/env python3
"""The up has rack="r1", which relabelling takes off the series. After two hours the up loses it too. import.md: a --pass-label that goes begins a term.
The copy leaves the machine in r1 for good, with status 0, so the rack has a complete 10 for 0. In the control the series have the label while the up does."""
from lib import *

c, h = Cluster(), History()
for t in range(T0, T0 + 4 * HOUR, 30 * SECOND):
    bare = {'job': 'node', 'instance': 'wn1:9100'}
    of_up = dict(bare, rack='r1') if t < T0 + 2 * HOUR else bare
    h.add('up', of_up, t, 1)
    h.add('scrape_samples_post_metric_relabeling', of_up, t, 1)
    h.add('node_load1', of_up if CONTROL else bare, t, 10)
result = c.copy(Prometheus(c, h), *SERIES, '--pass-label', 'rack')
judge_copy(result, c.cell('node_load1', T0 + 3 * HOUR, T0 + 3 * HOUR + 10 * MINUTE, match='rack="r1"'), 0, 'rack r1 after the label has gone')
