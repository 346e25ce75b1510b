"""A file of three rows is cut inside its last value, so that its first 100 reads as 10. That is as long as the values above it.
Right: the import stops, or leaves that row out. CONTROL=1 cuts it to 1, which is shorter."""
from lib import *

c, t0 = Cluster(), today() - DAY
whole = 'time,cpu\n' + ''.join('%d,%d\n' % (t0 // SECOND + 300 * i, v) for i, v in enumerate((98, 99, 100)))
with open(c.dir + '/cpu.csv', 'w') as f:
    f.write(whole[:-3 if CONTROL else -2])
done = subprocess.run([c.program, 'import', f.name, '--metric', 'cpu', '--site', 'ayr', '--machine', 'm', '--period', '5m', '--url', c.url()],
                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=90)
if done.returncode:
    need('--short-rows' in done.stdout, 'the import said ' + done.stdout)
    finish(True, 'no value that the whole file lacks', 'a refusal')
sources = c.must('GET', c.path('/v1/readings', metric='cpu', from_=t0, to=t0 + HOUR))['sources']
stored = [v for source in sources for run in source['runs'] for v in run['values']]
finish(set(stored) <= {98, 99, 100}, 'no value that the whole file lacks', stored)
