"""A machine has a label. A program declares it again through POST /v1/machines, with "labels": {} and no term.
Right: the label goes, or the request is refused like any other change of labels. CONTROL=1 sends another label instead of none."""
from lib import *

c = Cluster()
c.declare([{'name': 'n1', 'site': 'ayr', 'labels': {'rack': '7'}, 'streams': {'x': {'period': '30s'}}}])
status, reply = c.patient('POST', '/v1/machines', {'machines': [{'name': 'n1', 'site': 'ayr', 'labels': {'row': '2'} if CONTROL else {}}]})
need(status in (200, 400, 409), 'the declaration gave %d %s' % (status, reply))
labels = c.must('GET', '/v1/machines')['machines'][-1].get('labels') or {}
finish(status != 200 or 'rack' not in labels, 'no label, or a refusal', '%d, and the labels are %s' % (status, json.dumps(labels)))
