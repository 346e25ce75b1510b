"""Three machines have means of 1/3, 2/3 and -1, which add up to 0. Each is rounded before they are added, which leaves -6e-17.
Right: `sum(avg_over_time(x[3m])) < 0` is not certain. CONTROL=1 gives them 1, 2 and -3, which need no rounding."""
from lib import *

c, t0, scale = Cluster(), today() - DAY, 3 if CONTROL else 1
readings = {'a': [1, 0, 0], 'b': [1, 1, 0], 'c': [-1, -1, -1]}
c.declare([{'name': m, 'site': 'ayr', 'start': t0, 'streams': {'x': {'period': '1m', 'hold': '1m'}}} for m in readings])
c.write([{'machine': m, 'metric': 'x', 'seq': 1, 'time': t0, 'values': [scale * v for v in values]} for m, values in readings.items()])
ask = lambda expr: c.must('GET', c.path('/v1/eval', expr=expr, time=t0 + 150 * SECOND))['series']
need(float(ask('sum(count_over_time(x[3m]))')[0]['value'][0]) == 9, 'the window lacks readings')
certain = [s['value'][0] for s in ask('sum(avg_over_time(x[3m])) < 0') if s['presence'][0] == 'certain']
finish(not certain, 'that a sum of 0 is not certainly below 0', 'a certain %s' % certain[0] if certain else 'that')
