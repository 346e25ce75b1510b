"""A term has shortened a hold from 30m to 1m. One reading comes without a hold (CONTROL=1: with it). A producer that states its hold then
takes over in a new epoch, and its machine is off between two readings. Right: that time is complete."""
from lib import *

c, t0 = Cluster(), today() - 2 * DAY
seam = t0 + HOUR
c.declare([{'name': 'm', 'site': 'ayr', 'start': t0, 'streams': {'jobs': {'period': '1m', 'hold': '30m'}}}])
c.declare([{'name': 'm', 'term': 2, 'since': seam, 'streams': {'jobs': {'hold': '1m'}}}])
run = lambda minute, values, **more: dict(machine='m', metric='jobs', epoch=seam + minute * MINUTE, seq=1, time=seam + minute * MINUTE, values=values, **more)
c.write([run(0, [8], hold='1m') if CONTROL else run(0, [8])])
c.write([run(5, [8, 8], hold='1m', step='10m')])
a = c.query(metric='jobs', from_=seam + 5 * MINUTE, to=seam + 15 * MINUTE)
finish(a['complete'], 'a complete answer', '%d missing' % a['missing'])
