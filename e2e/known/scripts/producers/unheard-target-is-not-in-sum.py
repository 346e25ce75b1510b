"""A machine has two aligned exporters, with 5 and 3 jobs. The sender loses all of the second's first scrapes: its samples, its up and its count.
Those are the bytes of a target that was added later. Right: no total excludes 8. CONTROL=1: only its samples are lost."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--whole-before", time.strftime("%FT%TZ", time.gmtime(time.time() + 2)), metric="sum(jobs),as=jobs,min=0,max=64")
begin = floor(now()) - 20000
middle, end = begin + 10000, begin + 20000


def target(job, jobs, parts_from, ups_from):
    ones = steady(ups_from, end, 1000, 1)
    return [series("n1", steady(parts_from, end, 1000, jobs), job=job), series("n1", ones, "up", job=job),
            series("n1", ones, "scrape_samples_post_metric_relabeling", job=job)]


relay.take(*target("cpu", 5, begin, begin), *target("gpu", 3, middle, begin if CONTROL else middle))
need(c.reaches("jobs", end - 2000), "nothing stored")
a = c.ask("jobs", begin + 2000, begin + 6000)
finish(a.holds(8), "bounds around 8", a)
