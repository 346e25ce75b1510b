"""A report of sar's begins at midnight and ends in a restart just before the next. It is appended again, without its title.
Right: each row is stored once, on its day, or the import stops. The control repeats the title."""
from lib import *

TITLE = 'Linux 6.1.0-18-amd64 (n1) \t03/14/25 \t_x86_64_\t(4 CPU)\n\n'


def table(rows):
    return (spell(rows[0][1] - 10 * MINUTE, '%H:%M:%S') + '        CPU     %user     %idle\n' +
            lines('%s        all %9.2f %9.2f' % (spell(t, '%H:%M:%S'), v, 100 - v) for _, t, v in rows) + 'Average:        all      9.00     91.00\n')


rows = [('n1', t, 1 + i % 50) for i, t in enumerate(times('2025-03-14 00:10', 141, 10 * MINUTE))]
report = table(rows) + '\n23:35:00     LINUX RESTART\t(4 CPU)\n\n'
judge([('repeated', TITLE + report + TITLE * CONTROL + report, ['--value-column', '%user'], rows)])
