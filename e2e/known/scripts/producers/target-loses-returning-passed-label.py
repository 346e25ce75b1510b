"""--pass-label pool,gpu, with a target and a stream. One reload changes both labels, and 30 s later gpu is changed back. All comes in order.
The total of gpu="a100" is complete without the time after its return. With CONTROL=1 only pool changes."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--pass-label", "pool,gpu", "--series", "gpus,min=0,max=4,max_series=1", interval="15s")
begin = floor(now(), MINUTE) - 11 * MINUTE
def scrape(i, t, metric, value, job, label, at):
    def of(given, stale):
        return [series("a", [(t, STALE if stale else v)], name, job=job, **{label: given}) for name, v in ((metric, value), ("up", 1), ("scrape_samples_post_metric_relabeling", 1))]
    return (of(at(i - 1), True) if i and at(i) != at(i - 1) else []) + of(at(i), False)
for i in range(40):
    t = begin + 15000 * i
    parts = [scrape(i, t, "gpus", 2, "gpu", "gpu", lambda i: "h100" if 20 <= i < 22 and not CONTROL else "a100"),
             scrape(i, t + 3000, "jobs", 8, "node", "pool", lambda i: "prod" if i < 20 else "test")]
    for request in [sum(parts, [])]: relay.take(*request)
    time.sleep(2 if 19 <= i <= 22 else 0.1)
c.reaches("jobs", t, seconds=5)
time.sleep(3)
truth = 72 if CONTROL else 68
a = c.settled("gpus", begin, begin + 9 * MINUTE, lambda a: a.holds(truth), 10, match='gpu="a100"', over="sum")
print(c.names())
finish(a.holds(truth), "bounds around %d" % truth, a)
