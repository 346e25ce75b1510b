package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// All that is said against a machine's past is an entry in one list, which its latest term keeps. Declarations, resets and
// restores only add entries, so lists merge by union in any order. [entry.applyCorrections] alone works out from the list what each
// stream shows. See journal/corrections.md.

// Correction is a [wire.Correction].
type Correction struct {
	Kind, Of wire.CorrectionKind
	Metric   string
	model.Span
	Made int64
	// Void is the id of a void, its reversal or a late description. Only the first two have a Reason, a By and a Match.
	Void, Reason, By, Match string
	Token                   string
}

func correctionFrom(in wire.Correction) Correction {
	c := Correction{Kind: in.Kind, Of: in.Of, Metric: in.Metric, Span: model.Span{From: in.From, To: in.To}, Made: in.Made, Token: in.Token}
	if isVoidKind(c.Kind) {
		c.Void, c.Reason, c.By, c.Match = in.ID, in.Reason, in.By, in.Match
	} else if c.Kind == wire.Late {
		c.Void = in.ID
	}
	return c
}

func (c *Correction) describe() wire.Correction {
	return wire.Correction{
		ID: c.ID(), Kind: c.Kind, Of: c.Of, Metric: c.Metric, From: c.From, To: c.To, Made: c.Made,
		Reason: c.Reason, By: c.By, Match: c.Match, Token: c.Token,
	}
}

// isCopyOf tells whether two corrections are equal but for their tokens, which the backups of earlier programs lack.
func (c Correction) isCopyOf(other Correction) bool {
	c.Token = other.Token
	return c == other
}

// ID names the correction among those of its machine.
func (c Correction) ID() string {
	if c.Void != "" {
		return c.Void
	}
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%s %s %d %d %d %s", c.Kind, c.Of, c.From, c.To, c.Made, c.Metric)))
}

// compareCorrections puts each correction after those of its metric and kind that could make it needless.
func compareCorrections(a, b Correction) int {
	return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Of, b.Of),
		cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To), cmp.Compare(b.Made, a.Made),
		cmp.Compare(a.Void, b.Void), cmp.Compare(a.By, b.By), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Match, b.Match),
		cmp.Compare(b.Token, a.Token))
}

// Corrections returns the list of a machine, which must not be modified.
func (s *Catalog) Corrections(name string) []Correction {
	return correctionsOf(s.Terms(name), s.MetricName)
}

// correctionsOf returns the list of a machine with some terms. If it keeps none, as before [placement.ToldFeatures], the
// list has what its streams show, without dates.
func correctionsOf(terms []*Machine, metricName func(uint32) string) (list []Correction) {
	for _, m := range slices.Backward(terms) {
		if m.Corrections != nil {
			return m.Corrections
		}
	}
	for _, m := range terms {
		for i := range m.Streams {
			s := &m.Streams[i]
			for j := 0; s.Corrected != nil && j < len(shownKinds); j++ {
				for _, span := range *s.Corrected.of(shownKinds[j]) {
					list = append(list, Correction{Kind: shownKinds[j], Metric: metricName(s.Metric), Span: span})
				}
			}
		}
	}
	slices.SortFunc(list, compareCorrections)
	return list
}

// prefixWhile returns how many corrections at the head of a sorted list pass a test, which no later one may pass.
func prefixWhile(list []Correction, test func(*Correction) bool) int {
	return sort.Search(len(list), func(i int) bool { return !test(&list[i]) })
}

// correct adds a correction to the machine's list. One that is made now gets the token of its author.
func (e *entry) correct(c Correction) {
	if c.Made != 0 && c.Made == e.made && e.base.cluster.Features >= placement.DatedFeatures {
		c.Token = e.author.Token
	}
	e.added = append(e.added, c)
}

// date returns the date of a correction that is made now. It is later than all in the list, whatever the clocks did.
func (e *entry) date() int64 {
	if e.made == 0 {
		e.made = e.now
		for _, c := range e.corrections() {
			e.made = max(e.made, c.Made+1)
		}
	}
	return e.made
}

// corrections returns the list without those that are yet to be applied.
func (e *entry) corrections() []Correction {
	if e.listed == nil {
		e.listed = new(correctionsOf(e.old, e.metricName))
	}
	return *e.listed
}

