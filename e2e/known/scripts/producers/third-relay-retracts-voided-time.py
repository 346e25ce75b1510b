"""A relay of the third version sends stored samples again, into time that is voided. It knows no voids, and retracts them.
Right: nothing is retracted. CONTROL=1: the relay is of this version."""
import lib
from lib import *

c = Cluster()
begin = floor(now()) - 60000
samples = series("n1", steady(begin, begin + 40000, 1000, 8))
if not CONTROL: lib.PROGRAM = need(os.environ.get("THIRD"), "THIRD must name the program of the third version")
relay = Relay(c.flags())
lib.PROGRAM = PROGRAM
relay.take(samples)
need(c.reaches("jobs", begin + 39000), "nothing was stored")
utc = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t / 1000))
c.do("machines", "void", "n1", "--from", utc(begin + 10000), "--to", utc(begin + 30000), "--reason", "a mistake", "--yes")
relay.take(samples)
retracted = until(lambda: [m["retracted"] for m in c.machines() if m.get("retracted")], 10 if CONTROL else 30)
finish(not retracted, "no retraction", "retracted time" if retracted else "none")
