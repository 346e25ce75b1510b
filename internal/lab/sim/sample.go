package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Sample is the part of an answer that is kept, to be compared with the truth
// when there is time for that.
type Sample struct {
	Query client.Query

	totals      client.Counts
	sourceCount int64
	series      int
	holesListed bool
	cells       []sampledCell
	reports     []sampledReport
}

type sampledCell struct {
	series                  int
	labels                  map[string]string
	from, to                int64
	observed, lower, upper  float64
	coverage                float64 // of a level only
	stored, missing, inTail int64
}

type sampledReport struct {
	machine *Machine
	listed  bool
	client.Report
}

// Sample checks that the whole of an answer agrees with itself, and keeps up to
// limit of its cells, and what it says or does not say of up to limit machines.
// The choice is random, except that a first and a last bucket are always kept.
func (f *Federation) Sample(q client.Query, a *client.Answer, limit int, rng *rand.Rand) (*Sample, error) {
	q.Across = cmp.Or(q.Across, "sum")
	if q.Over == "" {
		q.Then = cmp.Or(q.Then, "avg")
	}
	if q.Then != "" && f.NoHolds {
		return nil, ErrNoHolds
	}
	if f.Terms {
		joined := *a
		joined.Sources, a = joinTerms(a.Sources), &joined
	}
	step := cmp.Or(int64(q.Step), q.To-q.From)
	buckets := int((q.To - q.From + step - 1) / step)
	if err := consistent(q, a, buckets); err != nil {
		return nil, err
	}
	s := &Sample{Query: q, totals: a.Counts, sourceCount: a.SourceCount, series: len(a.Series), holesListed: a.HolesListed}
	cells := choose(len(a.Series)*buckets, limit, rng)
	if len(cells) < len(a.Series)*buckets && len(cells) > 2 {
		cells[1] += buckets - 1 - cells[1]%buckets
		cells[2] -= cells[2] % buckets
	}
	for _, cell := range cells {
		series, b := &a.Series[cell/buckets], cell%buckets
		from := q.From + int64(b)*step
		c := sampledCell{
			series: cell / buckets, labels: series.Labels, from: from, to: min(from+step, q.To),
			observed: series.Observed[b], lower: series.Lower[b], upper: series.Upper[b],
			stored: series.Stored[b], missing: series.Missing[b], inTail: series.InTail[b],
		}
		if q.Then != "" {
			c.coverage = series.Coverage[b]
		}
		s.cells = append(s.cells, c)
	}
	if q.Detail == client.DetailSummary {
		return s, nil
	}
	matchers, err := catalog.ParseMatchers(q.Match)
	if err != nil {
		return nil, err
	}
	machines := f.candidates(matchers)
	for _, i := range choose(len(machines), limit, rng) {
		r := sampledReport{machine: machines[i]}
		at, listed := slices.BinarySearchFunc(a.Sources, r.machine.Name, func(r client.Report, name string) int {
			return strings.Compare(r.Machine, name)
		})
		if r.listed = listed; listed { // copied, so that the answer can be freed
			r.Report = a.Sources[at]
			r.Machine, r.Gaps, r.Tails = r.machine.Name, slices.Clone(r.Gaps), slices.Clone(r.Tails)
		}
		s.reports = append(s.reports, r)
	}
	return s, nil
}

// choose returns all numbers below n or, if they are more than limit, that many at random.
func choose(n, limit int, rng *rand.Rand) []int {
	if n <= limit {
		return rng.Perm(n)
	}
	chosen := make([]int, limit)
	for i := range chosen {
		chosen[i] = rng.IntN(n)
	}
	return chosen
}

