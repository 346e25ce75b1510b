"""A term has shortened a hold from 30m to 1m. A producer that states its hold leaves a gap of two readings in an hour. One of them then
arrives without a hold (CONTROL=1: with it). For a fixed past range `missing` must never grow."""
from lib import *

c, t0 = Cluster(), today() - 2 * DAY
seam = t0 + HOUR
c.declare([{'name': 'm', 'site': 'ayr', 'start': t0, 'streams': {'jobs': {'period': '1m', 'hold': '30m'}}}])
c.declare([{'name': 'm', 'term': 2, 'since': seam, 'streams': {'jobs': {'hold': '1m'}}}])
reading = lambda seq, minute, **hold: dict(machine='m', metric='jobs', epoch=seam, seq=seq, time=seam + minute * MINUTE, values=[8], **hold)
ask = lambda: c.query(metric='jobs', from_=seam, to=seam + HOUR)['missing']
c.write([reading(1, 0, hold='1m'), reading(4, 60, hold='1m')])
before = ask()
c.write([reading(2, 20, hold='1m') if CONTROL else reading(2, 20)])
after = ask()
finish(after <= before, '`missing` never to grow', '%d, then %d' % (before, after))
