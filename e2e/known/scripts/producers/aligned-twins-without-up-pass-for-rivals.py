"""Twins give their samples the same times, and leave `up` out. A third sender at their address passes its own on.
Right: a complete 8. CONTROL=1: there is no third."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), interval="10s")
end = floor(now(), 10000)
if not CONTROL: relay.take(series("n1", [(end - 200_000, 1)], name="up", job="other"))
for t in range(end - 200_000, end, 10000):
    for twin in "ab": relay.take(series("n1", [(t, 8)], job="rules", replica=twin))
need(until(c.names, 60), "no machine was declared")
a = c.settled("jobs", end - 150_000, end - 30000, lambda a: a.complete and a["stored"], 10)
finish(a.complete and a.holds(8), "a complete 8", a)
