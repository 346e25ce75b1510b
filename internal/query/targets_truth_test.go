package query

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file works out the results of questions on series from their definitions, without holes or bounds.

// taken is a scrape, or the reading of a stream as one sample without labels.
type taken struct {
	time, seq int64
	samples   []scrape.Sample
}

// takings is what one term of a stream or a target took, in order.
type takings struct {
	catalog.Source
	taken []taken
}

// job returns a sample of the metric jobs, given the names and values of its labels in turn.
func job(value float64, labels ...string) scrape.Sample {
	var all []scrape.Label
	for pair := range slices.Chunk(labels, 2) {
		all = append(all, scrape.Label{Name: pair[0], Value: pair[1]})
	}
	series, err := scrape.NewSeries("jobs", all...)
	if err != nil {
		panic(err)
	}
	return scrape.Sample{Series: series, Value: value}
}

func (h *takings) fact(t taken) model.Fact {
	f := model.Fact{Source: h.ID, Period: h.Period, Step: h.Period, Epoch: h.FirstEpoch, Seq: t.seq, Time: t.time}
	if h.Target == nil {
		f.Values = []float64{t.samples[0].Value}
		return f
	}
	whole, err := scrape.New(t.samples...)
	if err != nil {
		panic(err)
	}
	f.Scrapes, f.Values = []scrape.Scrape{whole}, []float64{whole.Digest()}
	return f
}

// takingsOf gives what a machine's stream took to its terms.
func (c *testCluster) takingsOf(machine, stream string, all []taken) (terms []takings) {
	id, _ := c.latest().MetricID(stream)
	for _, m := range c.latest().Terms(machine) {
		s, _ := m.Source(id)
		terms = append(terms, takings{s, slices.DeleteFunc(slices.Clone(all), func(t taken) bool { return t.time < s.Start || t.time >= s.End })})
	}
	return terms
}

// truth is the result of each group that has a sample, in each bucket, and the start of each source by its key.
type truth struct {
	Request
	results map[targets.Key][]float64
	starts  map[targets.Key]int64
}

// instant divides all periods and the edges of all buckets in these tests.
const instant = 30 * second

func bucketsOf(r Request) (buckets []model.Span) {
	q, _ := r.question()
	for i := range q.Buckets {
		buckets = append(buckets, q.Bucket(i))
	}
	return buckets
}

// truthOf leaves out the samples that are not finite, unless they are only counted.
func truthOf(r Request, sources []takings) *truth {
	t := &truth{r, map[targets.Key][]float64{}, map[targets.Key]int64{}}
	matchers, _ := new(catalog.MatcherSet).Parse(r.Match)
	type sample struct {
		time   int64
		value  float64
		of, as string // the stored series, and all its labels
	}
	groups := map[targets.Key][]sample{}
	for _, h := range sources {
		fails := func(m *catalog.Matcher) bool {
			fixed := (&targets.Question{By: []string{m.Name}}).KeyOf(h.Source)
			return !fixed.IsOpen() && !m.Matches(string(fixed[:len(fixed)-1]))
		}
		if slices.ContainsFunc(matchers, fails) {
			continue
		}
		key := (&targets.Question{By: r.By}).KeyOf(h.Source)
		if start, has := t.starts[key]; !has || h.Start < start {
			t.starts[key] = h.Start
		}
		for i, scraped := range h.taken {
			lasts := model.Span{From: model.Floor(scraped.time, h.Period)}
			lasts.To = min(lasts.From+max(h.Hold, h.Period), h.Until())
			if i+1 < len(h.taken) {
				lasts.To = min(lasts.To, model.Floor(h.taken[i+1].time, h.Period))
			}
			if r.Over != "" {
				lasts = model.Span{From: scraped.time, To: scraped.time + 1}
			}
			for _, s := range scraped.samples {
				all := *h.Machine
				if h.Target != nil {
					all.Labels = catalog.SeriesLabels(nil, h.Fixed(), s.Series)
				}
				if !matchers.Match(&all) || !scrape.IsKnown(s.Value) && r.Over != "count" && r.Across != "count" {
					continue
				}
				key, name := targets.NewKey(r.By, all.Label), fmt.Sprint(h.Machine.Name, "/", h.Metric, string(s.Series))
				labelled := fmt.Sprint(h.Machine.Name, "/", h.Metric, all.Labels)
				for at := lasts.From; at < lasts.To; at += instant {
					groups[key] = append(groups[key], sample{at, s.Value, name, labelled})
				}
			}
		}
	}
	for key, samples := range groups {
		sort.SliceStable(samples, func(i, j int) bool { return samples[i].time < samples[j].time })
		for _, bucket := range bucketsOf(r) {
			byTime, bySeries := map[int64][]float64{}, map[string][]float64{}
			from := func(t int64) int { return sort.Search(len(samples), func(i int) bool { return samples[i].time >= t }) }
			within, as, first, apart := samples[from(bucket.From):from(bucket.To)], map[string]string{}, map[sample]string{}, map[string]string{}
			for i := 0; i < len(within) && r.Over != ""; i++ { // a series is its labels, unless one scrape has them twice
				s, scraped := within[i], sample{time: within[i].time, as: within[i].as}
				if other := first[scraped]; other != "" {
					apart[other], apart[s.of] = other, s.of
				}
				as[s.of], first[scraped] = s.as, s.of
			}
			for _, s := range within {
				name := cmp.Or(apart[s.of], as[s.of])
				byTime[s.time], bySeries[name] = append(byTime[s.time], s.value), append(bySeries[name], s.value)
			}
			t.results[key] = append(t.results[key], t.reduce(key, bucket, byTime, bySeries))
		}
	}
	return t
}

