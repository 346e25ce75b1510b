"""A file has only times of day, and --date gives the first day. Its machine was silent for 24 hours in the middle.
Right: the later rows land on the next day, or the import stops. The control has no silence."""
from lib import *

rows = [('n1', t + DAY * (i >= 12 and not CONTROL), i) for i, t in enumerate(times('2025-03-04 08:00', 24))]
judge([('a silent day', 'time,value\n' + lines('%s,%d' % (spell(t, '%H:%M'), v) for _, t, v in rows), ['--date', '2025-03-04'], rows)])
