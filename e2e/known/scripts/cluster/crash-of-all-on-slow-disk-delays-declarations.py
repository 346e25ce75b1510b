"""One node's disk stalls for 5 s while it records the time. Soon afterwards all nodes crash, and start again at once.
Right: a machine can be declared once they are ready. CONTROL=1 crashes that node alone. Needs strace."""
from lib import *
c = Cluster()
def lease():
    record = json.loads(open(c.data(1) + "/inventory/clock").readline())
    return (record.get("leased", 0) - record["time"]) / 1e6
end = c.inject(1, "fsync,fdatasync:delay_enter=2500000")
need(until(lambda: os.path.exists(c.data(1) + "/inventory/clock") and lease() > 12, 30), "the lease did not grow")
end()
crashing = [1] if CONTROL else [1, 2, 3]
c.kill(*crashing); c.start(*crashing); need(c.wait([1, 2, 3], 30), "the nodes did not return")
status, reply = c.try_declare(1)
need(until(c.declarable, 40, 0.5), "the stop has not ended by itself")
finish(status == 200, "a declaration to be saved", "%d %s" % (status, short(reply)))
