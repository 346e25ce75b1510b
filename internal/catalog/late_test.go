package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// lateAt returns what an answer about a metric names for the slot that begins some seconds after that of now.
func lateAt(t *testing.T, s *Catalog, metric, match string, seconds int64) (wire.Correction, bool) {
	t.Helper()
	matchers, err := ParseMatchers(match)
	if err != nil {
		t.Fatal(err)
	}
	from := now - 7000 + seconds*1000
	return s.LateAmong(Matchers{{Name: "__name__", Value: metric}}, matchers, model.Span{From: from, To: from + 30_000})
}

func TestEachLateDescriptionIsNamedWhereItTouches(t *testing.T) {
	const jobs, target = `"streams": {"jobs": {`, `"streams": {"target/t": {`
	base := backdated(t, dated(), `"site": "ayr", "labels": {"rack": "a"}, "start": @-3600, "streams": {
		"jobs": {"period": "30s", "max": 8}, "load": {"period": "30s"},
		"target/t": {"period": "30s", "target": {"profile": [{"metric": "x", "max": 1}]}}}`)
	by := Author{Token: "roaming", Sites: []string{"ayr", "troon"}}
	type question struct {
		metric, match string
		at            int64
	}
	for name, c := range map[string]struct {
		entry         string
		touched, left []question
	}{
		"a history":     {jobs + `"history": @-7200 }}`, []question{{"jobs", "", -7200}}, []question{{"jobs", "", -600}, {"jobs", "", -9000}, {"load", "", -7200}}},
		"waiting time":  {jobs + `"waiting": @-7200 }}`, []question{{"jobs", `rack="a"`, -7200}}, []question{{"jobs", `rack="b"`, -7200}}},
		"a wider limit": {jobs + `"max": 9}}`, []question{{"jobs", "", -3600}, {"jobs", "", 0}}, []question{{"jobs", "", 120}, {"load", "", -600}, {"x", "", -600}}},
		"a target's limit": {
			target + `"target": {"profile": [{"metric": "x", "max": 2}]}}}`, []question{{"x", `cpu="0"`, -600}}, []question{{"x", `rack="b"`, -600}, {"jobs", "", -600}},
		},
		"a stream": {`"streams": {"free": {"period": "30s", "start": @-600 }}`, []question{{"free", "", -600}}, []question{{"jobs", "", -600}}},
		"labels": {
			`"term": 2, "since": @-600, "labels": {"rack": "b"}`,
			[]question{{"jobs", `rack="a"`, -300}, {"jobs", `rack="b"`, -300}, {"x", `machine="a"`, -300}}, []question{{"jobs", `rack="c"`, -300}, {"jobs", "", -900}},
		},
		"a site": {
			`"term": 2, "since": @-600, "site": "troon"`, []question{{"jobs", `site="ayr"`, -300}, {"jobs", `site="troon"`, -300}}, []question{{"jobs", `site="bute"`, -300}},
		},
		"a term in time": {`"term": 2, "since": @60, "labels": {"rack": "b"}`, nil, []question{{"jobs", "", 0}, {"jobs", "", 60}}},
		"an end":         {`"end": @-600`, nil, []question{{"jobs", "", -300}}},
	} {
		draft := base.Draft(now + 1)
		draft.SetAuthor(by)
		if err := draft.Declare(parseDeclaration(t, entries(true, c.entry))); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		s := base.Apply(draft.Change())
		made := slices.DeleteFunc(s.ListLate(s.Terms("a"), ""), func(c wire.Correction) bool { return c.Token != by.Token })
		for _, q := range slices.Concat(c.touched, c.left) {
			named, _ := lateAt(t, s, q.metric, q.match, q.at)
			if isNamed := len(made) > 0 && named.ID == made[0].ID; isNamed != slices.Contains(c.touched, q) {
				t.Errorf("%s: %v names %v, and the token has made %v", name, q, named, made)
			}
		}
	}
}

