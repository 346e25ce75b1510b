"""Two jobs give a machine's parts of 5 and 3. The second goes down, and gets another name while the relay is restarted. Its `up` stays 0.
Right: the bounds contain 8. CONTROL=1: the relay keeps running."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
def first(t): return [series("n1", [(t, 5)], job="cpu"), series("n1", [(t, 1)], name="up", job="cpu")]
def second(t, value, name="up", job="gpu"): return series(None, [(t, value)], name=name, job=job, instance="n1:9400")

scraper = Scraper(relay, lambda t: first(t) + [second(t, 3, "jobs"), second(t, 1)])
need(until(lambda: len(c.readings("jobs")) > 2, 60), "no sum was stored")
scraper.stop()
down = floor(now()) + 1000
sleep_to(down)
relay.take(*first(down), second(down, STALE, "jobs"), second(down, 0))
if not CONTROL:
    relay.stop()
    relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
renamed = floor(now()) + 1000
sleep_to(renamed)
relay.take(second(renamed, STALE))
Scraper(relay, lambda t: first(t) + [second(t, 0, job="cuda")])
c.reaches("jobs", renamed + 7000, seconds=30)
a = c.ask("jobs", renamed + 2000, renamed + 5000)
finish(a.holds(8), "bounds around 8", a)
