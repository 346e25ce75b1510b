"""A program sets the retention to 2d over plain HTTP, without a ticket, while its link stalls. It gives up, and the operator sets 20d.
The link returns, and delivers the old request. Right: the later decision stands, and all 10 days stay.
CONTROL=1 has the request arrive before the operator's, and ask for 30d."""
from lib import *

c = Cluster()
start = today() - 10 * DAY
c.declare(machine("m1", start, period="1h"))
c.write(run("m1", 1, start, 240))
hold, answered = Hold("/v1/retention"), threading.Event()
Gate(BASE + 80, c.port(1), before=hold, after=lambda *_: answered.set())
program = http.client.HTTPConnection("127.0.0.1", BASE + 80)
program.request("POST", "/v1/retention", json.dumps({"retention": "30d" if CONTROL else "2d", "confirm": True}))
need(hold.reached.wait(10), "no request was sent")
program.close()


def deliver():
    hold.release()
    need(answered.wait(20), "the request got no reply")


if CONTROL: deliver()
status, said = c.cli("retention", "set", "20d", "--yes", urls=[0])
need(status == 0 and c.must(0, "/v1/cluster")["retention"] == "20d", said)
deliver()
until(lambda: c.must(0, "/v1/cluster").get("horizon", 0) > start, 4, 0.2)
retention = c.must(0, "/v1/cluster")["retention"]
status, r = c.call(0, "/v1/query", metric="jobs", from_=start, to=today(), over="count")
got = r["stored"] if status == 200 else f"{status} {r['error']['code']}"
finish(retention != "20d" or got != 240, "a retention of 20d and 240 readings", f"{retention} and {got}")
