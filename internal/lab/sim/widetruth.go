package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// Verify checks the answer to a question about the targets of some sites, once all is loaded. The question must add up
// series, in whole buckets: their means over time, or their levels for a mean.
func (w *Wide) Verify(q client.Query, sites []*Site, a *client.Answer) error {
	truth := w.truth(q, sites)
	none, unseen := make([]float64, (q.To-q.From)/int64(q.Step)), []client.Series(nil)
	for _, s := range a.Series {
		if s.Unseen {
			unseen = append(unseen, s)
			continue
		}
		group := GroupName(q.By, func(name string) string { return s.Labels[name] })
		if truth[group] == nil {
			truth[group] = none
		}
		if err := contains(&s, truth[group]); err != nil {
			return fmt.Errorf("group %s: %w", group, err)
		}
		delete(truth, group)
	}
	for group, figures := range truth {
		values := strings.Split(group, groupSeparator)
		i := slices.IndexFunc(unseen, func(s client.Series) bool {
			return slices.EqualFunc(q.By, values, func(name, value string) bool { return s.Labels[name] == value || s.Labels[name] == wire.Unseen })
		})
		if i < 0 {
			return fmt.Errorf("the answer lacks group %s, and has no unseen series for it", group)
		}
		if err := contains(&unseen[i], figures); err != nil {
			return fmt.Errorf("unseen group %s: %w", group, err)
		}
	}
	return nil
}

// contains checks that true figures lie within the bounds, and are those observed where nothing is missing. No figure counts as 0.
func contains(s *client.Series, truth []float64) error {
	orZero := func(v float64) float64 {
		if math.IsNaN(v) {
			return 0
		}
		return v
	}
	if len(s.Lower) != len(truth) {
		return fmt.Errorf("it has %d buckets, not %d", len(s.Lower), len(truth))
	}
	for i, v := range truth {
		lower, upper, slack := orZero(s.Lower[i]), orZero(s.Upper[i]), 1e-9*v
		if lower > v+slack || upper < v-slack || s.Missing[i] == 0 && (lower != upper || lower != orZero(s.Observed[i])) {
			return fmt.Errorf("bucket %d is truly %v, but has %v from %v to %v with %d missing", i, v, s.Observed[i], lower, upper, s.Missing[i])
		}
	}
	return nil
}

const groupSeparator = " "

// GroupName joins the values of some labels.
func GroupName(by []string, value func(name string) string) string {
	values := make([]string, len(by))
	for i, name := range by {
		values[i] = value(name)
	}
	return strings.Join(values, groupSeparator)
}

// truth returns the figures of each group that has a sample, lost ones included.
func (w *Wide) truth(q client.Query, sites []*Site) map[string][]float64 {
	truth := map[string][]float64{}
	for _, t := range w.Targets {
		for k, s := range t.series {
			if s.name.Metric() != q.Metric || !slices.Contains(sites, t.Site) {
				continue
			}
			group := GroupName(q.By, func(name string) string { return cmp.Or(t.Label(name), s.name.Label(name)) })
			sums, weights := t.weigh(k, q)
			for i, weight := range weights {
				if weight == 0 {
					continue
				}
				if q.Over == "" {
					weight = float64(q.Step)
				}
				if truth[group] == nil {
					truth[group] = make([]float64, len(sums))
				}
				truth[group][i] += sums[i] / weight
			}
		}
	}
	return truth
}

// weigh returns the weighted sum of a series' samples in each bucket, and their weight. In a level that is the time
// for which they stand.
func (t *Target) weigh(series int, q client.Query) (sums, weights []float64) {
	step, next := int64(q.Step), q.To
	sums, weights = make([]float64, (q.To-q.From)/step), make([]float64, (q.To-q.From)/step)
	var values []float64
	for _, span := range slices.Backward(t.AppendSpans(nil, (q.From-relayHold)/Period-1, q.To/Period+1)) {
		values = t.appendSamples(values[:0], series, span.Slot, span.N)
		for i, v := range slices.Backward(values) {
			from := t.Time(span.Slot + int64(i))
			to := min(from+1, q.To)
			if q.Over == "" {
				from -= from % relayPeriod
				to, next = min(from+relayHold, next), min(from, next)
			}
			for from = max(from, q.From); from < to && !math.IsNaN(v); {
				bucket := (from - q.From) / step
				end := min(to, q.From+(bucket+1)*step)
				sums[bucket] += v * float64(end-from)
				weights[bucket] += float64(end - from)
				from = end
			}
		}
	}
	return sums, weights
}
