"""All nodes reboot with clocks a day ahead, which stay so for over 30 s, and a producer with the same clock sends one reading.
Then the clocks are set right. Right: the machine's true readings are saved without an operator. CONTROL=1 leaves the clocks alone.
Each node's clock is moved in its own vDSO, so this needs Linux on x86-64."""
from lib import *

c = Cluster()
start = history(c)
time.sleep(1)
restart(c, 0 if CONTROL else 86400, reboot=True)
wrong = now() // 1000 * 1000 + DAY
taken = until(lambda: c.call(0, "/v1/write", {"runs": [run("m1", 3001, wrong, 1)]})[0] == 200, 3 if CONTROL else 36, 0.2)
restart(c, 0)
t, last = now() // 1000 * 1000, []


def write():
    last[:] = c.call(0, "/v1/write", {"runs": [run("m1", 1, t, 1, epoch=t)]})
    return last[0] == 200


saved = until(write, 20 if CONTROL or not taken else 3, 0.5)
got = f"{last[0]} {str(last[1])[:170]}; tomorrow's was {'taken' if taken else 'not taken'}"
if not saved:
    need("lacuna machines reset" in str(last[1]), f"the refusal names no step: {last}")
    for step in ("clock", "confirm"), ("machines", "reset", "m1"): need((done := c.cli(*step, "--yes"))[0] == 0, done)
    t = now() // 1000 * 1000 + 2000
    need(until(write, 20, 0.5) and len(c.times("m1", "jobs", start, wrong + HOUR)) == 3001, f"the reset did not help: {last}")
    c.must(0, "/v1/machines", {"machines": [{"name": "m2", "site": "ayr", "streams": {"jobs": {"period": "1s"}}}]})
finish(not saved, "that a true reading is saved", got)
