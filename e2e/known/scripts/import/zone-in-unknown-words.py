"""A sheet names its zone in a way that the importer does not know. Right: it is read so, or the import stops. The control gives --timezone."""
from lib import *

clocks = times('2025-07-04 08:00', 12)
body = lines('%s,1' % spell(t) for t in clocks)
judge([(name, top + body, ['--timezone', zone] * CONTROL, [('n1', t - hours * HOUR, 1) for t in clocks]) for name, top, zone, hours in (
    ('a title', 'Beijing time\n\ntime,value\n', 'Asia/Shanghai', 8),
    ('under the header', 'time,value\nTime zone,EDT\n', 'America/New_York', -4))])
