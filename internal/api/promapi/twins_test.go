package promapi_test

import (
	"errors"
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

func TestOpenALateScrapeWithBothTwinsPartsThem(t *testing.T) {
	t.Parallel()
	a, head, rack := startArchive(t), slurm("head", "ayr", "slurm"), []string{"rack", "r1"}
	head.Labels = map[string]string{"rack": "r1"}
	a.declareAll(t, head)
	var found error
	for _, text := range a.widenings(t, "head", []scrape.Scrape{jobsWith(t, 10, nil), jobsWith(t, 1, nil, rack), jobsWith(t, 10, rack)}, []int{0, 2, 1}) {
		found = errors.Join(found, errors.New(text))
	}
	knowntest.Open(t, `max of sum goes from 20\.\.120 to 11\.\.11`, found)
}
