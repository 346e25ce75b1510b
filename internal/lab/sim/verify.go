package sim

import (
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// What brute force costs, in units of one generated reading.
const (
	costOfSource = 250 // finding a source's spans and the start of its values
	slotsPerUnit = 50  // counting is that much cheaper than generating
)

// Verified counts what was compared with the truth.
type Verified struct {
	Cells, Reports, Totals int64
}

// Add adds o to v.
func (v *Verified) Add(o Verified) {
	v.Cells += o.Cells
	v.Reports += o.Reports
	v.Totals += o.Totals
}

// Verify compares a sample with the truth, and describes the first difference.
// It checks the number of sources and series and every sampled report. It then
// checks sampled cells, and last the totals, as far as a budget of about that
// many generated readings goes.
func (f *Federation) Verify(s *Sample, o *Oracle, budget int64) (Verified, error) {
	var v Verified
	q := s.Query
	groups, err := f.Select(q)
	if err != nil {
		return v, err
	}
	var sources []Source
	for _, g := range groups {
		sources = append(sources, g.Sources...)
	}
	terms := len(sources)
	for _, src := range sources {
		if src.Seam != 0 {
			terms++
		}
	}
	if len(groups) != s.series || int64(terms) != s.sourceCount {
		return v, fmt.Errorf("%d sources in %d series, not the simulator's %d in %d (does the archive hold other machines too?)", s.sourceCount, s.series, terms, len(groups))
	}
	if v.Reports, err = s.verifyReports(o, sources); err != nil {
		return v, err
	}
	for _, c := range s.cells {
		g := groups[c.series]
		period, _ := Metric(q.Metric).terms()
		cost := int64(len(g.Sources)) * (costOfSource + (c.to-c.from)/period)
		if cost > budget {
			continue
		}
		budget -= cost
		v.Cells++
		for i, name := range q.By {
			if c.labels[name] != g.Values[i] {
				return v, fmt.Errorf("series %d is %v, not %v", c.series, c.labels, g.Values)
			}
		}
		if err := c.verify(o, g.Sources, q); err != nil {
			return v, err
		}
	}
	if int64(len(sources))*(costOfSource+(q.To-q.From)/Period/slotsPerUnit) > budget {
		return v, nil
	}
	v.Totals++
	total := Census{Exact: true}
	for _, src := range sources {
		census, _ := o.Report(src, q.From, q.To)
		total.add(census)
	}
	if !total.allows(s.totals) {
		return v, fmt.Errorf("totals %+v, but the truth is %+v", s.totals, total)
	}
	return v, nil
}

func (s *Sample) verifyReports(o *Oracle, sources []Source) (checked int64, err error) {
	selected := make(map[*Machine]*Source, len(s.reports))
	for _, r := range s.reports {
		selected[r.machine] = nil
	}
	for i := range sources {
		if _, sampled := selected[sources[i].Machine]; sampled {
			selected[sources[i].Machine] = &sources[i]
		}
	}
	for _, r := range s.reports {
		src := selected[r.machine]
		if src == nil {
			if r.listed {
				return checked, fmt.Errorf("%s has a report and is not selected", r.Machine)
			}
			continue
		}
		checked++
		r.Stored += o.takenInOtherTerm(*src, &r.Report, s.Query.From, s.Query.To) // which has no report, and so claims to be complete
		census, truth := o.Report(*src, s.Query.From, s.Query.To)
		if !r.listed { // which claims that the source is complete
			r.Stored = census.Taken
		}
		if !census.allows(r.Counts) || census.Exact && !sameHoles(&r.Report, truth, s.holesListed) {
			return checked, fmt.Errorf("%s is reported as %+v, but the truth is %+v, %+v", src.Name, r.Report, census, *truth)
		}
	}
	return checked, nil
}

func sameHoles(a, b *client.Report, listed bool) bool {
	return a.GapCount == b.GapCount && a.TailCount == b.TailCount &&
		(!listed || slices.Equal(a.Gaps, b.Gaps) && slices.Equal(a.Tails, b.Tails))
}

// allows reports whether an archive could rightly give these counts.
func (c Census) allows(got client.Counts) bool {
	if c.Exact {
		return got == c.Counts
	}
	absent := c.Taken - got.Stored
	return got.Stored >= c.Settled && got.Stored <= c.Delivered && got.AtLeast <= absent && absent <= got.Missing
}

func (c sampledCell) verify(o *Oracle, sources []Source, q client.Query) error {
	if q.Over != "" {
		truth := o.Cell(sources, c.from, c.to, q.Over, q.Across)
		if !c.admits(truth) || c.stored == truth.Delivered && !near(c.observed, truth.Observed) {
			return fmt.Errorf("cell %+v, but the truth is %+v", c, truth)
		}
		return nil
	}
	truth := o.Level(sources, c.from, c.to, q.Then, q.Across)
	// A level also rests on readings just outside the bucket, so its stored does not show that all have come.
	asTight := atMost(truth.Lower, c.lower) && atMost(c.upper, truth.Upper) ||
		math.IsNaN(c.lower) && math.IsNaN(c.upper)
	settled := near(c.observed, truth.Observed) && asTight && math.Abs(c.coverage-truth.Coverage) <= 1e-9
	if !c.admits(truth.Cell) || truth.Exact && !settled || c.missing == 0 && !near(c.observed, truth.True) {
		return fmt.Errorf("cell %+v, but the truth is %+v", c, truth)
	}
	return nil
}

// admits reports whether the cell's counts could be right, and its bounds contain the true value.
func (c sampledCell) admits(truth Cell) bool {
	// A cell has no at_least of its own.
	counts := client.Counts{Stored: c.stored, Missing: c.missing, InTail: c.inTail, InGaps: c.missing - c.inTail}
	truth.Counts.AtLeast = 0
	contained := math.IsNaN(truth.True) || atMost(c.lower, truth.True) && atMost(truth.True, c.upper)
	return truth.allows(counts) && contained
}

func atMost(a, b float64) bool { return a <= b || near(a, b) }
