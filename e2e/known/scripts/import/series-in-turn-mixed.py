"""A file has two hours of one queue's length and then two hours of another's, and names the queue in a column of text.
Right: the import stops, since the rows are of two series. The control has one queue."""
from lib import *

rows = [('batch' if i < 24 else 'debug', t, 5 if i < 24 else 900) for i, t in enumerate(times('2025-03-04 08:00', 24 if CONTROL else 48))]
c = Cluster()
result = c.load_at(5 * MINUTE, 'time,queue,length\n' + lines('%s,%s,%d' % (spell(t), queue, v) for queue, t, v in rows), 'length')
stored = {v for _, _, v in c.readings('length')}
need(not CONTROL or stored == {5}, 'one queue was not stored: ' + last_line(result))
finish(len(stored) < 2, 'expected one queue in a source, or a refusal; got exit %d, and a source with the values of %d queues' % (result.returncode, len(stored)))
