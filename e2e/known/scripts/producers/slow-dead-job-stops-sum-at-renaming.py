"""Exporters with parts of 5 and 3 are scraped every 15 s, and a job that has never answered every minute. Between two scrapes of that,
one reload removes the second exporter and renames the first. Right: a complete 5 from then on. CONTROL=1: the dead job is scraped every 15 s too."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64", interval="15s")
STEP, SLOTS, RELOAD = 15000, 60, 22
t0 = floor(now(), STEP) - (SLOTS + 2) * STEP
for slot in range(SLOTS):
    def of(job, part): return [series("n1", [(t0 + slot * STEP, value)], name, job=job) for name, value in (("jobs", part), ("up", STALE if part is STALE else 1))]
    request = of("cpu", 5) + of("gpu", 3) if slot < RELOAD else of("cores", 5)
    if slot == RELOAD: request += of("cpu", STALE) + of("gpu", STALE)
    if slot % 4 == 0 or CONTROL: request.append(series("n1", [(t0 + slot * STEP, 0)], "up", job="ipmi"))
    relay.take(*request)
need(c.reaches("jobs", t0), "no sum was stored")
a = c.settled("jobs", t0 + 48 * STEP, t0 + 58 * STEP, lambda a: a.complete, 15)
finish(a.complete and a.holds(5), "a complete 5", a)
