package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Form is the arithmetic of a [Claim]. No simulated reading is negative, so in each form a reading can only raise the result.
type Form int

// The forms.
const (
	// MeanTotal is the mean over time of the sum of the sources' levels.
	MeanTotal Form = iota
	// SumOfMeans adds up the mean of each source's readings.
	SumOfMeans
	// Peak is the greatest reading.
	Peak
)

// Claim is one cell of an answer.
type Claim struct {
	Metric Metric
	Match  string
	// Group has the cell's value of each label by which the answer is grouped.
	Group    map[string]string
	Form     Form
	From, To int64
	// JoinsTerms says that a machine's terms in the group are one source, as they are for /v1/query and not for PromQL.
	JoinsTerms bool
	// Lower and Upper are NaN if the answer has no such cell.
	Lower, Upper float64
	// Exact is set if the answer says that the cell lacks no reading.
	Exact           bool
	Asked, Answered time.Time
}

// Verify describes how a claim is wrong: its bounds leave the truth out, or its lower bound lacks a reading that was
// acknowledged before it was asked. A claim is not judged if one of its machines was being changed meanwhile.
func (d *Diary) Verify(c *Claim) (judged bool, err error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	matchers, err := catalog.ParseMatchers(c.Match)
	if err != nil {
		return false, err
	}
	for name, value := range c.Group {
		more, err := catalog.ParseMatchers(fmt.Sprintf("{%s=%q}", name, value))
		if err != nil {
			return false, err
		}
		matchers = append(matchers, more...)
	}
	stream, _ := d.f.Stream(c.Metric)
	sums := claimSums{Claim: c, loaded: d.loaded}
	for _, m := range d.f.candidates(matchers) {
		p := &d.pages[m.Index]
		if p.change.overlaps(c.Asked, c.Answered) {
			return false, nil
		}
		if src, exists := m.Source(stream); exists {
			sums.addMachine(src, p, matchers)
		}
	}
	return true, sums.judge()
}

// overlaps reports whether a change, which may be nil, was under way between two times.
func (c *Change) overlaps(from, to time.Time) bool {
	return c != nil && !c.began.After(to) && (c.ended.IsZero() || !c.ended.Before(from))
}

// claimSums works out what a claim is compared with.
type claimSums struct {
	*Claim
	loaded int64
	// truth is the result on all readings, and floor a lower bound from those that were acknowledged in time.
	truth, floor float64
	// taken counts the readings of the first.
	taken int64

	spans  []Span
	values []float64
}

// addMachine adds the parts of a machine's life that match. Each set of labels is a series of its own, unless the claim joins terms. A void parts none.
func (s *claimSums) addMachine(src Source, p *page, matchers catalog.Matchers) {
	var changed interval
	if c := p.change; c != nil && c.began.Before(s.Asked) {
		changed = c.slots
		relabelled := *src.Machine
		relabelled.os = c.os
		switch {
		case c.os == "" || !relabelled.matches(matchers):
		case s.JoinsTerms && src.matches(matchers):
			changed = interval{}
		default:
			s.addSeries(src, p.saves, interval{0, changed.from})
		}
	}
	if src.matches(matchers) {
		s.addSeries(src, p.saves, changed)
	}
}

// addSeries adds a source's readings, but for those of some hidden slots.
func (s *claimSums) addSeries(src Source, saves []save, hidden interval) {
	touched := interval{s.From / Period, (s.To + Period - 1) / Period}
	slots := interval{src.SlotAt(s.From), src.SlotAt(s.To)}
	if s.Form == MeanTotal {
		slots = touched
	}
	var all, acknowledged tally
	s.spans = src.AppendSpans(s.spans[:0], slots.from, slots.to)
	for _, span := range s.spans {
		s.values = src.AppendValues(s.values[:0], span.Slot, span.N)
		for i, v := range s.values {
			slot := span.Slot + int64(i)
			if hidden.has(slot) {
				continue
			}
			if s.Form == MeanTotal {
				v *= float64(overlap(interval{slot * Period, (slot + 1) * Period}, interval{s.From, s.To})) / float64(s.To-s.From)
			}
			all.addOne(v)
			if slot < s.loaded && !span.Lost || slices.ContainsFunc(saves, func(w save) bool { return w.slots.has(slot) && w.at.Before(s.Asked) }) {
				acknowledged.addOne(v)
			}
		}
	}
	s.taken += all.n
	switch {
	case all.n == 0:
	case s.Form == MeanTotal:
		s.truth, s.floor = s.truth+all.sum, s.floor+acknowledged.sum
	case s.Form == SumOfMeans: // any slot that the window touches may hide a reading of 0
		s.truth, s.floor = s.truth+all.reduce("avg"), s.floor+acknowledged.sum/float64(touched.to-touched.from)
	default:
		s.truth, s.floor = max(s.truth, all.max), max(s.floor, acknowledged.max)
	}
}

func (i interval) has(slot int64) bool { return i.from <= slot && slot < i.to }

func (s *claimSums) judge() error {
	switch {
	case s.taken == 0 && (!s.Exact || math.IsNaN(s.Lower)): // the bounds of what may not exist say nothing
		return nil
	case !atMost(s.Lower, s.truth) || !atMost(s.truth, s.Upper) || s.Exact && !near(s.Lower, s.Upper):
		return fmt.Errorf("%+v, but the truth is %v", *s.Claim, s.truth)
	case !atMost(s.floor, s.Lower):
		return fmt.Errorf("%+v is stale: the readings that were acknowledged before give at least %v", *s.Claim, s.floor)
	}
	return nil
}
