"""A machine with a hold of 10 periods dies, is relabelled an hour later, and is then retired `--at last`. The bounds must
move by at least `upper_falls`, and nothing of it is unknown any more. CONTROL=1: a hold of one period."""
from lib import *
def main():
    c = Cluster()
    t0 = now() // HOUR * HOUR - 6 * HOUR
    c.declare(machine("m", "ayr", t0, {"jobs": stream(hold="30s" if CONTROL else "5m")}))
    c.write(readings("m", "jobs", 1, t0, [8] * 120))
    c.declare({"name": "m", "term": 2, "since": t0 + 2 * HOUR, "labels": {"rack": "7"}})
    q = dict(metric="jobs", from_=t0, to=t0 + 3 * HOUR)
    before = c.ask("/v1/query", **q)["series"][0]["upper"][0]
    promised = c.ask("/v1/availability", silent_for="1h", **q)["silent"][0]["upper_falls"]
    r = c.command("machines", "retire", "m", "--at", "last", "--yes")
    need(r.returncode == 0, r.stdout + r.stderr)
    after = c.ask("/v1/query", detail="holes", **q)
    print(after)
    r = c.command("machines", "close", "m", "--from", str(t0), "--yes")
    print(r.stdout, r.stderr, "complete after close:", c.ask("/v1/query", **q)["complete"])
    fell = before - after["series"][0]["upper"][0]
    return fell >= promised - 1e-9 and after["complete"], f"upper fell by {fell:.3f}, promised {promised:.3f}; complete: {after['complete']}"
run(main)
