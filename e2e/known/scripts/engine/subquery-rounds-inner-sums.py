"""One machine reports 10^17 and then -10^17, and another 1 both times. So the totals are 10^17 + 1 and -10^17 + 1, which add up to 2.
The sum and the mean of a subquery with a named resolution must have bounds that contain 2 and 1. CONTROL=1 sends 1,000 for 10^17."""
from lib import *

c, t0, big = Cluster(), today() - 2 * DAY, 1000 if CONTROL else 1e17
values = {'a': [big, -big], 'b': [1, 1]}
c.declare([{'name': name, 'site': 'ayr', 'start': t0, 'streams': {'x': {'period': '1m', 'hold': '1m'}}} for name in values])
c.write([{'machine': name, 'metric': 'x', 'seq': 1, 'time': t0, 'values': v} for name, v in values.items()])


def point(expr):
    a = c.must('GET', c.path('/v1/eval', expr=expr, from_=t0 + MINUTE + 1, to=t0 + MINUTE + 2, step='1m'))
    need(len(a['series']) == 1, '%s has no series' % expr)
    return tuple(float(a['series'][0][k][0]) for k in ('lower', 'upper'))


# Nodes allow for rounding once they know that all of them can.
wait_for(lambda: point('sum(sum_over_time(x[2m]))') == (2, 2), 20, 'an exact sum without a subquery')
got = {truth: point('%s_over_time(sum(x)[2m:1m])' % over) for over, truth in (('sum', 2), ('avg', 1))}
finish(all(lower <= truth <= upper for truth, (lower, upper) in got.items()), 'a sum of 2 and a mean of 1',
       '%g to %g, and %g to %g' % (got[2] + got[1]))
