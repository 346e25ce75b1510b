"""Real vmalert has `jobs > 5` firing at /certain for a machine that is in breach all the time. Somebody imports one hour of last week for
another machine, with a longer period. The alert resolves, and stays so for that source's lag (2 minutes here), although the breach is
certain throughout. The import's StartSaid makes the rule stand still. CONTROL=1 imports another metric."""
from lib import *


def check():
    c, t0 = Cluster("c"), now() // MINUTE * MINUTE - 20 * MINUTE
    c.declare({"name": "n1", "site": "ayr", "start": t0, "streams": {"jobs": stream("1s")}})

    def feed(n=0):
        while not time.sleep(.2):
            m = (now() - t0) // SECOND + 1
            if m > n and c.ask("/v1/write", {"runs": [dict(machine="n1", metric="jobs", seq=n + 1, time=t0 + n * SECOND, values=[9] * (m - n))]})[0] == 200:
                n = m
    threading.Thread(target=feed, daemon=True).start()
    with open(path("rules.yml"), "w") as f:
        f.write("groups:\n- name: g\n  interval: 1s\n  rules:\n  - alert: Busy\n    expr: jobs > 5\n    for: 2s\n")
    time.sleep(8)
    start(["vmalert", "-datasource.url", c.url(0) + "/certain", "-rule", path("rules.yml"), "-notifier.url", "http://127.0.0.1:%d" % (BASE + 21),
           "-httpListenAddr", "127.0.0.1:%d" % (BASE + 20)], "vmalert.log")
    fires = lambda: "firing" in str(c.ask("/api/v1/alerts", node=20)[1])
    if not until(None, fires, 20):
        raise Setup("no alert: " + open(path("vmalert.log")).read()[-400:])
    with open(path("old.csv"), "w") as f:
        f.write("time,host,value\n" + "".join("%d,old,1\n" % t for t in range(t0 - 7 * DAY, t0 - 7 * DAY + HOUR, MINUTE)))
    c.do("import", path("old.csv"), "--metric", "other" if CONTROL else "jobs", "--site", "ayr", "--machine-column", "host", "--period", "1m", "--min", 0, "--max", 64)
    seen = [time.sleep(1) or fires() for _ in range(20)]
    return all(seen), "expected the alert to go on; it was firing in %d of 20 seconds" % sum(seen)


run(check)
