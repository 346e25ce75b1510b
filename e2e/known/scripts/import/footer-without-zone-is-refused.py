"""Files in UTC with a footer that says nothing against that. Right: each is stored. The control has no footer."""
from lib import *

rows = [('n1', t, 10 + i) for i, t in enumerate(times('2025-03-14 08:00', 12))]
sheet = 'time,value\n' + lines('%s,%d' % (spell(t), v) for _, t, v in rows)
judge([(footer, title + sheet + ('' if CONTROL else '\n%s\n' % footer), [], rows) for title, footer in (
    ('', 'Source: MET Norway'), ('', 'Power in kW at the CT clamp'), ('', 'Timestamps are Start time of the interval'),
    ('All times are UTC\n\n', 'Generated on Sat Mar 15 10:00:00 CET 2025'))], may_refuse=False)
