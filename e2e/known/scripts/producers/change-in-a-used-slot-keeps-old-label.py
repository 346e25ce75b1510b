"""--pass-label pool,gpu. One job changes pool. Another job was scraped 3 s earlier, in the same slot, and has been delivered.
The first sample of pool="test" counts under pool="prod", in a complete answer. With CONTROL=1 the jobs are 7 s apart, in different slots."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--pass-label", "pool,gpu", "--metric", "gpus,min=0,max=4", interval="15s")
begin = floor(now(), MINUTE) - 11 * MINUTE
def scrape(i, t, metric, value, job, label, at):
    def of(given, stale):
        return [series("a", [(t, STALE if stale else v)], name, job=job, **{label: given}) for name, v in ((metric, value), ("up", 1), ("scrape_samples_post_metric_relabeling", 1))]
    return (of(at(i - 1), True) if i and at(i) != at(i - 1) else []) + of(at(i), False)
for i in range(40):
    t = begin + 15000 * i
    parts = [scrape(i, t, "gpus", 2, "gpu", "gpu", lambda i: "a100"),
             scrape(i, t + (7000 if CONTROL else 3000), "jobs", 8, "node", "pool", lambda i: "prod" if i < 20 else "test")]
    for request in [sum(parts, [])] if i == 0 else parts: relay.take(*request); time.sleep(3 if i == 20 else 0)
    time.sleep(2 if i == 19 else 0.05)
c.reaches("jobs", t, seconds=5)
time.sleep(3)
a = c.settled("jobs", begin, begin + 9 * MINUTE, lambda a: a.holds(160), 5, match='pool="prod"', over="sum")
print(c.names())
finish(a.holds(160), "bounds around 160", a)
