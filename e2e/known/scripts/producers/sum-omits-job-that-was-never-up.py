"""Two jobs have a machine's parts of 5 and 3. The second is down wherever the relay has seen it, as its `up` says.
Right: the bounds contain 8. CONTROL=1: it gives the metric on another machine."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
def exporter(machine, job, t, value): return [series(machine, [(t, value)], job=job), series(machine, [(t, 1)], name="up", job=job)]
Scraper(relay, lambda t: exporter("n1", "cpu", t, 5) + [series(None, [(t, 0)], name="up", job="gpu", instance="n1:9400")] +
        (exporter("n2", "gpu", t, 0) if CONTROL else []))
need(until(c.names, 60), "no machine was declared")
begin = floor(now()) + 2000
c.reaches("jobs", begin + 5000, seconds=30)
a = c.ask("jobs", begin, begin + 3000)
finish(a.holds(8), "bounds around 8", a)
