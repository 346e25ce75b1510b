"""Twins are federated without their `up`, with times of their own. The relay is off for 24 scrapes, and one shard sends its backlog before the other.
Right: the backlog is stored and complete. CONTROL=1: the backlog comes scrape by scrape."""
from lib import *
c = Cluster(); start = lambda: Relay(c.flags()); r = start(); t0 = floor(now()) - 30000
def up(a, b): return series("prom", steady(t0 + a * 1000, t0 + b * 1000, 1000, 1), "up", job="federate")
def twin(n, a, b): return series("n1", steady(t0 + a * 1000 + 300 * (n == "b"), t0 + b * 1000, 1000, 8), job="n", replica=n)
def scrapes(a, b):
    for i in range(a, b): r.take(up(i, i + 1), twin("a", i, i + 1)); r.take(twin("b", i, i + 1))
scrapes(0, 4); need(c.reaches("jobs", t0, seconds=10), "nothing stored"); r.stop(); r = start()
if CONTROL: scrapes(4, 28)
else: r.take(up(4, 28), twin("a", 4, 28)); r.take(twin("b", 4, 28))
scrapes(28, 30); time.sleep(8)
a = c.ask("jobs", t0 + 5000, t0 + 27000)
finish(a.complete and a["stored"] >= 22, "22 readings, complete", a)
