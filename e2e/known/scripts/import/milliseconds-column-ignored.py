"""A file has each row's second in one column, and its milliseconds in another, headed ms.
Right: each row is at its true time, or the import stops. The control writes the milliseconds into the time."""
from lib import *

rows = [('n1', t + 750, i) for i, t in enumerate(times('2025-03-04 08:00', 24, SECOND))]
header, layout = ('time,value\n', '%s.750,%d') if CONTROL else ('time,ms,value\n', '%s,750,%d')
judge([('a column of milliseconds', header + lines(layout % (spell(t), v) for _, t, v in rows), ['--period', '250ms'], rows)])
