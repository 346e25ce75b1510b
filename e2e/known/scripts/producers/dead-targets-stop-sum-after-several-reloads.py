"""Two exporters with parts of 5 and 3 are beside two dead ones, and the first goes down. One dead one is relabelled, then all are, twice. Then the first returns.
Right: a complete 8. CONTROL=1: the last reload is left out."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64", interval="30s")
STEP, SLOTS = 30000, 48
t0 = floor(now(), STEP) - (SLOTS + 2) * STEP
def generation(module, slot): return (slot >= 12 and module == "c") + (slot >= 17) + (slot >= 30 and not CONTROL)
def part(module, slot): return {"a": 5 if slot < 7 or slot >= 34 else 0, "b": 3}.get(module, 0)
for slot in range(SLOTS):
    t = t0 + slot * STEP
    for module, job in (("a", "one"), ("b", "two"), ("c", "two"), ("d", "one")):
        request = []
        def of(name, value, gen): return series("n1", [(t, value)], name, job=job, module=module, gen=str(gen))
        new, old, has, had = generation(module, slot), generation(module, slot - 1), part(module, slot), slot > 0 and part(module, slot - 1)
        if had and (new != old or not has): request.append(of("jobs", STALE, old))
        if new != old: request.append(of("up", STALE, old))
        if has: request.append(of("jobs", has, new))
        request.append(of("up", int(has > 0), new))
        relay.take(*request)
need(c.reaches("jobs", t0), "no sum was stored")
a = c.settled("jobs", t0 + 40 * STEP, t0 + 46 * STEP, lambda a: a.complete, 10)
finish(a.complete and a.holds(8), "a complete 8", a)
