#!/usr/bin/env python3
"""A real Prometheus has the external label replica="A". Its exporter's series have a label replica of their own, which a recording rule keeps.
The relay selects the rule's metric. It takes those series for a twin's, whose up may yet come, so it leaves no hole for them, and the
metric is a complete 0. CONTROL=1 calls the exporter's label shard."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--series", "jobs", "--series", "queued", metric=None)
e = Exporter('jobs{L="1"} 5\njobs{L="2"} 3\n'.replace("L", "shard" if CONTROL else "replica"))
sender = Sender(relay.port, [job("db", (e, "a:9100", {}))], external={"replica": "A"},
                rules=[{"name": "r", "interval": "1s", "rules": [{"record": "queued", "expr": "jobs"}]}])
need(until(lambda: e.served, 40), "Prometheus did not scrape")
begin = floor(now()) + 3000
sleep_to(begin + 12000)
need(sender.value("sum(queued)", begin) == 8, "Prometheus has another answer")
answer = c.settled("queued", begin, begin + 4000, lambda a: a.holds(8), 25)
finish(answer.holds(8), "8 or a hole", answer)
