"""No crash. Two of three clocks step back by 1 s (BACK) while machines with a period of 100 ms are declared. Right (docs/time.md): `missing` for a
range that was answered does not grow. CONTROL=1 leaves the clocks alone."""
from lib import *
c = Cluster(); time.sleep(2); L = c.leader()
def new(name): return {"machines": [{k: v for k, v in machine(name, 0, period="100ms").items() if k != "start"}]}
c.must(0, "/v1/machines", new("old")); time.sleep(3); t = now() // 100 * 100
ask = lambda: c.must(L, "/v1/query", metric="jobs", from_=t - 2000, to=t, over="count")["missing"]
before = ask()
for i in range(3):
    if i != L and not CONTROL: c.freeze(i), time.sleep(.01), shift_clock(c.p[i], -int(os.environ.get("BACK", 1))), c.thaw(i)
for n in range(10): c.call(L, "/v1/machines", new(f"new{n}")); time.sleep(.05)
time.sleep(3); after = ask()
finish(after > before, f"`missing` to stay {before}", after)
