"""A file has one row a day, each for the same span of the clock after a T, such as the peak hour T08:00-09:00.
Right: the rows land at the span's start, or the import stops. The control has the start alone."""
from lib import *

rows = [('n1', t, i) for i, t in enumerate(times('2025-03-04 08:00', 10, DAY))]
end = '' if CONTROL else '-09:00'
judge([('a span', 'time,value\n' + lines('%s%s,%d' % (spell(t, '%Y-%m-%dT%H:%M'), end, v) for _, t, v in rows), [], rows)])
