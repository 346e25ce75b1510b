"""Twins are federated without their `up`, with times of their own. A new relay gets 24 scrapes of one, and then those of the other.
Right: the backlog is stored and complete. CONTROL=1: the backlog comes scrape by scrape."""
from lib import *

c = Cluster()
relay = Relay(c.flags())
t0 = floor(now()) - 30000
def up(a, b): return series("prom", steady(t0 + a * 1000, t0 + b * 1000, 1000, 1), "up", job="federate")
def twin(n, a, b): return series("n1", steady(t0 + a * 1000 + 300 * (n == "b"), t0 + b * 1000, 1000, 8), job="n", replica=n)
def scrapes(a, b):
    relay.take(up(a, b), twin("a", a, b))
    relay.take(twin("b", a, b))

if not CONTROL: scrapes(4, 28)
for i in range(4 if CONTROL else 28, 30): scrapes(i, i + 1)
need(until(c.names, 60), "no machine was declared")
time.sleep(8)
a = c.ask("jobs", t0 + 5000, t0 + 27000)
finish(a.complete and a["stored"] >= 22, "22 readings, complete", a)
