"""Two targets share a job and an instance, and have parts of 5 and 3. The second is down from the start, as its `up` says.
Right: the bounds contain 8. CONTROL=1: it has an instance of its own."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
second = {"job": "node", "module": "b", "instance": "n1:9400" if CONTROL else "n1:9100"}
Scraper(relay, lambda t: [series("n1", [(t, 5)], job="node", module="a"), series("n1", [(t, 1)], name="up", job="node", module="a"),
                          series(None, [(t, 0)], name="up", **second)])
need(until(c.names, 60), "no machine was declared")
begin = floor(now()) + 2000
c.reaches("jobs", begin + 5000, seconds=30)
a = c.ask("jobs", begin, begin + 3000)
finish(a.holds(8), "bounds around 8", a)
