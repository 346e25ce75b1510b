package series

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Scrapes reads all the metrics of one target after another. The zero value is ready. It is for one goroutine.
type Scrapes struct {
	samples Samples
	from    Stored
}

// Close lets go of all files. It may be opened again.
func (w *Scrapes) Close() {
	w.samples.Reset("")
	w.from, w.samples.Memory = Stored{}, nil
}

// Release gives back any memory that it has reserved. It must be opened again afterwards.
func (w *Scrapes) Release() {
	if w.samples.paid > 0 {
		w.samples.Reset("")
	}
}

// Open finds the scrapes of a target in a span. It reads no series yet.
func (w *Scrapes) Open(from Stored, span model.Span, memory Memory) error {
	s := &w.samples
	if s.generation == 0 || s.Memory != memory || s.paid > 0 || s.refusal != nil {
		s.Reset("")
	}
	w.from, s.Memory, s.mostTexts = from, memory, mostNameBytes/4
	return s.openOwn(from, span)
}

// Times returns theirs, which last until it is used again.
func (w *Scrapes) Times() []int64 { return w.samples.own.times }

// usualMetrics is how many names a set may have before further ones are reserved, for as long as the request lasts.
const usualMetrics = 4096

var errFound = errors.New("a sample is found")

// AddMetrics adds the wanted metrics of which the scrapes have a sample. Of files, it reads neither series nor values.
func (w *Scrapes) AddMetrics(metrics map[string]bool, wants func(metric string) bool) error {
	s, t := &w.samples, &w.samples.own
	add := func(metric string) {
		if !metrics[metric] && s.refusal == nil && wants(metric) {
			metrics[strings.Clone(metric)] = true
			if s.Memory != nil && len(metrics) > usualMetrics {
				s.refusal = s.Memory.TryGrow(int64(numberBytes + len(metric)))
			}
		}
	}
	for i, r := range t.rows {
		switch l := r.layout; {
		case i > 0 && l == t.rows[i-1].layout:
		case l.ids != nil:
			l.eachPrefix(func(prefix string) { add(strings.TrimSuffix(prefix, prefixEnd)) })
		case s.raise(&s.gathered, l.list.Memory()) == nil:
			all, _ := l.list.Series() // the dictionary has checked it
			for _, family := range scrape.Families(all) {
				add(family.Metric)
			}
		}
	}
	for i := range t.pieces {
		p := &t.pieces[i]
		for m := 0; p.cursor != nil && m < p.cursor.metrics && s.refusal == nil; m++ {
			metric, sound := bytes.CutSuffix(p.cursor.prefix(m), []byte(prefixEnd))
			if !sound || metrics[string(metric)] || !wants(string(metric)) {
				continue
			}
			err := p.cursor.turnTo(string(metric) + prefixEnd)
			if err == nil {
				err = s.eachShown(p, func(int) (bool, error) { return false, errFound })
			}
			if errors.Is(err, errFound) {
				add(string(metric))
			} else if err != nil {
				return err
			}
		}
	}
	return s.refusal
}

// First returns the earliest of the scrapes, in memory of their own: at least one, and no more than come to about some
// [scrape.Burden]. It also returns the time of the next, or [model.Forever]. It must be opened again afterwards.
func (w *Scrapes) First(burden int) (_ []scrape.Scrape, next int64, _ error) {
	const ownWeight = 6 // of a scrape, in samples
	s := &w.samples
	widest, _ := s.own.size()
	next = model.Forever
	for n := max(burden/(widest+ownWeight), 1); ; n = (n + 3) / 4 {
		if times := w.Times(); n < len(times) {
			next = times[n]
			if err := w.Open(w.from, model.Span{From: times[0], To: next}, s.Memory); err != nil {
				return nil, 0, err
			}
		}
		// Nothing tells beforehand how many series these scrapes have. So it begins again with fewer if they are too many.
		if n = len(w.Times()); n > 1 {
			s.most = s.used + mostRead
		}
		scrapes, err := w.whole(burden)
		if s.most = 0; errors.Is(err, errTooMany) {
			continue
		}
		if err == nil && len(scrapes) < n {
			next = w.Times()[len(scrapes)]
		}
		return scrapes, next, err
	}
}

// mostRead is the memory for the series of several scrapes.
const mostRead = 96 << 20

func (w *Scrapes) whole(burden int) (scrapes []scrape.Scrape, _ error) {
	s, t := &w.samples, &w.samples.own
	if len(t.rows) == len(t.times) {
		for i := 0; i < len(t.rows) && (i == 0 || burden > 0); i++ {
			scrapes = append(scrapes, t.rows[i].scrape())
			burden -= burdenOfLast(scrapes)
		}
		return scrapes, nil
	}
	if err := s.unpacked.open(t.rows, &s.meter); err != nil {
		return nil, err
	}
	var set prefixSet
	var all laneWise
	defer func() { s.free(all.counted) }()
	set.add(t)
	for _, prefix := range set.sorted() {
		s.turnTo(prefix)
		err := s.gather(t, nil)
		for i := 0; i < len(s.Lanes) && err == nil; i++ {
			l := &s.Lanes[i]
			for _, present := range l.Present {
				all.series, all.present = append(all.series, s.Series(l.Name)), append(all.present, present)
			}
			all.values, err = s.Values(all.values, i, Stretch{0, len(t.times)})
			err = cmp.Or(err, s.raise(&all.counted, all.counted+len(s.Series(l.Name)))) // which outlasts the numbering
		}
		if err != nil {
			return nil, err
		}
	}
	return all.scrapes(len(t.times), burden)
}

func burdenOfLast(scrapes []scrape.Scrape) int {
	two := scrapes[max(len(scrapes)-2, 0):]
	return scrape.Burden(two) - scrape.Burden(two[:len(two)-1])
}

// laneWise is stretches of samples, in the order of their series.
type laneWise struct {
	series  []scrape.Series
	present []Stretch
	values  []float64
	counted int // on the meter
}

// scrapes returns the first of n, until they come to some burden.
func (all *laneWise) scrapes(n, burden int) ([]scrape.Scrape, error) {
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
		if burden -= burdenOfLast(scrapes[:i+1]); burden <= 0 {
			return scrapes[:i+1], nil
		}
	}
	return scrapes, nil
}
