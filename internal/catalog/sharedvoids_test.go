package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestAVoidOfASharedNameLeavesItsTimeUnknownUnderTheOtherName(t *testing.T) {
	const jobs = `"start": @-600, "streams": {"jobs": {"period": "30s"}}`
	const zero = now - 7000
	declareAt := func(s *Catalog, at int64, name, entry string) *Catalog {
		draft := s.Draft(at)
		if err := draft.Declare(parseDeclaration(t, strings.Replace(entries(true, entry), `"a"`, `"`+name+`"`, 1))); err != nil {
			t.Fatal(err)
		}
		return s.Apply(draft.Change())
	}
	for name, c := range map[string]struct {
		site     string
		declared int64
		want     []model.Span
	}{
		"voided before the other took its name": {"ayr", now + 1, []model.Span{{From: zero - 300_000, To: zero + 60_000}}},
		"voided afterwards":                     {"ayr", now - 1, nil},
		"at another site":                       {"troon", now + 1, nil},
	} {
		s := declareAt(dated(), now-2, "a", `"site": "ayr", `+jobs)
		s = declareAt(s, now, "a", `"corrections": [{"id": "0123456789abcdef", "kind": "void", "from": @-300, "to": @60, "reason": "x"}]`)
		s = declareAt(s, c.declared, "a@x", `"site": "`+c.site+`", "labels": {"shared_name": "a"}, `+jobs)
		if source, _ := s.Counted().Source("a@x", "jobs"); !slices.Equal(source.retracted(), c.want) {
			t.Errorf("%s: it has %v retracted, want %v", name, source.retracted(), c.want)
		}
	}
}
