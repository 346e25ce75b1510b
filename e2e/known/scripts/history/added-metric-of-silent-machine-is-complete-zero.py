#!/usr/bin/env python3
"""The old archive has no scrapes of wn2 after the first hour, which import.md calls a hole. A second copy adds a metric. Its tail ends with the last
scrape of wn2, so wn2 alone has a complete 0 of it, beside a hole in the first metric. The control copies both metrics at once."""
from lib import *

c, both = Cluster(), load1(10) + [('node_load5', {}, 20)]
old = Prometheus(c, History().scrapes('wn1:9100', T0, T0 + 2 * HOUR, both).scrapes('wn2:9100', T0, T0 + HOUR, both))
need(CONTROL or c.copy(old, *SERIES).returncode == 0, 'the first copy')
result = c.copy(old, *SERIES, '--series', 'node_load5{job="node"},min=0,max=100,max_series=1')
need(result.returncode == 0, said(result))
span = T0 + 80 * MINUTE, T0 + 90 * MINUTE
need(not c.cell('node_load1', *span).complete, 'the first metric has a hole')
alone = c.cell('node_load5', *span, match='machine="wn2"')
finish(not alone.complete, 'expected a hole for wn2 alone; got %s' % alone)
