"""Two machines of one site report 1,000 and 10^-14, and one of another site 1,000. The difference of the sites' totals must have bounds
that contain 10^-14. CONTROL=1 sends 1,000.1 for 1,000."""
from lib import *

c, t0, large = Cluster(), today() - 2 * DAY, 1000.1 if CONTROL else 1000
values = {'a1': large, 'a2': 1e-14, 'b1': large}
c.declare([{'name': name, 'site': name[0], 'start': t0, 'streams': {'x': {'period': '1m', 'hold': '1m'}}} for name in values])
c.write([{'machine': name, 'metric': 'x', 'seq': 1, 'time': t0, 'values': [v]} for name, v in values.items()])
s = c.must('GET', c.path('/v1/eval', expr='sum(x{site="a"}) - sum(x{site="b"})', from_=t0 + 1, to=t0 + 2, step='1m'))['series'][0]
lower, upper = float(s['lower'][0]), float(s['upper'][0])
finish(lower <= 1e-14 <= upper, 'bounds around 1e-14', '%g to %g' % (lower, upper))
