#!/usr/bin/env python3
"""A site's write token has used up its streams. A second agent with 8 jobs is refused, and totals rightly get 422. An administrator then declares
the machine, as the 422 says. The doubt ends, but the machine begins only now, and totals of the refused time are complete without it.
CONTROL=1 backdates the declaration."""
from lib import *

c, token = small_cluster()
agent(c.flags(token=token))
need(c.reaches("running_jobs", now() + 1000), "the first agent stored nothing")
use_up(c, token)
started = floor(now())
agent(c.flags(token=token), machine="n2", spool="second")
need(in_doubt(c, "running_jobs"), "the refusal left no doubt")
begin = floor(now()) + 1000
sleep_to(begin + 15000)
entry = {"name": "n2", "site": SITE, "streams": {"running_jobs": {"period": "1s", "min": 0, "max": 8}}}
c.must("/v1/machines", {"machines": [{**entry, "start": started}], "backdate": True} if CONTROL else {"machines": [entry]})
wrong, end = [], now() + 20000
while now() < end:
    a = ask_or_refusal(c, "running_jobs", begin, begin + 3000)
    if a and not a.holds(16): wrong.append((now(), a))
    time.sleep(0.2)
finish(not wrong, "a refusal, or bounds around 16", "%s for %d ms, and at last %s" % (wrong[0][1], wrong[-1][0] - wrong[0][0], a) if wrong else a or "a refusal")
