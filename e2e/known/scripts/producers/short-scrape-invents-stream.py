#!/usr/bin/env python3
"""A real Prometheus scrapes two machines in the job node, and drops go_* by write_relabel_configs. Only machine a has the metric gpu_watts,
which the relay takes with a plain --metric. The relay also has a sum, of another job. Machine b's scrapes are short of their counts, so the relay
declares a stream gpu_watts for it, which never gets a reading. Totals are incomplete for good. CONTROL=1 drops nothing."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--metric", "sum(jobs),min=0,max=64", metric="gpu_watts,min=0,max=500")
a, b, s = Exporter("gpu_watts 8\ngo_threads 1\n"), Exporter("load 1\ngo_threads 1\n"), Exporter('jobs{account="x"} 8\n')
drop = {"write_relabel_configs": [{"action": "drop", "source_labels": ["__name__"], "regex": "go_.*"}]}
Sender(relay.port, [job("node", (a, "a:9100", {}), (b, "b:9100", {})), job("slurm", (s, "s:9341", {}))], write=None if CONTROL else drop)
need(c.reaches("gpu_watts", now()), "nothing was stored")
begin = floor(now()) + 2000
sleep_to(begin + 10000)
answer = c.settled("gpu_watts", begin, begin + 5000, lambda x: not x.complete, int(os.environ.get("W",75)))
finish(answer.complete and answer.holds(8), "a complete 8", "%s, of the machines %s" % (answer, c.names()))
