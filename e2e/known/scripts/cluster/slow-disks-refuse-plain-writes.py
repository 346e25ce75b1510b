"""Three nodes. A term has shortened a hold, and the time is `unaware` already. One node is dead (SECOND=slow: slow too), and another's fsync takes SLOW seconds.
Producers with and without a hold write at the sound node, at random moments. Right: both kinds are saved. CONTROL=1 gives every write its hold."""
from lib import *
import collections, random
c = Cluster(); ALL = [1, 2, 3]; t0 = now() // DAY * DAY - 3 * DAY; seam = t0 + HOUR; S = int(os.environ.get("SITES", 1)); names = [k + str(i) for i in range(20) for k in "ph"]
def must(i, path, body=None, **q): return need(until(lambda: (r := c.call(i, path, body, **q))[0] == 200 and r[1], 30), path + " failed")
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": m, "site": "s%d" % (int(m[1:]) % S), "start": t0, "streams": {"jobs": {"period": "1m", "hold": "30m", "min": 0, "max": 8}}} for m in names]})
must(1, "/v1/machines", {"backdate": True, "machines": [{"name": m, "term": 2, "since": seam, "streams": {"jobs": {"hold": "1m"}}} for m in names]})
c.call(1, "/v1/machines", {"backdate": True, "machines": [{"name": m, "unaware": {"jobs": [{"from": seam, "to": seam + 2 * DAY}]}} for m in names]})
sound = c.leader(); victims = [i for i in ALL if i != sound]; got = collections.defaultdict(list); time.sleep(1)
if os.environ.get("SECOND") != "slow": c.kill(victims.pop())
for v in victims: c.inject(v, "fsync,fdatasync:delay_enter=%d" % (float(os.environ.get("SLOW", 4)) * 1e6))
def write(m, n, at):
    time.sleep(at); t = time.time()
    run = dict(machine=m, metric="jobs", epoch=seam, seq=n + 1, time=seam + n * MINUTE, values=[8]) | ({"hold": "1m"} if m[0] == "h" and not os.environ.get("NO_HOLD") or CONTROL else {})
    got[m[0]].append((*c.call(sound, "/v1/write", {"runs": [run]}, timeout=30), time.time() - t))
def ask(at):
    time.sleep(at); t = time.time(); got["q"].append((*c.call(sound, "/v1/query", metric="jobs", match='{site="s0"}', from_=seam, to=seam + HOUR, timeout=30), time.time() - t))
together(*[lambda m=m, n=n: write(m, n, (n + random.random()) * 5) for m in names for n in range(4)], *[lambda k=k: ask(k) for k in range(20)])
for k in "hpq": say(k, dict(collections.Counter(x[0] for x in got[k])), "median %.1f s" % sorted(x[2] for x in got[k])[len(got[k]) // 2], next((short(x[1], 300) for x in got[k] if x[0] != 200), ""))
bad = lambda k: sum(x[0] != 200 for x in got[k]); need(not bad("h"), "writes with a hold fail too")
finish(not bad("p"), "writes without a hold to be saved like the others", "%d of 80 failed, and none of 80 with a hold" % bad("p"))
