"""An exporter with a part of 5 and a job that has never answered are scraped every 15 s, and another such job every minute. One reload
gives all a new label. The exporter never fails. Right: a complete 5 throughout. CONTROL=1: the third job is scraped every 15 s too."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64", interval="15s")
STEP, SLOTS, RELOAD = 15000, 32, 15
t0 = floor(now(), STEP) - (SLOTS + 2) * STEP
for slot in range(SLOTS):
    for job, offset, every in (("smart", 0, 1 if CONTROL else 4), ("ipmi", 2000, 1), ("cpu", 9000, 1)):
        def of(name, value, new): return series("n1", [(t0 + slot * STEP + offset, value)], name, job=job, **({"rack": "1"} if new else {}))
        names = ["jobs"] * (job == "cpu") + ["up"]
        request = [of(name, STALE, False) for name in names if slot == RELOAD]
        if slot % every == (0 if CONTROL else RELOAD % every): request += [of(name, 5 if name == "jobs" else int(job == "cpu"), slot >= RELOAD) for name in names]
        if request: relay.take(*request)
need(c.reaches("jobs", t0 + 30 * STEP), "no sum was stored")
a = c.settled("jobs", t0 + 4 * STEP, t0 + 28 * STEP, lambda a: a.complete, 5)
finish(a.complete and a.holds(5), "a complete 5", a)
