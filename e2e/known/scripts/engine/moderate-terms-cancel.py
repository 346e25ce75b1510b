"""Three machines report 1e12, 0.00001 and -1e12, and nothing is missing. Right: the bounds of the total contain 0.00001.
CONTROL=1 sends 0 in place of the large values."""
from lib import *

c, t0, truth = Cluster(), today() - 2 * DAY, 1e-5
large = 0 if CONTROL else 1e12
# Each site has the terms in another order, so some site adds the small term to a large one.
sites = {'a': [large, truth, -large], 'b': [truth, -large, large], 'c': [-large, large, truth]}
c.declare([{'name': site + str(i), 'site': site, 'start': t0, 'streams': {'x': {'period': '30s', 'hold': '30s'}}} for site in sites for i in range(3)])
c.write([{'machine': site + str(i), 'metric': 'x', 'seq': 1, 'time': t0, 'values': [v]} for site in sites for i, v in enumerate(sites[site])])
a = c.query(metric='x', from_=t0, to=t0 + 30000, by='site', over='last')
need(a['complete'] and a['stored'] == 9, 'the range is not complete')
wrong = [figures(s) for s in a['series'] if not contains(s, 0, truth)]
finish(not wrong, 'bounds that contain %g' % truth, 'a complete total of %g, with bounds %g to %g' % wrong[0] if wrong else 'that')