func TestAThousandLateMachinesMakeOneEntry(t *testing.T) {
	s := dated()
	for part := range 10 {
		var machines []string
		for i := range 100 {
			machines = append(machines, fmt.Sprintf(`{"name": "m%d%02d", "site": "ayr", "start": %d, "streams": {"jobs": {"period": "30s"}}}`, part, i, now-60_000))
		}
		s, _ = declareBy(t, s, ayrWriter, `{"backdate": true, "machines": [`+strings.Join(machines, ",")+`]}`)
	}
	s, _ = declareBy(t, s, ayrWriter, strings.ReplaceAll(entries(true, `"term": 2, "since": @-30`), `"a"`, `"m000"`))
	if named, _ := lateAt(t, s, "jobs", "", -30); named.Machines != 1000 || named.Machine != "m000" || named.Kind != wire.Late {
		t.Errorf("the answer names %+v", named)
	}
	list := s.ListLate(s.SelectMachines(nil), "")
	if len(list) != 11 || list[10].Machines != 100 || len(s.ListLate(s.SelectMachines(nil), list[10].ID)) != 100 {
		t.Errorf("the list is %v", list)
	}
}

// Second terms lie at another site. A new machine moves the first terms in their slice, and leaves those of the second as they are.
func TestMachinesCountOnceWhereverTheirTermsLie(t *testing.T) {
	const machines = SliceSize + 40
	declare := func(s *Catalog, first int, fields string) *Catalog {
		var list []string
		for i := first; i < machines; i += 1 + first {
			list = append(list, fmt.Sprintf(`{"name": "m%03d", %s}`, i, fields))
		}
		s, err := declareJSON(t, s, `{"backdate": true, "machines": [`+strings.Join(list, ",")+`]}`)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	s := declare(dated(), 0, fmt.Sprintf(`"site": "ayr", "start": %d, "streams": {"jobs": {"period": "30s"}}`, now-3_600_000))
	catalogs := []*Catalog{s, declare(s, 0, fmt.Sprintf(`"term": 2, "site": "troon", "since": %d`, now-1_200_000))}
	catalogs = append(catalogs, declare(catalogs[1], 2, fmt.Sprintf(`"term": 3, "site": "ayr", "since": %d`, now-600_000)))
	catalogs = append(catalogs, backdated(t, catalogs[1], `"site": "ayr", "start": @-3600, "streams": {"jobs": {"period": "30s"}}`))
	r := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		s, share := catalogs[r.IntN(len(catalogs))], r.IntN(5)
		var bySlice []sliceTerms
		names := map[string]bool{}
		for _, slice := range s.Slices() {
			own := sliceTerms{slice: slice}
			for i, m := range slice.Machines {
				if r.IntN(4) < share {
					own.terms.add(i)
					names[m.Name] = true
				}
			}
			s.lateIndexOf(slice)
			bySlice = append(bySlice, own)
		}
		if got := s.countMachines(bySlice); got != len(names) {
			t.Fatalf("%d machines count as %d", len(names), got)
		}
	}
}

func TestATokenCannotPushAnothersLateDescriptionOutOfTheList(t *testing.T) {
	s, _ := declareBy(t, dated(), Author{Token: "first"}, entries(true, `"site": "ayr", "start": @-30, "streams": {"jobs": {"period": "30s"}}`))
	for i := range 3 * maxLate {
		s, _ = declareBy(t, s, ayrWriter, entries(true, fmt.Sprintf(`"streams": {"jobs": {"history": @%d }}`, -60-30*i)))
	}
	late := s.Machine("a").Late
	if len(late) != maxLate || !slices.ContainsFunc(late, func(c Correction) bool { return c.Token == "first" }) {
		t.Errorf("the list is %v", late)
	}
	for i := range int64(3 * maxLate) {
		if _, found := lateAt(t, s, "jobs", "", -60-30*i); !found {
			t.Errorf("history %d is named no more", i)
		}
	}
}

func TestEveryCorrectionRecordsItsToken(t *testing.T) {
	s := backdated(t, dated(), `"site": "ayr", "start": @-3600, "streams": {"jobs": {"period": "30s"}}`)
	s, _ = declareBy(t, s, ayrWriter, entries(false, `"retracted": {"jobs": [{"from": @-600, "to": @-300 }]}`))
	void := `"corrections": [{"id": "0123456789abcdef", "kind": "void", "to": @-900, "reason": "x", "token": "forged"}]`
	s, _ = declareBy(t, s, Author{Token: "admin"}, entries(true, void))
	var got []string
	for _, c := range append(s.ListCorrections(s.Terms("a"), func(*Correction) bool { return true }), s.ListLate(s.Terms("a"), "")...) {
		got = append(got, fmt.Sprint(c.Kind, " ", c.Token))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"late ", "retracted ayr-agents", "void admin"}) {
		t.Errorf("got %q", got)
	}
}
