"""A program writes over HTTP as docs/api.md shows: one epoch, no `hold` field, a reading each second. A new term shortens the hold from 10s to 5s
(CONTROL=1: it changes a label only). The program keeps to the new hold. After the seam it sends: readings 1-3 of the term; the third's number again,
stamped a second later; a run whose first reading is a rival; and a mark.
Right: the repeated number is refused and stored once (B3, W9), nothing of the refused run shows (W7, W10), and the acknowledged mark counts (W1)."""
from lib import *

c = Cluster()
t0 = now() // 1000 * 1000 - MINUTE
def post(path, body): return c.call(1, path, body)
def run(m, seq, at, values): return post("/v1/write", {"runs": [{"machine": m, "metric": "jobs", "seq": seq, "time": at, "values": values}]})
names = "twice", "refused", "mark"
need(post("/v1/machines", {"backdate": True, "machines": [{"name": m, "site": "ayr", "start": t0,
     "streams": {"jobs": {"period": "1s", "hold": "10s", "min": 0, "max": 100}}} for m in names]})[0] == 200, "a declaration failed")
seam = now() // 1000 * 1000 + 4000
n = (seam - t0) // 1000
change = {"labels": {"rack": "2"}} if CONTROL else {"streams": {"jobs": {"hold": "5s"}}}
need(post("/v1/machines", {"machines": [{"name": m, "term": 2, "since": seam, **change} for m in names]})[0] == 200, "the term was refused")
time.sleep(max(0, seam + 12000 - now()) / 1000)
for m in names: need(run(m, 1, t0, [1] * n)[0] == 200 and run(m, n + 1, seam, [1, 2, 3])[0] == 200, "a write failed")
def ask(m):
    a = c.call(2, "/v1/query", metric="jobs", match='{machine="%s"}' % m, over="sum", from_=seam, to=seam + 10000)[1]
    return a["stored"], a["series"][0]["observed"][0], a["missing"]
twice = run("twice", n + 3, seam + 3000, [3])
refused = run("refused", n + 3, seam + 2000, [50, 60, 70])
mark = post("/v1/write", {"marks": [{"machine": "mark", "metric": "jobs", "seq": n + 3, "through": seam + 10000}]})
say(short(twice[1], 150), "|", short(refused[1], 150), "|", mark)
got = dict(twice=(twice[0], *ask("twice")[:2]), refused=(refused[0], *ask("refused")[:2]), mark=(mark[0], ask("mark")[2]))
want = dict(twice=(422, 3, 6), refused=(422, 3, 6), mark=(200, 0))
finish(got == want, f"(status, stored, sum), and (status, missing) {want}", got)
