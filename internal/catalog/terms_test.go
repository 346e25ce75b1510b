package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// begun is the start of the machine in these tests: an hour before the slot of now.
const begun = now - 7000 - model.Hour

// entries spells a declaration of machine a. In it, @n stands for n seconds after the slot of now begins.
func entries(backdate bool, fields ...string) string {
	words := strings.Fields(`{"name": "a", ` + strings.Join(fields, ` }, {"name": "a", `) + ` }`)
	for i, word := range words {
		var seconds int64
		if _, err := fmt.Sscanf(word, "@%d", &seconds); err == nil {
			words[i] = fmt.Sprint(now-7000+seconds*1000) + strings.TrimLeft(word, "@-0123456789")
		}
	}
	return fmt.Sprintf(`{"backdate": %v, "machines": [%s]}`, backdate, strings.Join(words, " "))
}

func backdated(t *testing.T, s *Catalog, fields ...string) *Catalog {
	t.Helper()
	s, err := declareJSON(t, s, entries(true, fields...))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func running(t *testing.T) *Catalog {
	return backdated(t, founded("", "", ""), `"site": "ayr", "labels": {"gpu": "a100"}, "start": @-3600, "streams": {
		"jobs": {"period": "30s", "hold": "90s", "min": 0, "max": 64, "highest": 70}, "load": {"period": "7s"}}`)
}

func codeOf(err error) string {
	if e, ok := errors.AsType[*wire.Error](err); ok {
		return e.Code
	}
	return ""
}

func TestRepliesToTerms(t *testing.T) {
	one := running(t)
	two := backdated(t, one, `"term": 2, "since": @60, "site": "troon"`)
	retired := backdated(t, one, `"end": @-600`)
	returned := backdated(t, retired, `"term": 2, "since": @-60`)
	planned := backdated(t, one, `"streams": {"jobs": {"end": @600}}`)
	const same, changed = "the same version", "a new version"
	for _, c := range []struct {
		base        *Catalog
		backdate    bool
		entry, want string
	}{
		{one, false, `"term": 1`, same},
		{one, false, `"term": 2`, changed},
		{one, false, `"since": @60`, wire.CodeInvalid},
		{one, false, `"term": -1`, wire.CodeInvalid},
		{one, false, `"term": 2, "streams": {"jobs": {"period": "1m"}}`, wire.CodeInvalid}, // the hold no longer fits
		{one, false, `"term": 2, "streams": {"jobs": {"period": "1m", "hold": "1m"}}`, changed},
		{one, false, `"term": 2, "streams": {"jobs": {"min": 65}}`, wire.CodeInvalid},
		{one, false, `"term": 2, "streams": {"load": {"period": "31622399999ms"}}`, wire.CodeInvalid},
		{one, false, `"term": 2, "since": @6`, wire.CodeBackdated},
		{one, true, `"term": 2, "since": @6`, changed},
		{one, false, `"term": 2, "since": @40000000`, wire.CodeFuture},
		{one, false, `"term": 3`, wire.CodeConflict},
		{one, true, `"term": 2, "since": @-3600`, wire.CodeConflict},
		{one, false, `"term": 2, "start": @60`, wire.CodeConflict},
		{one, false, `"term": 2, "streams": {"jobs": {"start": @60}}`, wire.CodeConflict},
		{one, false, `"term": 1, "labels": {}`, wire.CodeConflict},
		{one, false, `"term": 2}, {"name": "a", "term": 2`, wire.CodeInvalid},
		{two, false, `"term": 2, "since": @60, "site": "troon"`, same},
		{two, false, `"term": 2`, same},
		{two, false, `"site": "troon"`, same},
		{two, false, `"term": 1, "site": "ayr", "end": @60`, same},
		{two, false, `"term": 1, "streams": {"jobs": {"max": 70}}`, changed},
		{two, false, `"site": "ayr"`, wire.CodeConflict},
		{two, false, `"term": 2, "since": @90`, wire.CodeConflict},
		{two, true, `"term": 2, "since": @30`, wire.CodeConflict}, // before the end of term 1
		{two, false, `"term": 3, "since": @60`, wire.CodeConflict},
		{two, false, `"term": 1, "streams": {"disk": {"period": "1m"}}`, wire.CodeConflict},
		{retired, false, `"term": 2`, changed},
		{retired, true, `"term": 2, "since": @-601`, wire.CodeConflict},
		{returned, false, `"term": 2, "since": @-600`, wire.CodeBackdated},
		{returned, true, `"term": 2, "since": @-600`, changed},
		{planned, false, `"streams": {"jobs": {"end": @600}}`, same},
		{planned, false, `"streams": {"jobs": {"end": @300}}`, wire.CodeConflict},
		{planned, false, `"term": 2, "since": @300`, wire.CodeConflict},
		{planned, false, `"term": 2, "since": @600`, changed},
		{founded("", "", ""), false, `"term": 7, "site": "ayr", "streams": {"jobs": {"period": "1m"}}`, changed},
	} {
		s, err := declareJSON(t, c.base, entries(c.backdate, c.entry))
		got := map[bool]string{true: same, false: changed}[s.Version == c.base.Version]
		if err != nil {
			got = codeOf(err)
		}
		if got != c.want {
			t.Errorf("version %d, {%s}: got %s (%v), want %s", c.base.Version, c.entry, got, err, c.want)
		}
	}
}

func TestWhatCarriesOver(t *testing.T) {
	s := backdated(t, running(t), `"streams": {"load": {"end": @30}}`)
	s = backdated(t, s, `"term": 2, "since": @61, "labels": {}, "streams": {"jobs": {"period": "45s", "max": 32}}`)
	got, _ := json.Marshal(s.Describe(s.Machine("a")))
	want := fmt.Sprintf(`{"name":"a","term":2,"since":%d,"site":"ayr","labels":{},"start":%[2]d,`+
		`"streams":{"jobs":{"period":"45s","hold":"1m30s","min":0,"max":32,"start":%[2]d}}}`, now+83_000, begun)
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	if first := s.Terms("a")[0]; first.End != now+83_000 || first.Streams[0].HeldTo() != first.End {
		t.Errorf("term 1 is %+v, and should end with its hold at the seam", first)
	}
}

func TestADefaultSinceThatPassesIsTriedAgain(t *testing.T) {
	s, d := running(t), &wire.Declaration{Machines: []wire.Machine{{Name: "a", Term: 2}}}
	first, second := s.Draft(now), s.Redraft(now, now+5000)
	err := errors.Join(first.Declare(d), second.Declare(d))
	if err != nil || !reflect.DeepEqual(s.EndFacts(first.Changed(), 1), s.EndFacts(second.Changed(), 1)) {
		t.Errorf("the second draft has other ends than were saved for the first: %v", err)
	}
	if err := s.Redraft(now, now+5001).Declare(d); codeOf(err) != wire.CodeUnavailable {
		t.Errorf("got %v", err)
	}
}

func TestATermIsAnnouncedToQueriesThatMatchEitherSide(t *testing.T) {
	s := running(t)
	draft, seam := s.Draft(now), int64(now+53_000)
	if err := draft.Declare(
		&wire.Declaration{Machines: []wire.Machine{{Name: "a", Term: 2, Since: &seam, Site: "troon"}}},
	); err != nil {
		t.Fatal(err)
	}
	change := s.Next()
	change.Intent = draft.Intent()
	s = s.Apply(change)
	for site, want := range map[string]bool{"ayr": true, "troon": true, "perth": false} {
		matchers, _ := ParseMatchers(fmt.Sprintf("{site=%q}", site))
		if s.Undecided("jobs", matchers, seam+1) != want || s.Undecided("jobs", matchers, seam) {
			t.Errorf("a query about %s should wait only if it reaches past the seam, and then: %v", site, want)
		}
	}
}

func TestAListingOfTermsDeclaresThemAgain(t *testing.T) {
	s := backdated(
		t,
		running(t),
		`"term": 1, "streams": {"load": {"end": @-3000, "history": @-9000}}`,
		`"term": 2, "since": @-2400, "site": "troon", "end": @-2000, "streams": {"jobs": {"max": "Infinity"}, "disk": {"period": "1m"}}`,
		`"term": 3, "since": @-1000, "streams": {"jobs": {"period": "9s"}, "load": {"period": "2s"}, "disk": {"waiting": @-1500}}`,
	)
	listed := s.Listing(nil).Machines
	again := func(s *Catalog, entries []wire.Machine) *Catalog {
		t.Helper()
		s, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: entries})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	if again(s, listed).Version != s.Version {
		t.Error("the listing changed its own inventory")
	}
	for kept := range len(listed) + 1 { // the earlier terms may come later
		restored := again(again(founded("", "", ""), listed[kept:]), listed)
		if got := restored.Listing(nil).Machines; !reflect.DeepEqual(got, listed) {
			a, _ := json.Marshal(got)
			b, _ := json.Marshal(listed)
			t.Fatalf("from term %d on first:\ngot  %s\nwant %s", kept+1, a, b)
		}
		for i, m := range restored.Terms("a") {
			for _, got := range m.Streams {
				id, _ := s.MetricID(restored.MetricName(got.Metric))
				want, _ := s.Terms("a")[i].Source(id)
				if got.Start != want.Start || got.HeldTo() != want.HeldTo() || got.Carried != want.Carried {
					t.Errorf("from term %d on first, term %d has %+v, want %+v", kept+1, i+1, got, *want.Stream)
				}
			}
		}
	}
}

