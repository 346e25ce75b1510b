package series

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestASieveOffersTheSameMetricsWhereverSeriesAreKept(t *testing.T) {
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
	room := NewRoom(64 << 20)
	for _, test := range []struct {
		metrics []string
		site    string
		want    string
	}{
		{nil, "ayr", "one two wide"}, {nil, "bern", "some two"}, {nil, "troon", ""}, {[]string{"absent", "bare", "two"}, "ayr", "two"},
		{nil, "", "bare lookalike some wide"},
	} {
		for place, stored := range places {
			isWanted := true
			s := &Sieve{
				Metrics:     test.metrics,
				Takes:       func(metric string) bool { return test.metrics == nil || slices.Contains(test.metrics, metric) },
				TakesLabels: func(names []string) bool { return test.site == "" || slices.Contains(names, "site") },
				Wants:       func(one scrape.Series) bool { return isWanted && one.Label("site") == test.site },
			}
			sift := func(end error) string {
				var got []string
				err := s.Sift(stored, model.Always, room, func(metric string) error { got = append(got, metric); return end })
				if err != nil {
					t.Fatal(err)
				}
				return strings.Join(got, " ")
			}
			first, _, _ := strings.Cut(test.want, " ")
			got := []string{sift(ErrEnough), sift(nil), sift(nil)}
			isWanted = false
			if !slices.Equal(append(got, sift(nil)), []string{first, test.want, test.want, ""}) {
				t.Errorf("%+v in a %s gives %q", test, place, got)
			}
		}
	}
}

func TestASieveTellsBandsOfOtherMetricsApart(t *testing.T) {
	s := &Sieve{Takes: func(metric string) bool { return metric != "b" }}
	for _, metrics := range []string{"a b c", "a b c", "a b d", "ab d", "a b c"} {
		var all []scrape.Series
		for metric := range strings.FieldsSeq(metrics) {
			all = append(all, scrape.Series(metric+prefixEnd))
		}
		list, err := scrape.NewList(all)
		if err != nil {
			t.Fatal(err)
		}
		run := model.Fact{Period: 60_000, Step: 60_000, Values: []float64{0}, Scrapes: []scrape.Scrape{{List: list, Values: make([]float64, len(all))}}}
		head, _ := (*Head)(nil).With(new(Dictionary), &run)
		var got []string
		err = s.Sift(Stored{Files: []*File{fileOf(t, []Stored{{Head: head}})}}, model.Always, nil, func(metric string) error {
			got = append(got, metric)
			return nil
		})
		want := slices.DeleteFunc(strings.Fields(metrics), func(metric string) bool { return metric == "b" })
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("a band of %s gives %q: %v", metrics, got, err)
		}
	}
}

func TestBandsShareAVocabularyOnlyIfTheirLabelsAreTheSame(t *testing.T) {
	room := NewRoom(64 << 20)
	for i, label := range []string{"cpu", "site", "cpu", "site"} {
		s, err := scrape.New(scrape.Sample{Series: scrape.Series(fmt.Sprintf("x\xff%s\xff%d\xff", label, i))})
		if err != nil {
			t.Fatal(err)
		}
		head, _ := (*Head)(nil).With(new(Dictionary), &model.Fact{Period: 1, Step: 1, Values: []float64{0}, Scrapes: []scrape.Scrape{s}})
		sieve := Sieve{Takes: func(string) bool { return true }, TakesLabels: func(names []string) bool { return names[0] == "site" }}
		offered := false
		err = sieve.Sift(Stored{Files: []*File{fileOf(t, []Stored{{Head: head}})}}, model.Always, room, func(string) error { offered = true; return nil })
		if err != nil || offered != (label == "site") {
			t.Errorf("band %d with the label %s is offered: %t (%v)", i, label, offered, err)
		}
	}
}
