"""Two sites have complete totals of 5 * 10^12, and one is greater by 20. A rule that asks whether it is certainly greater by over 10 must
fire, with a value over 10. CONTROL=1 has totals of 500."""
from lib import *

c, t0, large = Cluster(), today() - 2 * DAY, 500 if CONTROL else 5e12
values = {'a1': large, 'a2': 20, 'b1': large, 'b2': 0}
c.declare([{'name': name, 'site': name[0], 'start': t0, 'streams': {'x': {'period': '1m', 'hold': '1m'}}} for name in values])
c.write([{'machine': name, 'metric': 'x', 'seq': 1, 'time': t0, 'values': [v]} for name, v in values.items()])
rule = 'sum(x{site="a",__lacuna__="lower"}) - sum(x{site="b",__lacuna__="lower"}) > 10'
fired = [float(s['value'][1]) for s in c.must('GET', c.path('/api/v1/query', query=rule, time=t0 // 1000 + 1))['data']['result']]
finish(len(fired) == 1 and 10 < fired[0] <= 20, 'an alert with a value over 10', 'the value %g' % fired[0] if fired else 'no alert')
