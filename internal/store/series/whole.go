package series

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Scrapes reads all the metrics of one target after another. The zero value is ready. It is for one goroutine.
type Scrapes struct{ samples Samples }

// Close lets go of all files. It may be opened again.
func (w *Scrapes) Close() { w.samples.Reset("") }

// Open finds the scrapes of a target in a span.
func (w *Scrapes) Open(from Stored, span model.Span) error { return w.samples.openOwn(from, span) }

// Times returns theirs, which last until the next Open.
func (w *Scrapes) Times() []int64 { return w.samples.own.times }

// Fitting returns how many of them have no more than so many samples together, and at least 1.
func (w *Scrapes) Fitting(samples int) int {
	const ownWeight = 6 // of a scrape, in samples
	widest, _ := w.samples.own.size()
	return max(samples/(widest+ownWeight), 1)
}

// AddMetrics adds the metrics of which the scrapes have a sample. It reads no values.
func (w *Scrapes) AddMetrics(metrics map[string]bool) error {
	s := &w.samples
	var set prefixSet
	set.add(&s.own, metrics)
	for _, prefix := range set.sorted() {
		s.turnTo(prefix)
		if err := s.gather(&s.own, nil); err != nil {
			return err
		}
		if len(s.Lanes) > 0 {
			metrics[strings.Clone(strings.TrimSuffix(prefix, prefixEnd))] = true
		}
	}
	return nil
}

// Whole returns the scrapes, in memory of their own.
func (w *Scrapes) Whole() ([]scrape.Scrape, error) {
	s, t := &w.samples, &w.samples.own
	if len(t.rows) == len(t.times) {
		return scrapesOf(t.rows), nil
	}
	var set prefixSet
	var all laneWise
	set.add(t, nil)
	for _, prefix := range set.sorted() {
		s.turnTo(prefix)
		err := s.gather(t, nil)
		for i := 0; i < len(s.Lanes) && err == nil; i++ {
			l := &s.Lanes[i]
			for _, present := range l.Present {
				all.series, all.present = append(all.series, s.Series(l.Name)), append(all.present, present)
			}
			all.values, err = s.Values(all.values, i, Stretch{0, len(t.times)})
		}
		if err != nil {
			return nil, err
		}
	}
	return all.scrapes(len(t.times))
}

// laneWise is stretches of samples, in the order of their series.
type laneWise struct {
	series  []scrape.Series
	present []Stretch
	values  []float64
}

func (all *laneWise) scrapes(n int) ([]scrape.Scrape, error) {
	changes, listed := make([]int, n+1), make([]bool, n+1) // a scrape is listed if its series differ from those before
	for _, s := range all.present {
		changes[s.From]++
		changes[s.To]--
		listed[s.From], listed[s.To] = true, true
	}
	scrapes, lists, width := make([]scrape.Scrape, n), make([][]scrape.Series, n), 0
	for i := range scrapes {
		width += changes[i]
		scrapes[i].Values = make([]float64, 0, width)
		if listed[i] {
			lists[i] = slices.Grow(lists[i], width)
		}
	}
	values := all.values
	for k, s := range all.present {
		for i := s.From; i < s.To; i++ {
			scrapes[i].Values = append(scrapes[i].Values, values[i-s.From])
			if listed[i] {
				lists[i] = append(lists[i], all.series[k])
			}
		}
		values = values[s.Len():]
	}
	var list scrape.List
	for i := range scrapes {
		if listed[i] {
			var err error
			if list, err = scrape.NewList(lists[i]); err != nil {
				return nil, fmt.Errorf("putting a stored scrape together: %w", err)
			}
		}
		scrapes[i].List = list
	}
	return scrapes, nil
}
