"""One follower of three is cut off, and an administrator declares a `former_hold`. A producer sends that node an 8 every ten minutes without a hold, and gets
503. The link heals, and the producer sends the write again. No node fails. Right: the bounds hold 8. CONTROL=1 sends nothing during the cut."""
from lib import *
c = Cluster(links=True); t0 = now() // HOUR * HOUR - 9 * HOUR; names = [f"m{i}" for i in range(10)]
leader = c.leader(); stale = (leader + 1) % 3
c.declare(*[{"name": m, "site": m, "start": t0, "streams": {"jobs": {"period": "1m", "hold": "1m", "min": 0, "max": 8}}} for m in names], node=stale)
def write(m): return {"runs": [run(m, 1, t0, 7, epoch=t0, step="10m")]}
time.sleep(2)
for link in c.links_of(stale): link.cut()
c.declare(*[{"name": m, "streams": {"jobs": {"former_hold": "30m"}}} for m in names], node=leader)
time.sleep(float(os.environ.get("AFTER", 0)))
if not CONTROL: print("during the cut:", {(s, str(r)[:150]) for s, r in [x.get() for x in [background(c.call, stale, "/v1/write", write(m), timeout=40) for m in names]]})
for link in c.links_of(stale): link.heal()
time.sleep(3); need(c.wait(range(3), 60), "the node did not return"); wrong = []
for m in names:
    c.must(stale, "/v1/write", write(m))
    a = c.must(leader, "/v1/query", metric="jobs", match='{machine="%s"}' % m, from_=t0, to=t0 + HOUR); s = a["series"][0]
    if float(s["upper"][0]) < 8: wrong.append(f"[{s['lower'][0]} .. {s['upper'][0]}], complete={a['complete']}")
finish(wrong, "bounds around 8", f"{wrong[:1]} for {len(wrong)} of {len(names)} machines")
