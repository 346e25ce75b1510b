"""Two sites have totals of 5 * 10^12, and the last reading of one makes it greater by 20. Bounds of their difference, filtered or clamped,
must not move outwards when that reading comes. CONTROL=1 has totals of 500."""
from lib import *

c, t0, large = Cluster(), today() - 2 * DAY, 500 if CONTROL else 5e12
values = {'a1': large, 'b1': large, 'b2': 0, 'a2': 20}
c.declare([{'name': name, 'site': name[0], 'start': t0, 'streams': {'x': {'period': '1m', 'hold': '1m', 'min': 0, 'max': max(v, 1000)}}}
           for name, v in values.items()])
runs = [{'machine': name, 'metric': 'x', 'seq': 1, 'time': t0, 'values': [v]} for name, v in values.items()]
seen = {'D > 10': [], 'clamp_min(D, 10.3)': []}
for batch in runs[:-1], runs[-1:]:
    c.write(batch)
    for e, lowers in seen.items():
        expr = e.replace('D', 'sum(x{site="a"}) - sum(x{site="b"})')
        lowers.append(float(c.must('GET', c.path('/v1/eval', expr=expr, from_=t0 + 1, to=t0 + 2, step='1m'))['series'][0]['lower'][0]))
fell = ['%s from %g to %g' % (e, before, after) for e, (before, after) in seen.items() if after < before]
finish(not fell, 'lower bounds that never fall', ', and '.join(fell) or 'those')
