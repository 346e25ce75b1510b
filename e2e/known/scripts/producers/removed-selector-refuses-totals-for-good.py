#!/usr/bin/env python3
"""A site's write token has used up its streams. Agent n2 gets one more selector, which is refused, and totals rightly get 422. The operator
removes the selector, and runs vouch --refused-at. Within a minute the agent tells of the refusal again, with no end, so totals are refused
also for the present, in which it selects no such metric. CONTROL=1 leaves the quota unused. It takes 90 s."""
from lib import *

c, token = small_cluster()
scrape, jobs = exporter(b"jobs 8\nother 1\n"), ["--series", "jobs,min=0,max=8,max_series=1"]
metric, truth = "jobs", 8
start = lambda *more: agent(c.flags(token=token), *scrape, "--series", "other", *more, machine="n2", spool="second")
agent(c.flags(token=token), *scrape, *jobs)
second = start("--label", "rack=1")
need(all(c.reaches("running_jobs", now() + 2000, m) for m in ("n1", "n2")), "an agent stored nothing")
if not CONTROL: use_up(c, token)
stop(second)
second = start("--label", "rack=1", *jobs)
need(CONTROL or in_doubt(c, metric), "the refusal left no doubt")
time.sleep(5)
stop(second)
second = start("--label", "rack=1")
time.sleep(10)
if not CONTROL: print(c.do("machines", "vouch", "--refused-at", SITE, "--yes"))
time.sleep(60)
end = floor(now()) - 4000
a = ask_or_refusal(c, metric, end - 3000, end)
finish(a and a.complete and a.holds(truth), "a complete %d" % truth, "%s, and %d readings of n2" % (a or "a refusal", len(c.readings("running_jobs", "n2", end - 3000))))
