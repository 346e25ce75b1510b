package series

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestASieveFindsTheSameValuesWhereverSeriesAreKept(t *testing.T) {
	all := []scrape.Series{
		"bare\xff", "lookalike\xffsubsite\xffayr\xffunit\xffsite\xff", "one\xffcpu\xff0\xffsite\xffayr\xff", "one\xffcpu\xff1\xffsite\xffayr\xff",
		"some\xff", "some\xffsite\xffbern\xff", "two\xffsite\xffayr\xff", "two\xffsite\xffbern\xff", "wide\xffsite\xffayr\xff",
	}
	for i := range longText / 8 {
		all = append(all, scrape.Series(fmt.Sprintf("wide\xffid\xff%08d\xff", i)))
	}
	slices.Sort(all)
	list, err := scrape.NewList(all)
	if err != nil {
		t.Fatal(err)
	}
	run := model.Fact{Period: 60_000, Step: 60_000, Values: []float64{0}, Scrapes: []scrape.Scrape{{List: list, Values: make([]float64, len(all))}}}
	head, _ := (*Head)(nil).With(new(Dictionary), &run)
	packed, _ := (*Head)(nil).With(&Dictionary{Room: NewRoom(0)}, &run)
	places := map[string]Stored{"head": {Head: head}, "packed head": {Head: packed}, "file": {Files: []*File{fileOf(t, []Stored{{Head: head}})}}}
	for _, test := range []struct {
		metric, ignored string
		want            Values
	}{
		{"absent", "", Values{}},
		{"bare", "", Values{Lacking: true}},
		{"lookalike", "", Values{Lacking: true}},
		{"one", "", Values{One: "ayr"}},
		{"some", "", Values{Lacking: true, One: "bern"}},
		{"two", "", Values{One: "ayr", Several: true}},
		{"two", "ayr", Values{One: "bern"}},
		{"wide", "", Values{Lacking: true, One: "ayr"}},
	} {
		for place, stored := range places {
			for _, s := range []*Sieve{
				{Metrics: []string{test.metric}}, {Takes: func(metric string) bool { return strings.HasPrefix(metric, test.metric) }},
			} {
				s.Label, s.Counts = "site", func(one scrape.Series) bool { return one.Label("site") != test.ignored }
				for range 2 {
					got, err := s.Values(stored, model.Always)
					if got != test.want || err != nil {
						t.Errorf("%+v in a %s gives %+v, %v", test, place, got, err)
					}
				}
			}
		}
	}
}