// consistent checks what can be checked without knowing the truth.
func consistent(q client.Query, a *client.Answer, buckets int) error {
	switch {
	case a.From != q.From || a.To != q.To || a.Metric != q.Metric ||
		a.Over != q.Over || a.Then != q.Then || a.Across != q.Across:
		return errors.New("the answer is to another question")
	case a.Complete != (a.Missing == 0) && (a.Complete || len(a.Warnings) == 0) || a.Missing != a.InGaps+a.InTail || len(a.Unavailable) > 0:
		return fmt.Errorf("complete is %t with totals %+v and %d groups unavailable", a.Complete, a.Counts, len(a.Unavailable))
	}
	var stored, missing int64
	for _, s := range a.Series {
		for _, n := range []int{len(s.Observed), len(s.Lower), len(s.Upper), len(s.Stored), len(s.Missing), len(s.InTail)} {
			if n != buckets {
				return fmt.Errorf("series %v has %d buckets, not %d", s.Labels, n, buckets)
			}
		}
		if q.Then != "" && len(s.Coverage) != buckets {
			return fmt.Errorf("series %v has the coverage of %d buckets, not %d", s.Labels, len(s.Coverage), buckets)
		}
		for b := range buckets {
			stored, missing = stored+s.Stored[b], missing+s.Missing[b]
			if !cellConsistent(&s, b, q) {
				return fmt.Errorf("series %v, bucket %d: observed %g in [%g, %g] with %d stored and %d missing",
					s.Labels, b, s.Observed[b], s.Lower[b], s.Upper[b], s.Stored[b], s.Missing[b])
			}
		}
	}
	// With an interval, each count is the lesser of two upper bounds, and the cells' lesser ones can add up to less than the totals'.
	if stored != a.Stored || missing < a.Missing && (Metric(q.Metric) != RelayedJobs || missing == 0) {
		return fmt.Errorf("the cells have %d stored and %d missing, the totals %+v", stored, missing, a.Counts)
	}
	if q.Detail == client.DetailSummary {
		return nil
	}
	return reportsConsistent(q, a)
}

func cellConsistent(s *client.Series, b int, q client.Query) bool {
	observed, lower, upper, complete := s.Observed[b], s.Lower[b], s.Upper[b], s.Missing[b] == 0
	switch {
	case complete && !(near(lower, observed) && near(upper, observed)), math.IsNaN(lower) != math.IsNaN(upper):
		return false
	case q.Then != "":
		// Under a long hold, a hole just before the bucket makes it incomplete, and takes nothing from its coverage.
		covered := s.Coverage[b] == 1
		return atMost(lower, upper) && s.Coverage[b] >= 0 && s.Coverage[b] <= 1 &&
			(complete == covered || covered && Metric(q.Metric) == RelayedJobs)
	}
	empty := s.Stored[b] == 0 && complete
	return math.IsNaN(observed) == (s.Stored[b] == 0) && math.IsNaN(lower) == empty
}

func reportsConsistent(q client.Query, a *client.Answer) error {
	var sum client.Counts
	var holes int64
	for i := range a.Sources {
		r := &a.Sources[i]
		addCounts(&sum, r.Counts)
		holes += r.GapCount + r.TailCount
		if r.Missing == 0 || r.LimitsBroken || r.HoldUnknown || i > 0 && a.Sources[i-1].Machine >= r.Machine ||
			a.HolesListed && (int64(len(r.Gaps)) != r.GapCount || int64(len(r.Tails)) != r.TailCount) {
			return fmt.Errorf("the report on %s is needless, out of order or short of holes", r.Machine)
		}
	}
	sum.Stored = a.Stored // complete sources have no report
	if sum != a.Counts {
		return fmt.Errorf("the reports add up to %+v, the totals are %+v", sum, a.Counts)
	}
	if a.HolesListed != (holes <= 10_000 || q.Detail == client.DetailHoles) {
		return fmt.Errorf("holes_listed is %t with %d holes", a.HolesListed, holes)
	}
	return nil
}

// near reports whether two figures agree to nine digits, or are both NaN.
// Simulated values are never negative, so no sum cancels.
func near(a, b float64) bool {
	return a == b || math.Abs(a-b) <= 1e-9*min(math.Abs(a), math.Abs(b)) || math.IsNaN(a) && math.IsNaN(b)
}
