package catalog

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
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

func TestARepeatedDeclarationSparesTheNextTermsProfile(t *testing.T) {
	target := func(most string) string {
		return `"streams": {"target/t": {"period": "1s", "target": {"profile": [{"metric": "jobs", "min": 0, "max": ` + most + `}]}}}`
	}
	s := backdated(t, withFeatures(placement.ToldFeatures), `"site": "ayr", "start": @-60, `+target("100"))
	s = backdated(t, s, `"term": 2, "since": @-30, `+target("10"))
	for entry, want := range map[string]string{
		`"site": "ayr", ` + target("100"): wire.CodeConflict, `"term": 2, ` + target("100"): "", target("50"): "", target("10"): "",
	} {
		if _, err := declareJSON(t, s, entries(false, entry)); codeOf(err) != want || err != nil && !strings.Contains(err.Error(), wire.MayBeOlder) {
			t.Errorf("%s: got %v, want %q", entry, err, want)
		}
	}
}

func TestARepeatedFirstDeclarationRevivesNoStream(t *testing.T) {
	const load = `"load": {"period": "30s"}`
	const initial = `"site": "ayr", "start": @-3600, "streams": {"jobs": {"period": "30s"}, ` + load + `}`
	s := backdated(t, founded("", "", ""), initial)
	s = backdated(t, s, `"streams": {"load": {"end": @-1200}}`)
	s = backdated(t, s, `"term": 2, "since": @-600`)
	if _, err := declareJSON(t, s, entries(true, initial)); err == nil || !strings.Contains(err.Error(), wire.MayBeOlder) {
		t.Errorf("the copy gets %v", err)
	}
	backdated(t, s, `"streams": {`+load+`}`)
	backdated(t, s, `"term": 2, `+initial)
}
