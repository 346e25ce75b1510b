"""A relay with a write token and no link loses a selector, and later gets another label. The link returns, and the readings are admitted.
The scrapes under the new label never count. CONTROL=1: only the label changes."""
from lib import *
c = Cluster(tls=True); link = Link(c.ports[0]); flags = c.flags(link, c.write_token()); r = s = None
def run(metrics, g):
    global r, s
    if r: r.stop()
    r = Relay(flags, "--label", "g=" + g, *[f for m in metrics for f in ("--series", m + ",min=0,max=8,max_series=1")], metric=None, interval="2s")
    s = s or Scraper(r, lambda t: [series("a", [(t, v)], n, job="node") for n, v in (("x", 1), ("w", 1), ("up", 1), ("scrape_samples_post_metric_relabeling", 2))], 2000)
    s.relay = r; time.sleep(14)
then = "wx" if CONTROL else "x"
run("wx", "0"); link.cut(); run(then, "0"); t = floor(now(), 2000) + 6000; run(then, "1"); link.mend(); time.sleep(20)
for _ in range(3): c.run("machines", "admit", "--yes"); time.sleep(10)
a = c.settled("x", t, t + 6000, lambda a: a.complete, 10, then="avg")
finish(a.complete and a.holds(1), "a complete 1", a)
