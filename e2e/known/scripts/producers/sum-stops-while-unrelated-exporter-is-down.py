"""One job has two exporters on a machine. Only the first has the metric, at 5, and the second dies.
Right: the sum stays a complete 5. CONTROL=1: the second stays up."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
dies = float("inf")
Scraper(relay, lambda t: [series("n1", [(t, 5)], job="node"), series("n1", [(t, 1)], name="up", job="node"),
                          series(None, [(t, int(CONTROL or t < dies))], name="up", job="node", instance="n1:9400")])
need(until(lambda: len(c.readings("jobs")) > 2, 60), "no sum was stored")
dies = floor(now()) + 1000
sleep_to(dies + 12000)
a = c.settled("jobs", dies + 1000, dies + 5000, lambda a: a.complete, 10)
finish(a.complete and a.holds(5), "a complete 5", a)
