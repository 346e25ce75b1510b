#!/usr/bin/env python3
"""A site's write token has used up its streams. A second agent with 8 jobs is refused, and totals rightly get 422. That agent is switched off,
with its readings in its spool. The archive is backed up, lost, restored and vouched for. The backup lacks the doubt, so the same total is now
complete without the machine. CONTROL=1 restarts the nodes instead."""
from lib import *

c, token = small_cluster()
first = agent(c.flags(token=token))
need(c.reaches("running_jobs", now() + 1000), "the first agent stored nothing")
use_up(c, token)
second = agent(c.flags(token=token), machine="n2", spool="second")
need(in_doubt(c, "running_jobs"), "the refusal left no doubt")
begin = floor(now()) + 1000
need(c.reaches("running_jobs", begin + 5000), "the first agent stored nothing more")
stop(first); stop(second)
need(not ask_or_refusal(c, "running_jobs", begin, begin + 3000), "the doubt has ended")
print(c.do("backup", path("b")))
if CONTROL: c.stop(); c.start()
else:
    c.stop(); c.name += "2"; c.start()
    print(c.do("restore", path("b")))
    print("before the vouch:", ask_or_refusal(c, "running_jobs", begin, begin + 3000))
    print(c.do("machines", "vouch", "--yes"))
a = ask_or_refusal(c, "running_jobs", begin, begin + 3000)
finish(not a or a.holds(16), "a refusal, or bounds around 16", a or "a refusal")