// applyCorrections gives each stream what the list says of its time, and the latest term the list. It comes after all
// other changes to the terms.
func (e *entry) applyCorrections() {
	due := e.metricsToCorrect()
	latest := len(e.terms) - 1
	if len(due) == 0 && !slices.ContainsFunc(e.terms[:latest], func(m *Machine) bool { return m.Corrections != nil }) {
		return
	}
	added := map[string][]Correction{}
	for _, c := range e.added {
		added[c.Metric] = append(added[c.Metric], c)
	}
	rest := e.corrections()
	list := slices.Grow([]Correction(nil), len(rest)+len(e.added))
	for _, metric := range slices.Sorted(maps.Keys(due)) {
		from := prefixWhile(rest, func(c *Correction) bool { return c.Metric < metric })
		to := prefixWhile(rest, func(c *Correction) bool { return c.Metric <= metric })
		own := e.correctMetric(e.knownMetricID(metric), slices.Concat(rest[from:to], added[metric]))
		slices.SortFunc(own, compareCorrections)
		list, rest = append(append(list, rest[:from]...), own...), rest[to:]
	}
	list = append(list, rest...)
	if len(list) == 0 {
		list = nil
	}
	e.listed, e.added = &list, nil
	if e.base.cluster.Features < placement.ToldFeatures {
		return
	}
	for at, m := range e.terms[:latest] {
		if m.Corrections != nil {
			e.edit(at).Corrections = nil
		}
	}
	if !slices.Equal(e.terms[latest].Corrections, list) {
		e.edit(latest).Corrections = list
	}
}

// metricsToCorrect returns those with new corrections, and those with some that a seam has passed.
func (e *entry) metricsToCorrect() map[string]bool {
	due := map[string]bool{}
	for _, c := range e.added {
		due[c.Metric] = true
	}
	for _, m := range e.terms {
		for i := range m.Streams {
			if s := &m.Streams[i]; s.Corrected.strays(s) {
				due[e.metricName(s.Metric)] = true
			}
		}
	}
	return due
}

// correctMetric gives the streams of a metric what some corrections say, and returns the fewest that say the same.
// Expired ones go only if there is news.
func (e *entry) correctMetric(metric uint32, all []Correction) (list []Correction) {
	var standing []Correction
	for _, c := range withoutTakenBack(all) {
		switch {
		case slices.Contains(shownKinds[:], c.Kind):
			standing = append(standing, c)
		case c.To > e.base.Horizon || isVoidKind(c.Kind):
			list = append(list, c)
		}
	}
	list = withoutNeedless(list)
	sources := timesOf(e.terms, metric)
	for i, own := range fileByTime(standing, sources) {
		source := sources[i]
		shown := show(own)
		if !shown.equals(source.Corrected) {
			own = slices.DeleteFunc(own, func(c Correction) bool { return c.To <= e.base.Horizon })
			edited, _ := e.edit(source.term).Source(metric)
			edited.Corrected = show(own)
		}
		list = append(list, own...)
	}
	return list
}

// withoutTakenBack returns what is left of some corrections of one metric after their take-backs, which stay.
func withoutTakenBack(all []Correction) []Correction {
	left := all
	for _, back := range all {
		if back.Kind != wire.TakenBack {
			continue
		}
		var next []Correction
		for _, c := range left {
			if c.Kind != back.Of || c.Made >= back.Made || c.Intersect(back.Span).Empty() {
				next = append(next, c)
				continue
			}
			for _, rest := range [...]model.Span{{From: c.From, To: back.From}, {From: back.To, To: c.To}} {
				if !rest.Empty() {
					next = append(next, Correction{Kind: c.Kind, Metric: c.Metric, Span: rest, Made: c.Made, Token: c.Token})
				}
			}
		}
		left = next
	}
	return left
}

// withoutNeedless sorts some corrections, and drops copies and those that lie within a later one of their kind.
// Each reset, void and reversal stays.
func withoutNeedless(list []Correction) []Correction {
	slices.SortFunc(list, compareCorrections)
	var widest Correction
	return slices.DeleteFunc(slices.CompactFunc(list, Correction.isCopyOf), func(c Correction) bool {
		if c.Kind != widest.Kind || c.Of != widest.Of || c.To > widest.To {
			widest = c
			return false
		}
		return c.Made <= widest.Made && c.Kind != wire.ResetAway && !isVoidKind(c.Kind)
	})
}
