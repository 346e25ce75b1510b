#!/usr/bin/env python3
"""A relay has `--series jobs`. A real Prometheus sends all of the exporter that has that metric, and of other machines' exporters, which have nothing
that is selected. It is then reloaded with a filter that drops their go_* series. Since their scrapes were once whole, the relay keeps all the short
ones, and the whole sender gets 503. CONTROL=1 has the filter from the start."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--spool-size", "128MiB", "--series", "jobs", metric=None)
batch, other = Exporter('jobs{account="a"} 8\n'), Exporter("go_goroutines 7\n" + "".join('node_thing{id="%d"} 1\n' % i for i in range(5000)))
drop = {"write_relabel_configs": [{"source_labels": ["__name__"], "regex": "go_.*", "action": "drop"}]}
sender = Sender(relay.port, [job("slurm", (batch, "head:9341", {})), job("node", *[(other, "k%d:9100" % i, {}) for i in range(16)])], write=drop if CONTROL else {})
need(until(lambda: batch.served, 40), "Prometheus did not scrape")
time.sleep(5)
sender.write = drop
sender.reload()
t = now() + 45000
sleep_to(t)
stored = c.reaches("target/slurm", t, seconds=25)
finish(stored, "scrapes from 45 s after the reload", "%s, and %s; machines %s" % ("some" if stored else "none", "503" if "status=503" in log("relay") else "no 503", c.names()[:3]))
