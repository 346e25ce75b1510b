package promapi_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// jobsWith makes a scrape with a series for each list of labels.
func jobsWith(t *testing.T, value float64, labels ...[]string) scrape.Scrape {
	t.Helper()
	var samples []scrape.Sample
	for _, pairs := range labels {
		samples = append(samples, scrape.Sample{Series: seriesOf("jobs", pairs...), Value: value})
	}
	s, err := scrape.New(samples...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// widenings writes a machine's scrapes in some order, and lists the answers that are not within the ones before them.
func (a *archive) widenings(t *testing.T, machine string, scrapes []scrape.Scrape, order []int) (all []string) {
	t.Helper()
	before := map[string]wire.Series{}
	for _, k := range order {
		a.scrapes(t, machine, "slurm", k+1, scrapes[k])
		for _, over := range []string{"max", "sum", "avg", "count", "last"} {
			for _, across := range []string{"sum", "max", "min", "avg", "count"} {
				answer, err := a.native.Query(t.Context(), wire.Query{
					Metric: "jobs", Match: fmt.Sprintf("{machine=%q}", machine), From: *minuteAt(0), To: *minuteAt(len(scrapes)), Over: over, Across: across,
				})
				if err != nil {
					t.Fatal(err)
				}
				name, now := across+" of "+over, answer.Series[0]
				if was, asked := before[name]; asked && (now.Lower[0] < was.Lower[0] || now.Upper[0] > was.Upper[0]) {
					all = append(all, fmt.Sprintf("%s, scrape %d of %v: the %s goes from %v..%v to %v..%v",
						machine, k, order, name, was.Lower[0], was.Upper[0], now.Lower[0], now.Upper[0]))
				}
				before[name] = now
			}
		}
	}
	return all
}

// Each machine has one series, which gives any of the labels that its terms fix.
func TestLateScrapesOfTwinsOnlyNarrowAnswers(t *testing.T) {
	t.Parallel()
	a, random := startArchive(t), rand.New(rand.NewPCG(1, 2))
	for i := range 16 {
		name, seam := fmt.Sprint("head", i), 1+random.IntN(4)
		racks := [][2]string{{"r1", "r2"}, {"", "r2"}, {"r1", ""}}[i%3]
		labelsOf := func(rack string) map[string]string {
			if rack == "" {
				return map[string]string{"hall": "h"}
			}
			return map[string]string{"hall": "h", "rack": rack}
		}
		first := slurm(name, "ayr", "slurm")
		first.Term, first.Labels = 1, labelsOf(racks[0])
		a.declareAll(t, first, wire.Machine{Name: name, Term: 2, Since: minuteAt(seam), Labels: labelsOf(racks[1])})
		var scrapes []scrape.Scrape
		for k := range 6 {
			labels := []string{"hall", "h"}[:2*random.IntN(2)]
			if rack := racks[min(k/seam, 1)]; rack != "" && random.IntN(3) == 0 {
				labels = slices.Concat(labels, []string{"rack", rack})
			}
			scrapes = append(scrapes, jobsWith(t, float64(1+random.IntN(50)), labels))
		}
		for _, text := range a.widenings(t, name, scrapes, random.Perm(len(scrapes))) {
			t.Error(text)
		}
	}
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(0), To: *minuteAt(6), Over: "max", Across: "count"})
	if err != nil || !answer.Complete || answer.Series[0].Observed[0] != 16 {
		t.Errorf("got %+v and %v, want a complete 16", answer.Series, err)
	}
}

func TestBoundsAllowForALateScrapeWithBothTwins(t *testing.T) {
	t.Parallel()
	a, head, rack := startArchive(t), slurm("head", "ayr", "slurm"), []string{"rack", "r1"}
	head.Labels = map[string]string{"rack": "r1"}
	a.declareAll(t, head)
	for _, text := range a.widenings(t, "head", []scrape.Scrape{jobsWith(t, 10, nil), jobsWith(t, 1, nil, rack), jobsWith(t, 10, rack)}, []int{0, 2, 1}) {
		t.Error(text)
	}
}

// The last answer is complete, so all before it have held the truth.
func TestScrapesWithSeveralTwinsOnlyNarrowAnswers(t *testing.T) {
	t.Parallel()
	a, random := startArchive(t), rand.New(rand.NewPCG(3, 4))
	names := [][]string{nil, {"hall", "h"}, {"rack", "r"}, {"hall", "h", "rack", "r"}}
	for i := range 24 {
		limits, twins := [][2]int{{0, 50}, {5, 50}, {-50, -5}, {-20, 20}}[i%4], 2+i%3
		head := slurm(fmt.Sprint("head", i), "ayr", "slurm")
		head.Labels = map[string]string{"hall": "h", "rack": "r"}
		for _, s := range head.Streams {
			s.Target.Profile = []wire.Rule{{Metric: "jobs", Min: new(float64(limits[0])), Max: new(float64(limits[1])), MaxSeries: 3}}
		}
		a.declareAll(t, head)
		var scrapes []scrape.Scrape
		for range 6 {
			var some [][]string
			for _, k := range random.Perm(twins)[:min(max(1, random.IntN(6)-2), twins)] {
				some = append(some, names[k])
			}
			scrapes = append(scrapes, jobsWith(t, float64(limits[0]+random.IntN(limits[1]-limits[0])), some...))
		}
		order := random.Perm(len(scrapes))
		if i%5 > 0 {
			slices.SortStableFunc(order, func(j, k int) int { return len(scrapes[j].Values) - len(scrapes[k].Values) })
		}
		for _, text := range a.widenings(t, head.Name, scrapes, order) {
			t.Error(text)
		}
	}
}

func TestOpenAFifthTwinWidensTheBounds(t *testing.T) {
	t.Parallel()
	a, head := startArchive(t), slurm("head", "ayr", "slurm")
	head.Labels = map[string]string{"a": "1", "b": "1", "c": "1", "d": "1"}
	a.declareAll(t, head)
	names := [][]string{nil, {"a", "1"}, {"b", "1"}, {"c", "1"}, {"d", "1"}}
	ask := func() wire.Series {
		answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(0), To: *minuteAt(6), Over: "sum", Across: "max"})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Series[0]
	}
	var found error
	early := ask()
	for k, name := range names {
		a.scrapes(t, "head", "slurm", k+1, jobsWith(t, 10, name))
		was := early.Lower[0]
		if early = ask(); early.Lower[0] < was {
			found = fmt.Errorf("twin %d widens the bounds", k+1)
		}
	}
	a.scrapes(t, "head", "slurm", 6, jobsWith(t, 1, names[:2]...))
	if late := ask(); early.Lower[0] > 30 || early.Upper[0] < 30 || late.Observed[0] != 30 {
		t.Errorf("got %+v and then %+v, want 30", early, late)
	}
	knowntest.Open(t, "twin 5 widens", found)
}
