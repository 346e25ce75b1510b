package client

import (
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// NewScrape is [wire.NewScrape].
func NewScrape(samples ...Sample) (scrape.Scrape, error) { return wire.NewScrape(samples...) }

// RecordScrape is [Source.Record] for a target. A series that is not among the samples is certainly absent, so call
// [Source.Lose] instead if some could not be had.
func (s *Source) RecordScrape(t time.Time, samples ...Sample) error {
	taken, err := NewScrape(samples...)
	if err != nil {
		return fmt.Errorf("%s of %s: %w", s.metric, s.machine, err)
	}
	return s.updateAt(t, func(c *Counter, t int64) error { return s.takeScrape(c.Tick(t), 0, &taken, s.producer.now()) })
}

// weight is the room that a reading takes in a producer's buffer.
func (r *reading) weight() int64 {
	if r.scrape == nil {
		return 1
	}
	return weightOf(*r.scrape)
}

func weightOf(s scrape.Scrape) int64 { return int64(1 + len(s.Values)) }

func (l *loan) weight() (n int64) {
	for i := range l.Runs {
		n += weightOfRun(&l.Runs[i])
	}
	return n
}

func weightOfRun(run *Run) int64 {
	n := int64(len(run.Values))
	for _, s := range run.Scrapes {
		n += weightOf(s)
	}
	return n
}
