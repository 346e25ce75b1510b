"""A target's label changed 20 minutes ago, and the hour is copied. A new relay then gets the sender's backlog from before that change.
Every scrape is stored, but the relay makes tails for its own. Right: totals stay complete. With CONTROL=1 the label never changes."""
from lib import *

c, begin = Cluster(), now() // MINUTE * MINUTE - HOUR
at = lambda minutes: begin + minutes * MINUTE
h = History().scrapes('wn2:9100', at(0), at(40), load1(10), rack='r2' if CONTROL else 'r1').scrapes('wn2:9100', at(40), at(60), load1(10), rack='r2')
need(c.copy(Prometheus(c, h), *SERIES).returncode == 0, 'the copy')
relay = Relay(c, *SERIES)
for minute in range(30, 60, 10):
    relay.send(h, at(minute), at(minute + 10))
    time.sleep(3)
c.run('machines', 'admit', '--yes')
time.sleep(3)
cell = c.cell('node_load1', at(32), at(50))
need(cell.holds(10), 'the bounds hold the truth: %s' % cell)
finish(cell.complete, 'expected a complete 10; got %s' % cell)
