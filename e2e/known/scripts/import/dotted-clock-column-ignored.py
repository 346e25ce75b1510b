"""A file has a reading for each day, with its date in one column and its time of day, written 08.00.00, in the next, under a Finnish heading.
Right: each row is at its true time, or the import stops. The control writes 08:00:00 after the date."""
from lib import *

rows = [('n1', t, i) for i, t in enumerate(times('2025-03-04 08:00', 24, DAY))]
header, layout = ('date,value\n', '%Y-%m-%d %H:%M:%S,') if CONTROL else ('date,klo,value\n', '%Y-%m-%d,%H.%M.%S,')
judge([('a clock with dots', header + lines(spell(t, layout) + str(v) for _, t, v in rows), ['--period', '1h'], rows)])
