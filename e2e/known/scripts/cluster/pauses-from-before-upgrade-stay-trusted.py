"""Under the release f8b9c46, term 2 shortens a hold from 6m to 1m, and a producer goes on reading every 4 minutes. Then the nodes are upgraded.
Right: the bounds of that time contain the true 8. CONTROL=1 writes the readings after the upgrade. Needs the repository's history."""
import lib
from lib import *
new, old = PROGRAM, os.environ.get("RELEASED", WORK + "/lacuna")
if not os.path.exists(old):
    subprocess.run(["tar", "-x", "-C", WORK], input=subprocess.run(["git", "archive", "f8b9c46"], capture_output=True, check=True).stdout, check=True)
    subprocess.run(["go", "-C", WORK, "build", "-o", old, "./cmd/lacuna"], check=True)
lib.PROGRAM = old
c = Cluster(); t0 = now() // HOUR * HOUR - 5 * HOUR; seam = t0 + HOUR; times = list(range(t0, seam + 2 * HOUR, 4 * MINUTE))
def must(path, body): need(until(lambda: c.call(1, path, body)[0] == 200, 20), path + " failed")
def write(): must("/v1/write", {"runs": [{"machine": "m", "metric": "jobs", "seq": 1, "times": times, "values": [8] * len(times)}]})
must("/v1/machines", {"backdate": True, "machines": [{"name": "m", "site": "ayr", "start": t0, "streams": {"jobs": {"period": "1m", "hold": "6m", "min": 0, "max": 64}}}]})
must("/v1/machines", {"backdate": True, "machines": [{"name": "m", "term": 2, "since": seam, "streams": {"jobs": {"hold": "1m"}}}]})
if not CONTROL: write()
lib.PROGRAM = new
for i in c.founders: c.stop(i); c.start(i); need(c.wait(c.founders, 40), f"n{i} did not return")
need(until(lambda: any("switching features on" in c.log(i) for i in c.founders), 30), "the upgrade did not end"); c.changes(1, 1)
if CONTROL: write()
r = c.call(1, "/v1/query", metric="jobs", from_=seam + 20 * MINUTE, to=seam + 80 * MINUTE)[1]; s = r["series"][0]
finish(s["lower"][0] <= 8 <= s["upper"][0], "bounds around 8", "%s to %s, complete=%s" % (s["lower"][0], s["upper"][0], r["complete"]))
