package catalog

import (
	"testing"
)

func TestARepeatedEndSparesTheNextTerm(t *testing.T) {
	for _, c := range []struct{ end, next string }{
		{`"end": @-60`, `"term": 2, "since": @-60`},
		{`"end": @-600`, `"term": 2, "since": @-60`},
		{`"streams": {"jobs": {"end": @-60}}`, `"term": 2, "since": @-60, "streams": {"jobs": {"period": "30s"}}`},
	} {
		returned := backdated(t, backdated(t, running(t), c.end), c.next)
		if s, err := declareJSON(t, returned, entries(false, c.end)); err != nil || s.Version != returned.Version {
			t.Errorf("%s again: %v, and version %d after %d", c.end, err, s.Version, returned.Version)
		}
		if s := backdated(t, returned, `"end": @600`); s.Machine("a").End == NoEnd {
			t.Errorf("after %s, another end does not mean the latest term", c.end)
		}
	}
}
