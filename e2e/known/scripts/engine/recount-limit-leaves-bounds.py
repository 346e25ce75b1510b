"""A meter has reported each second for two days, by turns 10^9 + 0.25 and -10^9. The sum of the past day is asked for each minute of the second.
All readings are stored, so every point must have equal bounds. CONTROL=1 asks for each hour."""
from lib import *

c, t0 = Cluster(), today() - 3 * DAY
c.declare([{'name': 'a', 'site': 'ayr', 'start': t0, 'streams': {'x': {'period': '1s', 'hold': '1s'}}}])
for day in range(2):
    c.write([{'machine': 'a', 'metric': 'x', 'seq': 1 + 86400 * day, 'time': t0 + day * DAY, 'values': [1e9 + .25, -1e9] * 43200}])
c.declare([{'name': name, 'site': 'ayr', 'start': t0, 'streams': {'y': {'period': '1m', 'hold': '1m'}}} for name in 'bcd'])
c.write([{'machine': name, 'metric': 'y', 'seq': 1, 'time': t0, 'values': [v, 0]} for name, v in zip('bcd', (1e17, 1, -1e17))])


def points(expr, from_, to, step):
    s = c.must('GET', c.path('/v1/eval', expr=expr, from_=from_, to=to, step=step))['series'][0]
    return [(float(lower), float(upper)) for lower, upper in zip(s['lower'], s['upper'])]


# Nodes allow for rounding once they know that all of them can.
wait_for(lambda: points('sum(y)', t0 + 1, t0 + 2, '1m') == [(1, 1)], 20, 'an exact sum')
got = points('sum(sum_over_time(x[1d]))', t0 + DAY + 500, t0 + 2 * DAY - 1000, '1h' if CONTROL else '1m')
need(all(lower <= 10800 <= upper for lower, upper in got), 'the bounds miss the sum')
wide = sum(lower != upper for lower, upper in got)
finish(not wide, 'equal bounds in all complete points', '%d of %d that differ' % (wide, len(got)))
