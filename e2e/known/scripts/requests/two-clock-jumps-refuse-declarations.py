"""A follower's clock jumps by 20 hours, and then the leader's, while the third node, whose clock is right, pauses for 0.6 s.
Right: declarations wait at most. CONTROL=1 moves the clocks by nothing."""
from lib import *

c = Cluster()
t, leader = now() // 1000 * 1000, c.leader()
wrong, right = (i for i in range(3) if i != leader)


def jump(i):
    c.freeze(i), time.sleep(0.05), shift_clock(c.p[i], 0 if CONTROL else 20 * 3600), c.thaw(i)


jump(wrong)
time.sleep(1)
c.freeze(right), time.sleep(0.05), jump(leader)
asked = []
for n in range(5):
    time.sleep(0.1)
    asked.append(background(c.call, leader, "/v1/machines", {"machines": [machine(f"m{n}", t)]}))
c.thaw(right)
refused = [r for a in asked if (r := a.get())[0] == 503 and "clocks say" in str(r[1])]
finish(bool(refused), "no 503 while a clock is right", f"{len(refused)} refusals {refused[:1]}")
