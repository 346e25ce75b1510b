#!/usr/bin/env python3
"""A site's write token has used up its streams. Its relay gets a second machine with 8 jobs, which is refused, and totals rightly get 422.
The relay is off for a minute, and its sender comes back 3 s after it. At its start the relay tells the archive that the refused readings have ended,
and does not correct that when more come. Totals are then complete without the machine. That lasts a minute. CONTROL=1 leaves the relay on. It takes 90 s."""
from lib import *

c, token = small_cluster()
start = lambda: Relay(c.flags(token=token))
relay, machines = start(), ["n1"]
make = lambda t: [series(m, [(t, 8)]) for m in machines]
sender = Scraper(relay, make)
need(c.reaches("jobs", now() + 1000), "the relay stored nothing")
use_up(c, token)
machines.append("n2")
need(in_doubt(c, "jobs"), "the refusal left no doubt")
sender.stop()
if not CONTROL: relay.stop(); time.sleep(63); relay = start()
time.sleep(3)
Scraper(relay, make)
begin = floor(now()) + 8000
need(c.reaches("jobs", begin + 5000), "the relay stored nothing more")
a = ask_or_refusal(c, "jobs", begin, begin + 3000)
if os.environ.get("LONG"): print("refused again after", until(lambda: not ask_or_refusal(c, "jobs", begin, begin + 3000), 90), now() - begin + 8000)
finish(not a or a.holds(16), "a refusal, or bounds around 16", a or "a refusal")
