package simulation

import (
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func (o *oracle) isTarget(id model.SourceID) bool {
	return o.targets && id.Machine()%sourcesPerShard == sourcesPerShard-1
}

// withScrapes turns each reading of a target into a scrape that follows from its value and number.
func (o *oracle) withScrapes(facts []model.Fact) []model.Fact {
	facts = slices.Clone(facts)
	for i := range facts {
		f := &facts[i]
		if f.Kind != model.Run || !o.isTarget(f.Source) {
			continue
		}
		for j, v := range f.Values {
			f.Scrapes = append(f.Scrapes, scrapeOf(f.Seq+int64(j), v))
		}
		f.Values = scrape.Digests(f.Scrapes)
	}
	return facts
}

func scrapeOf(seq int64, v float64) scrape.Scrape {
	var samples []scrape.Sample
	for k := seq / 3; k <= seq/3+seq%4; k++ {
		series, _ := scrape.NewSeries(fmt.Sprint("m", k%2), scrape.Label{Name: "job", Value: fmt.Sprint(k)})
		samples = append(samples, scrape.Sample{Series: series, Value: v + float64(k%3*seq)/10})
	}
	s, _ := scrape.New(samples...)
	return s
}

// checkScrapes shows that a target's samples are those that were sent, since the oracle knows their digests.
func (n *node) checkScrapes(run *model.Fact) {
	if !n.isTarget(run.Source) {
		return
	}
	n.seen["scrapes shown"]++
	if !slices.Equal(scrape.Digests(run.Scrapes), run.Values) {
		n.failf("%s showed %v with other samples than were sent", n.name, run)
	}
}
