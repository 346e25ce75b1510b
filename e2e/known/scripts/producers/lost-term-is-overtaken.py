"""An administrator labels the 200 machines of a relay gpu=l4, and the relay takes samples without a link. The cluster is restored from
before that change, and the machines are labelled gpu=h100. The relay has a write token. It is killed, and so is a node, on the way.
Right: newer samples are saved at once, and all the unsaved ones count under gpu=l4."""
from lib import *

names = ["n%d" % i for i in range(200)]
c = Cluster(tls=True)
t = floor(now()) - 60_000
c.must("/v1/machines", {"backdate": True, "machines": [
    {"name": n, "site": SITE, "start": t, "streams": {"jobs": {"period": "1s", "hold": "1s", "min": 0, "max": 64}}} for n in names]})
c.do("backup", path("backup"))
c.must("/v1/machines", {"backdate": True, "machines": [{"name": n, "term": 2, "since": t + 10_000, "labels": {"gpu": "l4"}} for n in names]})


def send(begin, end): r.send(*[series(n, steady(begin, end, 1000, 8)) for n in names])
def stored(gpu, begin, end):
    want = len(names) * (end - begin) // 1000
    a = c.settled("jobs", begin, end, lambda a: a["stored"] == want, 30, match='{gpu="%s"}' % gpu)
    if a["stored"] != want or not a.holds(8 * len(names)): finish(False, "%d readings under %s" % (want, gpu), a)
    return a


r = Relay(c.flags(token=c.write_token()))
send(t + 10_000, t + 20_000)
stored("l4", t + 10_000, t + 20_000)
c.stop()
send(t + 20_000, t + 50_000)
stop(r.process)
c = Cluster(tls=True, name="next")
c.do("restore", path("backup"))
c.do("machines", "vouch", "--yes")
c.must("/v1/machines", {"backdate": True, "machines": [{"name": n, "term": 2, "since": t + 50_000, "labels": {"gpu": "h100"}} for n in names]})
flags = c.flags(token=c.write_token())
r = Relay(flags)
send(t + 50_000, t + 55_000)
stored("h100", t + 50_000, t + 55_000)
stop(r.process, signal.SIGKILL)
r = Relay(flags)
stop(c.nodes[2], signal.SIGKILL)
finish(True, "all readings under l4", stored("l4", t + 20_000, t + 50_000))
