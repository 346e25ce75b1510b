"""Three machines report 1e17, 1 and 1e17, and nothing is missing. A PromQL expression negates the last and adds them up.
Right: the bounds of that sum contain 1. CONTROL=1 sends 1000 in place of the large values."""
from lib import *

c, t0 = Cluster(), today() - 2 * DAY
large = 1e3 if CONTROL else 1e17
values = {'a': large, 'b': 1, 'c': large}
c.declare([{'name': name, 'site': 'ayr', 'start': t0, 'streams': {'x': {'period': '30s', 'hold': '30s'}}} for name in values])
c.write([{'machine': name, 'metric': 'x', 'seq': 1, 'time': t0, 'values': [v] * 4} for name, v in values.items()])
expression = 'sum(x{machine!="c"} or -x{machine="c"})'
a = c.must('GET', c.path('/v1/eval', expr=expression, time=t0 + MINUTE))
lower, upper = (float(a['series'][0][bound][0]) for bound in ('lower', 'upper'))
finish(lower <= 1 <= upper, 'bounds that contain 1', '%s answer with bounds %g to %g' % ('an exact' if a['exact'] else 'an inexact', lower, upper))
