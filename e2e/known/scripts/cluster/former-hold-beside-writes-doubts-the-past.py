"""No fault. 16 machines have 8 hours of true pauses, which an answer calls complete. Their producer gives no hold, and only repeats its last saved
reading (MODE=new: sends the next one). Meanwhile an administrator declares a `former_hold`. Right (docs/terms.md: "A former hold alone doubts none",
"A repeat of saved facts declares nothing", "all that was no hole" stays complete): the answer stands. CONTROL=1 keeps the declaration apart from the writes."""
from lib import *
c = Cluster(); t0 = now() // HOUR * HOUR - 20 * HOUR; names = ["m%d" % i for i in range(16)]; NEW = os.environ.get("MODE") == "new"
def must(i, path, body=None, **q): return need(until(lambda: (r := c.call(i, path, body, **q))[0] == 200 and r[1], 30), path + " failed")
def run(m, seq, at, n): return dict(machine=m, metric="jobs", epoch=t0, seq=seq, time=at, step="10m" if n > 1 else "1m", values=[8] * n)
spoilt = []
for attempt in range(int(os.environ.get("TRIES", 10))):
    own = ["%s-%d" % (m, attempt) for m in names]; stop = threading.Event(); gate = threading.Event(); gate.set()
    must(1, "/v1/machines", {"backdate": True, "machines": [{"name": m, "site": m, "labels": {"try": str(attempt)}, "start": t0, "streams": {"jobs": {"period": "1m", "hold": "1m", "min": 0, "max": 8}}} for m in own]})
    must(1, "/v1/write", {"runs": [run(m, 1, t0, 55) | {"hold": "1m"} for m in own]})
    def ask(): return must(1, "/v1/query", metric="jobs", match='{try="%d"}' % attempt, from_=t0, to=t0 + 8 * HOUR, step="8h")
    before = ask(); need(before["complete"], "the first answer is not complete")
    def producer(k):
        n = 0
        while not stop.is_set():
            gate.wait(); n += NEW
            must(k % 3 + 1, "/v1/write", {"runs": [run(m, 55 + n, t0 + 9 * HOUR + n * MINUTE, 1) for m in own[k::4]]}); time.sleep(.02)
    def admin():
        time.sleep(.3)
        if CONTROL: gate.clear(); time.sleep(.3)
        must(1, "/v1/machines", {"backdate": True, "machines": [{"name": m, "streams": {"jobs": {"former_hold": "30m"}}} for m in own]})
        if CONTROL: time.sleep(.3); gate.set()
        time.sleep(.5); stop.set()
    together(admin, *[lambda k=k: producer(k) for k in range(4)])
    after = ask(); s = after["series"][0]
    if not after["complete"]: spoilt.append("%s -> [%s .. %s], %s" % (before["series"][0]["lower"][0], s["lower"][0], s["upper"][0], short(after)))
finish(not spoilt, "the past to stay complete", "%d of %d tries spoilt %s" % (len(spoilt), attempt + 1, spoilt[:1]))
