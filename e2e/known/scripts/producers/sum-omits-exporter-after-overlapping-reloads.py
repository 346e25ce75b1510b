"""Two exporters with parts of 5 and 3 are down beside a dead one. Twins relabel them all twice, two scrapes apart, and the first exporter returns
between the twins' second reloads. The other stays down. Right: the bounds contain 8. CONTROL=1: the twins reload together."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64", interval="30s")
STEP, SLOTS = 30000, 24
t0 = floor(now(), STEP) - (SLOTS + 2) * STEP
def generation(slot): return (slot >= 8) + (slot >= 11)
def part(module, slot): return {"a": 5 if slot < 3 or slot >= 12 else 0, "b": 3 if slot < 5 else 0, "dead": 0}[module]
for slot in range(SLOTS):
    for twin, lag, offset in (("x", 0, 0), ("y", 0 if CONTROL else 2, 10000)):
        request, t, new, old = [], t0 + slot * STEP + offset, generation(slot - lag), generation(slot - lag - 1)
        for module in ("a", "b", "dead"):
            def of(name, value, gen): return series("n1", [(t, value)], name, job="node", module=module, gen=str(gen), replica=twin)
            has, had = part(module, slot), slot > 0 and part(module, slot - 1)
            if had and (new != old or not has): request.append(of("jobs", STALE, old))
            if new != old: request.append(of("up", STALE, old))
            if has: request.append(of("jobs", has, new))
            request.append(of("up", int(has > 0), new))
        relay.take(*request)
need(c.reaches("jobs", t0), "no sum was stored")
a = c.settled("jobs", t0 + 18 * STEP, t0 + 22 * STEP, lambda a: not a.holds(8), 10)
finish(a.holds(8), "bounds around 8", a)
