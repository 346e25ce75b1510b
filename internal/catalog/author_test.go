package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

var ayrWriter = Author{Token: "ayr-agents", Sites: []string{"ayr"}}

func dated() *Catalog {
	s := founded("", "", "")
	s.cluster.Features = placement.DatedFeatures
	return s
}

func parseDeclaration(t *testing.T, text string) (d *wire.Declaration) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

// declareBy applies a declaration in JSON as the API and the keeper would for an author.
func declareBy(t *testing.T, s *Catalog, by Author, text string) (*Catalog, error) {
	t.Helper()
	d, draft := parseDeclaration(t, text), s.Draft(now)
	draft.SetAuthor(by)
	d.Seen = s.Version
	if err := s.CheckWriterMayBackdate(d); err != nil && d.Backdate && !by.isAdmin() {
		return s, err
	}
	if err := cmp.Or(Validate(d), draft.Declare(d)); err != nil {
		return s, err
	}
	return s.Apply(draft.Change()), nil
}

func TestAWriteTokenDatesOnlyItsSitesLastWeek(t *testing.T) {
	const week, jobs = 7 * 86400, `"streams": {"jobs": {"period": "30s"}}`
	inside, outside := fmt.Sprint("@-", week-30), fmt.Sprint("@-", week+30)
	empty := dated()
	young := backdated(t, empty, `"site": "ayr", "start": @-3600, `+jobs)
	old := backdated(t, empty, `"site": "ayr", "start": @-9000000, `+jobs)
	ended := backdated(t, old, `"end": @-8000000`)
	moved := backdated(t, backdated(t, empty, `"site": "troon", "start": @-3600, `+jobs), `"term": 2, "since": @-600, "site": "ayr"`)
	double := backdated(t, empty, `"site": "ayr", "labels": {"maybe_double": "true"}, `+jobs)
	target := backdated(t, young, `"streams": {"target/t": {"period": "30s", "start": @-600, "target": {"profile": [{"metric": "x"}]}}}`)
	shorter, none, earlier := young.In(young.cluster.Clone()), young.In(young.cluster.Clone()), young.In(young.cluster.Clone())
	shorter.cluster.Backdating, none.cluster.Backdating, earlier.cluster.Features = 7_200_000, -1, placement.ProvedFeatures
	const allowed, forbidden = "", wire.CodeForbidden
	for name, c := range map[string]struct {
		s           *Catalog
		entry, want string
	}{
		"a start":                  {empty, `"site": "ayr", "start": ` + inside + `, ` + jobs, allowed},
		"an old start":             {empty, `"site": "ayr", "start": ` + outside + `, ` + jobs, forbidden},
		"a history":                {young, `"streams": {"jobs": {"history": ` + inside + ` }}`, allowed},
		"an old history":           {young, `"streams": {"jobs": {"history": ` + outside + ` }}`, forbidden},
		"old time that waits":      {young, `"streams": {"jobs": {"history": ` + inside + `, "waiting": ` + outside + ` }}`, allowed},
		"a term":                   {old, `"term": 2, "since": ` + inside + `, "labels": {"rack": "b"}`, allowed},
		"an old term":              {old, `"term": 2, "since": ` + outside + `, "labels": {"rack": "b"}`, forbidden},
		"an old return":            {ended, `"term": 2, "since": ` + outside, forbidden},
		"a stream":                 {old, `"streams": {"load": {"period": "30s", "start": ` + inside + ` }}`, allowed},
		"an old stream":            {old, `"streams": {"load": {"period": "30s", "start": ` + outside + ` }}`, forbidden},
		"another site's past":      {moved, `"streams": {"jobs": {"history": @-7200 }}`, forbidden},
		"a double's past":          {double, `"streams": {"jobs": {"history": @-60 }}`, forbidden},
		"a hold":                   {young, `"streams": {"jobs": {"hold": "60s"}}`, forbidden},
		"an interval":              {young, `"streams": {"jobs": {"interval": "60s"}}`, forbidden},
		"a take-back":              {young, `"take_back": ["jobs"]`, forbidden},
		"a void":                   {young, `"corrections": [{"id": "0123456789abcdef", "kind": "void", "to": @0, "reason": "x"}]`, forbidden},
		"a quota":                  {target, `"streams": {"target/t": {"target": {"quota": 100000}}}`, forbidden},
		"a metric left out":        {target, `"streams": {"target/t": {"target": {"left_out": ["x"]}}}`, forbidden},
		"within a shorter span":    {shorter, `"streams": {"jobs": {"history": @-7170 }}`, allowed},
		"beyond a shorter span":    {shorter, `"streams": {"jobs": {"history": @-7230 }}`, forbidden},
		"without a span":           {none, `"streams": {"load": {"period": "30s", "start": @0 }}`, forbidden},
		"before the upgrade's end": {earlier, `"streams": {"jobs": {"history": @-7200 }}`, forbidden},
	} {
		if _, err := declareBy(t, c.s, ayrWriter, entries(true, c.entry)); codeOf(err) != c.want {
			t.Errorf("%s: a write token gets %v, want %q", name, err, c.want)
		}
		if _, err := declareBy(t, c.s, Author{}, entries(true, c.entry)); err != nil {
			t.Errorf("%s: an administrator gets %v", name, err)
		}
	}
	for _, field := range []string{
		`"restore": {}`, `"restored": [{"from": 0, "to": 1}]`, `"confirmed": [{"from": 0, "to": 1}]`, `"restored_from": ["x"]`,
		`"no_restore_of": ["x"]`, `"refused": {"site": "ayr"}`,
	} {
		if _, err := declareBy(t, young, ayrWriter, `{"backdate": true, `+field+`}`); codeOf(err) != forbidden {
			t.Errorf("%s: a write token gets %v", field, err)
		}
	}
}
