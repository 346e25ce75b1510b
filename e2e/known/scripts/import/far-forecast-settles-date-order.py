"""A dd/mm/yy sheet has a week of readings, and a forecast with figures for a week over a year ahead.
Right: the import stops, as it does with four-digit years. The control has the readings alone, and their order stated."""
from lib import *

past, coming = (times(spell(now() + days * DAY, '%Y-01-13'), 7, DAY) for days in (-365, 730))
rows = [('n1', t, 10 + i) for i, t in enumerate(past + ([] if CONTROL else coming))]
sheet = 'date,value\n' + lines('%s,%d' % (spell(t, '%d/%m/%y'), v) for _, t, v in rows)
judge([('a forecast', sheet, ['--period', '24h'] + ['--date-order', 'dmy'] * CONTROL, rows[:7])])
