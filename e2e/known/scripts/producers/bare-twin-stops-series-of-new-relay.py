"""Twins share an address, and only the second has a replica label. The first time that the relay hears it, its series comes before its `up`.
Right: a complete 8. CONTROL=1: its `up` comes first."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), interval="10s")
end = floor(now(), 10000)
for t in range(end - 200_000, end, 10000):
    relay.take(series("n1", [(t, 8)]), series("n1", [(t, 1)], name="up"))
    if t < end - 100_000: continue
    second = [series("n1", [(t + 3000, 1)], name="up", replica="b"), series("n1", [(t + 3000, 8)], replica="b")]
    for request in reversed(second) if t == end - 100_000 and not CONTROL else second: relay.take(request)
need(until(lambda: c.readings("jobs"), 60), "nothing was stored")
a = c.settled("jobs", end - 150_000, end - 30000, lambda a: a.complete, 10)
finish(a.complete and a.holds(8), "a complete 8", a)