func (t *truth) reduce(key targets.Key, bucket model.Span, byTime map[int64][]float64, bySeries map[string][]float64) float64 {
	var figures []float64
	if t.Over != "" {
		for values := range maps.Values(bySeries) {
			figures = append(figures, plainly(t.Over, values))
		}
		return plainly(t.Across, figures)
	}
	begins, level := bucket.To, math.NaN()
	for source, start := range t.starts {
		if key.Fits(source) {
			begins = min(begins, max(start, bucket.From))
		}
	}
	for at := begins; at < bucket.To; at += instant {
		if level = plainly(t.Across, byTime[at]); byTime[at] == nil && (t.Across == "sum" || t.Across == "count") {
			level = 0
		}
		if !math.IsNaN(level) {
			figures = append(figures, level)
		}
	}
	if t.Then == "last" {
		return level
	}
	return plainly(t.Then, figures)
}

func plainly(reduction string, values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	switch n := len(values); {
	case n == 0:
		return math.NaN()
	case reduction == "avg":
		return sum / float64(n)
	case reduction == "integral":
		return sum * float64(instant/second)
	case reduction == "count":
		return float64(n)
	case reduction == "min":
		return slices.Min(values)
	case reduction == "max":
		return slices.Max(values)
	case reduction == "last":
		return values[n-1]
	case reduction == "p60":
		return slices.Sorted(slices.Values(values))[(60*n+99)/100-1]
	}
	return sum
}

// of returns the results of any group.
func (t *truth) of(key targets.Key) []float64 {
	if t.results[key] != nil {
		return t.results[key]
	}
	var results []float64
	for _, bucket := range bucketsOf(t.Request) {
		results = append(results, t.reduce(key, bucket, nil, nil))
	}
	return results
}

// reductions returns a request with each way to reduce.
func reductions(r Request) (all []Request) {
	for _, r.Across = range []string{"sum", "count", "min", "max", "avg"} {
		r.Over = ""
		for _, r.Then = range []string{"avg", "integral", "min", "max", "last", "p60"} {
			all = append(all, r)
		}
		r.Then = ""
		for _, r.Over = range []string{"avg", "sum", "count", "min", "max", "last"} {
			all = append(all, r)
		}
	}
	return all
}

func nearly(a, b float64) bool {
	return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b)) || math.IsNaN(a) && math.IsNaN(b)
}

// excludes describes a cell whose bounds do not hold its true result.
func excludes(s *wire.Series, results []float64) string {
	for i, v := range results {
		holds := math.IsNaN(v) || (s.Lower[i] <= v || nearly(s.Lower[i], v)) && (v <= s.Upper[i] || nearly(s.Upper[i], v))
		if !holds || s.Missing[i] == 0 && !(nearly(s.Lower[i], v) && nearly(s.Upper[i], v) && nearly(s.Observed[i], v)) {
			return fmt.Sprintf("bucket %d of %v is truly %v, but has %v within %v to %v, and lacks %d", i, s.Labels, v, s.Observed[i], s.Lower[i], s.Upper[i], s.Missing[i])
		}
	}
	return ""
}

// misobserves describes a cell that lacks the result on the stored scrapes.
func misobserves(s *wire.Series, results []float64) string {
	for i, v := range results {
		if unheard := s.Missing[i] > 0 && v == 0 && math.IsNaN(s.Observed[i]); !nearly(s.Observed[i], v) && !unheard {
			return fmt.Sprintf("bucket %d of %v has observed %v, want %v", i, s.Labels, s.Observed[i], v)
		}
	}
	return ""
}

// widens describes a cell that knows less than it did: by its bounds, and perhaps by its counts.
func widens(before, after *wire.Series, counts bool) string {
	for i := range before.Lower {
		narrows := math.IsNaN(after.Lower[i]) && math.IsNaN(after.Upper[i]) || after.Lower[i] >= before.Lower[i] && after.Upper[i] <= before.Upper[i]
		if !narrows || counts && after.Missing[i] > before.Missing[i] || after.InTail[i] > before.InTail[i] || after.Stored[i] < before.Stored[i] {
			cell := func(s *wire.Series) string {
				return fmt.Sprint(s.Labels, s.Lower[i], " to ", s.Upper[i], " with ", []int64{s.Stored[i], s.Missing[i], s.InTail[i]})
			}
			return fmt.Sprintf("bucket %d was %s, and is %s", i, cell(before), cell(after))
		}
	}
	return ""
}

// groupsOf is an answer's series by their keys.
type groupsOf = targets.Keys[*wire.Series]

// judge describes the first fault that check finds in a group, listed or not.
func judge(groups *groupsOf, t *truth, check func(*wire.Series, []float64) string) (fault string) {
	for key, s := range groups.Of {
		fault += check(s, t.of(key))
	}
	for key, results := range t.results {
		if s := standIn(groups, key); s != nil {
			fault += check(s, results)
		} else if slices.ContainsFunc(results, func(v float64) bool { return v != 0 && !math.IsNaN(v) }) {
			fault += fmt.Sprintf("no series stands for %q, which has %v", key, results)
		}
	}
	return fault
}

// judgeNarrowing is judge for two answers in turn.
func judgeNarrowing(before, after *groupsOf, counts bool) (fault string) {
	for key, s := range after.Of {
		if was := standIn(before, key); was != nil {
			fault += widens(was, s, counts)
		} else {
			fault += fmt.Sprintf("no series stood for %v", s.Labels)
		}
	}
	for key, was := range before.Of {
		if s := standIn(after, key); s != nil {
			fault += widens(was, s, counts)
		}
	}
	return fault
}