func TestTermsStayOnOneShardAndExpireInOrder(t *testing.T) {
	var d, moves wire.Declaration
	for i := range 3 * SliceSize {
		name := fmt.Sprint("m", i)
		streams := map[string]wire.Stream{"jobs": {Period: wire.Minute}}
		d.Machines = append(d.Machines, wire.Machine{Name: name, Site: fmt.Sprint("site", i%2), Streams: streams})
		moves.Machines = append(moves.Machines,
			wire.Machine{Name: name, Term: 2, Since: new(int64(now + model.Day)), Site: "site0"},
			wire.Machine{Name: name, Term: 3, Since: new(int64(now + 3*model.Day))})
	}
	s, _ := declare(t, founded("", "", ""), &d)
	s, err := declare(t, s, &moves)
	if err != nil {
		t.Fatal(err)
	}
	for m := range s.Machines() {
		if slice := s.Slices()[m.Slice]; m.Shard != s.Machine(m.Name).Shard || slice.Shard != m.Shard ||
			slice.Site != m.Site || len(slice.Machines) > SliceSize {
			t.Fatalf("%+v is in a slice of %d at %s on shard %d", m, len(slice.Machines), slice.Site, slice.Shard)
		}
	}
	s = s.Apply(s.Expire(now + 2*model.Day))
	matchers, _ := ParseMatchers(`{machine="m1"}`)
	if kept := s.SelectMachines(matchers); len(kept) != 2 || kept[0].Term() != 2 || !slices.Equal(kept, s.Terms("m1")) {
		t.Errorf("after expiry the terms are %+v", kept)
	}
}

