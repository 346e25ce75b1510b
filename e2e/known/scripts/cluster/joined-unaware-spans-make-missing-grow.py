"""Under a shortened hold, a producer that gives its hold leaves 300 one-slot gaps, each followed by a true pause. One write without a hold, such as
an import, fills the gaps. Right: `missing` grows in no bucket, and complete ones stay so. CONTROL=1 has 250 gaps."""
from lib import *
G = 250 if CONTROL else 300
c = Cluster(); t0 = now() // DAY * DAY - 5 * DAY; seam = t0 + HOUR
def must(i, path, body=None, **q): return need(until(lambda: (r := c.call(i, path, body, **q))[0] == 200 and r[1], 20), path + " failed")
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": "m", "site": "ayr", "start": t0, "streams": {"jobs": {"period": "1m", "hold": "30m", "min": 0, "max": 8}}}]})
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": "m", "term": 2, "since": seam, "streams": {"jobs": {"hold": "1m"}}}]})
def run(k, j, **hold): return dict(machine="m", metric="jobs", epoch=seam, seq=3 * k + j + 1, time=seam + (10 * k + j) * MINUTE, values=[8], **hold)
def missing(): return must(1, "/v1/query", metric="jobs", from_=seam, to=seam + G * 10 * MINUTE, step="5m")["series"][0]["missing"]
must(1, "/v1/write", {"runs": [run(k, j, hold="1m") for k in range(G + 1) for j in (0, 2)]}); before = missing()
must(1, "/v1/write", {"runs": [run(k, 1) for k in range(G)]}); after = missing()
spoilt = sum(a > b == 0 for a, b in zip(after, before))
finish(not spoilt, "`missing` never to grow", "%d, then %d; %d complete buckets turned incomplete" % (sum(before), sum(after), spoilt))
