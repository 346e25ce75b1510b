"""Three nodes of one core are asked wide questions at eight times the rate that they can answer.
A question whose work ahead needs over three seconds gets 429, so none should wait for seven. The control asks at half the rate."""
from lib import *
c = Cluster(); ask, most = wide_questions(c); late = []
for _ in range(1 if CONTROL else 2):
    calls = phase(20, wide=((.5 if CONTROL else 8) * most, ask))['wide']
    if late := [x for x in calls if x.took > 7]: break
finish(not late, 'an answer or 429 within 7 s', '%d later; %s' % (len(late), describe(calls)))
