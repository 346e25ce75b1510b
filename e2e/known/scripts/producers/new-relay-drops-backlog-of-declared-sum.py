"""A machine is declared beforehand. A first relay (no spool was lost) takes an hour's backlog of a sum, in which a series begins after 50 minutes.
Right: the sums are stored. CONTROL=1 does not declare the machine."""
from lib import *

c = Cluster()
t = floor(now(), MINUTE) - HOUR
if not CONTROL:
    c.must("/v1/machines", {"backdate": True, "machines": [{"name": "n1", "site": SITE, "start": t, "streams": {"jobs": {"period": "5s", "hold": "15s", "min": 0, "max": 64}}}]})
relay = Relay(c.flags(), interval="10s", metric="sum(jobs),min=0,max=64")
relay.take(series("n1", steady(t, t + HOUR, 10000, 4), user="a"), series("n1", steady(t + 50 * MINUTE, t + HOUR, 10000, 1), user="b"))
need(c.reaches("jobs", t), "nothing stored")
a = c.settled("jobs", t, t + 59 * MINUTE, lambda a: a.complete, 15)
finish(a.complete, "354 sums, complete", str(a))
