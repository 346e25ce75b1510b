"""While a node is paused, an administrator declares a `former_hold`. The node then gets an 8 every ten minutes without a hold, and is killed
just after it goes on. The producer sends the write again, to another node. Right: the bounds hold 8. CONTROL=1 does not kill the node."""
from lib import *
c = Cluster(); t0 = now() // HOUR * HOUR - 9 * HOUR; names = ["m%d" % i for i in range(40)]
def must(i, path, body=None, **q): return need(until(lambda: (r := c.call(i, path, body, **q))[0] == 200 and r[1], 30), path + " failed")
def write(m): return {"runs": [dict(machine=m, metric="jobs", epoch=t0, seq=1, time=t0, step="10m", values=[8] * 7)]}
wrong = []
for attempt, delay in enumerate((.005, .01, .02, .04)):
    leader = c.leader(); stale = leader % 3 + 1; own = ["%s-%d" % (m, attempt) for m in names]
    must(stale, "/v1/machines", {"backdate": True, "machines": [{"name": m, "site": m, "start": t0, "streams": {"jobs": {"period": "1m", "hold": "1m", "min": 0, "max": 8}}} for m in own]})
    links = [http.client.HTTPConnection("127.0.0.1", BASE + stale, timeout=20) for _ in own]
    for link in links: link.request("GET", "/v1/ready"); link.getresponse().read()
    c.send(signal.SIGSTOP, stale); time.sleep(6)
    must(leader, "/v1/machines", {"backdate": True, "machines": [{"name": m, "streams": {"jobs": {"former_hold": "30m"}}} for m in own]})
    for m, link in zip(own, links): link.request("POST", "/v1/write", json.dumps(write(m)), {"Content-Type": "application/json"})
    c.send(signal.SIGCONT, stale); time.sleep(3 if CONTROL else delay)
    if not CONTROL: c.kill(stale); c.start(stale); need(c.wait([stale], 60), "it did not return")
    for m in own:
        must(leader, "/v1/write", write(m))
        s = must(leader, "/v1/query", metric="jobs", match='{machine="%s"}' % m, from_=t0, to=t0 + HOUR)["series"][0]
        if float(s["upper"][0]) < 8: wrong.append("[%s .. %s]" % (s["lower"][0], s["upper"][0]))
    if wrong: break
finish(not wrong, "bounds around 8", "%s, for %d of %d machines" % (wrong[:1], len(wrong), len(names)))