func TestTheLimitOnKeptTerms(t *testing.T) {
	d := wire.Declaration{}
	for term := 2; term <= maxTerms; term++ {
		d.Machines = append(d.Machines, wire.Machine{Name: "a", Term: term, Since: new(int64(now + term))})
	}
	s, err := declare(t, running(t), &d)
	if _, over := declareJSON(t, s, entries(false, `"term": 1001`)); err != nil || codeOf(over) != wire.CodeInvalid {
		t.Errorf("got %v, and then %v", err, over)
	}
}

func TestTheLatestSiteDecidesWhoMayDeclare(t *testing.T) {
	draft := backdated(t, running(t), `"term": 2, "site": "troon", "since": @60`).Draft(now)
	for _, c := range []struct {
		sites, entry string
		may          bool
	}{
		{"ayr", `"term": 1, "site": "ayr"`, false},
		{"troon", `"term": 1, "site": "ayr"`, true},
		{"troon", `"term": 3`, true},
		{"troon", `"term": 3, "site": "perth"`, false},
		{"perth", `"term": 3, "site": "perth"`, false},
		{"perth troon", `"term": 3, "site": "perth"`, true},
	} {
		var d wire.Declaration
		if err := json.Unmarshal([]byte(entries(false, c.entry)), &d); err != nil {
			t.Fatal(err)
		}
		if err := draft.CheckSites(&d, strings.Fields(c.sites)); (err == nil) != c.may {
			t.Errorf("a token for %s, {%s}: got %v", c.sites, c.entry, err)
		}
	}
}
