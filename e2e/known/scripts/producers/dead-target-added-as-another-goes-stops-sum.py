"""An exporter with a part of 5 is down. One reload mends it under a new job name, and adds an unrelated job at its `instance`, which never answers.
Right: a complete 5. CONTROL=1: the unrelated job is there from the start."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
t0 = floor(now()) - 30000
def of(job, name, a, b, value): return series("n1", steady(t0 + a * 1000, t0 + b * 1000, 1000, value), name, job=job)
relay.take(of("old", "jobs", 0, 5, 5), of("old", "up", 0, 5, 1))
relay.take(of("old", "jobs", 5, 6, STALE), of("old", "up", 5, 10, 0), *([of("ipmi", "up", 0, 10, 0)] if CONTROL else []))
relay.take(of("old", "up", 10, 11, STALE), of("new", "jobs", 10, 30, 5), of("new", "up", 10, 30, 1), of("ipmi", "up", 10, 30, 0))
need(c.reaches("jobs", t0), "no sum was stored")
a = c.settled("jobs", t0 + 15000, t0 + 25000, lambda a: a.complete, 10)
finish(a.complete and a.holds(5), "a complete 5", a)
