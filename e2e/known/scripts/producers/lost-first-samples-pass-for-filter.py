"""Two machines in two jobs have 5 and 3 jobs. Of the second, only the up and the count have come so far, since its samples are lost.
Those are the bytes of a machine without that metric, behind a sender's filter. Right: no total excludes 8. CONTROL=1: both are in one job."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="jobs,min=0,max=64")
begin = floor(now()) + 1000


def reports(machine, job, t):
    return [series(machine, [(t, 1)], name, job=job) for name in ("up", "scrape_samples_post_metric_relabeling")]


for t in range(begin, begin + 20000, 1000):
    sleep_to(t)
    relay.take(series("n1", [(t, 5)], job="cpu"), *reports("n1", "cpu", t), *reports("n2", "cpu" if CONTROL else "gpu", t))
need(c.reaches("jobs", begin + 17000), "nothing stored")
a = c.ask("jobs", begin + 2000, begin + 6000)
finish(a.holds(8), "bounds around 8", a)
