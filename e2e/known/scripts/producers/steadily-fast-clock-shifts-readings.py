"""A sender's clock is steadily 5 s ahead. Its machine goes from 8 jobs to 40. Right: no total from then on excludes 40. CONTROL=1: the clock is right."""
from lib import *

c, skew = Cluster(), 0 if CONTROL else 5000
relay = Relay(c.flags())
change = floor(now()) + 3000
Scraper(relay, lambda t: [series("n1", [(t + skew, 8 if t < change else 40)])])
need(c.reaches("jobs", change + 6000), "nothing stored")
a = c.ask("jobs", change + 3000, change + 4000)
finish(a.holds(40), "bounds around 40", a)
