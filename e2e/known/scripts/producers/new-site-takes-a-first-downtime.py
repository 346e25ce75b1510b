"""A machine has 3 jobs, and its exporter is down from the start. No other target of its job has that metric.
The relay is restarted with another site, and the exporter comes up.
Right: the time in which it was down is unknown at the first site. CONTROL=1: the site stays."""
from lib import *

c = Cluster()
relay = Relay(c.flags())
begin = floor(now())


def reports(machine, t, value):
    return [series(machine, [(t, value)], name, job="node") for name in ("up", "scrape_samples_post_metric_relabeling")]


for i in range(9):
    sleep_to(t := begin + 1000 * i)
    relay.take(series("n1", [(t, 1)], "other", job="node"), *reports("n1", t, 1))
    relay.take(*reports("n2", t, int(i > 5)), *[series("n2", [(t, 3)], job="node")] * (i > 5))
    if i == 5:
        relay.stop()
        relay = Relay(c.flags(), site=SITE if CONTROL else SITE + "-new")
need(c.reaches("jobs", begin + 6000, "n2"), "nothing stored")
a = c.ask("jobs", begin + 1000, begin + 4000, match='{site="%s"}' % SITE)
finish(a.holds(3), "bounds around 3", a)
