"""A file has two hours of one GPU's load and then two hours of another's, and numbers them in a column headed gpu.
Right: the import stops, since the rows are of two series. The control has one GPU."""
from lib import *

rows = [(i // 24, t, 5 if i < 24 else 90) for i, t in enumerate(times('2025-03-04 08:00', 24 if CONTROL else 48))]
c = Cluster()
result = c.load_at(5 * MINUTE, 'time,gpu,busy\n' + lines('%s,%d,%d' % (spell(t), gpu, v) for gpu, t, v in rows), 'busy')
stored = {v for _, _, v in c.readings('busy')}
need(not CONTROL or stored == {5}, 'one GPU was not stored: ' + last_line(result))
finish(len(stored) < 2, 'expected one GPU in a source, or a refusal; got exit %d, and a source with the values of %d GPUs' % (result.returncode, len(stored)))
