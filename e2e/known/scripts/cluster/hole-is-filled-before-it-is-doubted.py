"""A term has shortened a hold. A write without a hold has looked for its holes, and waits to declare them while the inventory has no
leader. Meanwhile a rival that states its hold fills them. CONTROL=1 sends the rival first. Right: `missing` never grows."""
from lib import *
c = Cluster(); t0 = now() // HOUR * HOUR - 5 * HOUR; seam = t0 + HOUR
def must(i, path, body=None, **q): return need(until(lambda: (r := c.call(i, path, body, **q))[0] == 200 and r[1], 20), path + " failed")
def run(value, **hold): return {"runs": [{"machine": "m", "metric": "jobs", "epoch": seam, "seq": 1, "time": seam, "step": "10m", "values": [value] * 2, **hold}]}
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": "m", "site": "ayr", "start": t0, "streams": {"jobs": {"period": "1m", "hold": "30m"}}}]})
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": "m", "term": 2, "since": seam, "streams": {"jobs": {"hold": "1m"}}}]})
leader = c.leader(); i = leader % 3 + 1
def ask(): return must(i, "/v1/query", metric="jobs", from_=seam, to=seam + 10 * MINUTE)["missing"]
def rival(): must(i, "/v1/write", run(8, hold="1m")); return ask()
if CONTROL: rival()
ask(); c.kill(leader)
refusal, before = together(lambda: c.call(i, "/v1/write", run(7)), lambda: time.sleep(.15) or rival())
need("conflict" in str(refusal), "the write without a hold got %s" % (refusal,))
after = ask()
finish(after <= before, "`missing` never to grow", "%d, then %d" % (before, after))
