"""A copy takes slurm_jobs{state="running"}. A second one takes all of slurm_jobs, over the same time. It ends with an error,
but the pending jobs are neither added nor a hole: their total is a complete 0 for 20.
A profile names only metrics, so the copy sees nothing beyond it. CONTROL=1 leaves the first copy out."""
from lib import *

c = Cluster()
old = Prometheus(c, History().scrapes('ctl:9341', T0, T0 + HOUR, [('slurm_jobs', {'state': 'running'}, 10), ('slurm_jobs', {'state': 'pending'}, 20)], job='slurm'))
need(CONTROL or c.copy(old, '--series', 'slurm_jobs{job="slurm",state="running"},min=0,total_max=100').returncode == 0, 'the first copy')
c.copy(old, '--series', 'slurm_jobs{job="slurm"},min=0,total_max=100')
cell = c.cell('slurm_jobs', T0 + 20 * MINUTE, T0 + 30 * MINUTE)
finish(cell.holds(30), 'expected bounds around 30; got %s' % cell)
