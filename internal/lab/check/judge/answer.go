package judge

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// groupKey joins the values of the labels by, so that keys sort as series must.
func groupKey(by []string, labels map[string]string) string {
	var key strings.Builder
	for _, name := range by {
		key.WriteString(labels[name] + "\x00")
	}
	return key.String()
}

// outlooks returns the sources that a reply may be about, by machine. It reports false if it cannot tell.
func (j *judge) outlooks(e *record.Event, edges []int64) ([]*outlook, bool) {
	var all []*outlook
	for _, m := range j.matching(e) {
		s := m.sources[e.Query.Metric]
		if s == nil {
			continue
		}
		if o := s.outlook(e, edges); o != nil {
			all = append(all, o)
		}
	}
	if slices.ContainsFunc(all, func(o *outlook) bool { return o.murky }) {
		j.count(Honest, "answers NOT checked, as their facts conflict", 1)
		return nil, false
	}
	return all, true
}

// checkAnswer checks a reply of /v1/query or of the Prometheus API.
func (j *judge) checkAnswer(e *record.Event) {
	q, edges := e.Query, bucketEdges(e.Query)
	all, ok := j.outlooks(e, edges)
	if !ok {
		return
	}
	groups := map[string][]*outlook{}
	for _, o := range all {
		key := groupKey(q.By, o.machine.labels)
		groups[key] = append(groups[key], o)
	}
	var series map[string]*client.Series
	if e.Kind == record.PromQL {
		series = j.promSeries(e, edges, groups)
	} else if series = j.checkFrame(e, edges, all, groups); series == nil {
		return
	}
	for key, members := range groups {
		if got := series[key]; got != nil {
			j.checkGroup(&group{e: e, key: key, members: members, edges: edges, got: got})
		} else if slices.ContainsFunc(members, func(o *outlook) bool { return !o.least().absent }) {
			j.fail(NotSilent, e, "group %q is neither answered nor named as unavailable", key)
		}
		delete(series, key)
	}
	for key := range series {
		j.fail(Once, e, "there is a series for %q, which has no source", key)
	}
}

// fits reports whether each column of a series has a figure for each bucket.
func fits(s *client.Series, q *client.Query) bool {
	lengths := []int{len(s.Observed), len(s.Lower), len(s.Upper), len(s.Stored), len(s.Missing), len(s.InTail)}
	if q.Then != "" {
		lengths = append(lengths, len(s.Coverage))
	}
	return slices.Min(lengths) == slices.Max(lengths) && lengths[0] == len(bucketEdges(q))-1
}

// checkFrame checks all of an answer but its cells, and returns its series by group. It takes
// unavailable groups out of groups, and rules out the states that the reports deny.
func (j *judge) checkFrame(e *record.Event, edges []int64, all []*outlook, groups map[string][]*outlook) map[string]*client.Series {
	q, a := e.Query, e.Answer
	if a.Metric != q.Metric || a.From != q.From || a.To != q.To ||
		a.Over != q.Over || a.Then != q.Then || a.Across != q.Across {
		j.fail(Form, e, "the answer is to another question")
	}
	series := map[string]*client.Series{}
	var stored int64
	for i := range a.Series {
		s := &a.Series[i]
		key := groupKey(q.By, s.Labels)
		if !fits(s, q) || i > 0 && key <= groupKey(q.By, a.Series[i-1].Labels) {
			j.fail(Form, e, "series %q is out of order, or does not have %d cells", key, len(edges)-1)
			return nil
		}
		for _, n := range s.Stored {
			stored += n
		}
		series[key] = s
	}
	certain := slices.DeleteFunc(slices.Clone(all), func(o *outlook) bool { return o.least().absent })
	if a.SourceCount < int64(len(certain)) || a.SourceCount > int64(len(all)) {
		j.fail(Inventory, e, "source_count is %d, for %d to %d declared sources", a.SourceCount, len(certain), len(all))
	}

	if len(a.Unavailable) > 0 {
		j.count(NotSilent, "partial answers", 1)
		if !q.Partial || a.Complete {
			j.fail(NotSilent, e, "groups are left out, with partial=%v and complete=%v", q.Partial, a.Complete)
		}
		for _, g := range a.Unavailable {
			delete(groups, groupKey(q.By, g.Labels))
		}
	} else {
		if stored != a.Stored {
			j.fail(Honest, e, "the cells hold %d readings, and the total is %d", stored, a.Stored)
		}
		j.checkTotals(e, all, a.Counts, a.Complete)
	}
	if q.Detail != client.DetailSummary {
		j.checkReports(e, all, groups)
	}
	return series
}

// checkReports checks that an answer reports on just the sources that need it, and rightly.
func (j *judge) checkReports(e *record.Event, all []*outlook, groups map[string][]*outlook) {
	a := e.Answer
	reports := map[string]*client.Report{}
	var sum client.Counts
	var holes int64
	for i := range a.Sources {
		r := &a.Sources[i]
		if i > 0 && r.Machine <= a.Sources[i-1].Machine {
			j.fail(Form, e, "the report on %s is out of order", r.Machine)
		}
		reports[r.Machine], sum, holes = r, plus(sum, r.Counts), holes+r.GapCount+r.TailCount
	}
	if sum.Stored = a.Stored; len(a.Unavailable) == 0 && sum != a.Counts {
		j.fail(Honest, e, "the reports add up to %+v, and the totals are %+v", sum, a.Counts)
	}
	if !a.HolesListed && (e.Query.Detail == client.DetailHoles || holes <= 10_000) {
		j.fail(Honest, e, "its %d holes are not listed", holes)
	}
	for _, o := range all {
		got := reports[o.machine.name]
		delete(reports, o.machine.name)
		if groups[groupKey(e.Query.By, o.machine.labels)] == nil {
			continue
		}
		if got == nil {
			j.narrow(e, o, "no report", func(v *view) bool { return v.report.Missing == 0 && !v.report.LimitsBroken })
		} else if j.checkCounts(e, o.String(), []*outlook{o}, got.Counts) {
			j.narrow(e, o, fmt.Sprintf("%+v", *got), func(v *view) bool { return sameReport(got, &v.report, a.HolesListed) })
		}
	}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		j.fail(Once, e, "there is a report on %s, which is not selected", name)
	}
}

// promSeries turns a Prometheus matrix into series by group. They lack Stored and InTail, and
// Observed holds only the points of complete windows.
func (j *judge) promSeries(e *record.Event, edges []int64, groups map[string][]*outlook) map[string]*client.Series {
	series := map[string]*client.Series{}
	of := func(key string) *client.Series {
		if series[key] == nil {
			blank := slices.Repeat(client.Floats{math.NaN()}, len(edges)-1)
			series[key] = &client.Series{Observed: blank, Lower: slices.Clone(blank), Upper: slices.Clone(blank), Missing: make([]int64, len(blank))}
		}
		return series[key]
	}
	for key := range groups {
		of(key)
	}
	for _, stream := range e.Matrix {
		labels := map[string]string{}
		for _, name := range e.Query.By {
			labels[name] = string(stream.Metric[prom.LabelName(name)])
		}
		s := of(groupKey(e.Query.By, labels))
		for _, point := range stream.Values {
			i, ok := slices.BinarySearch(edges[1:], int64(point.Timestamp)+1)
			if !ok {
				j.fail(Form, e, "a point at %d, which is no step", point.Timestamp)
				continue
			}
			switch v := float64(point.Value); stream.Metric["__lacuna__"] {
			case "lower":
				s.Lower[i] = v
			case "upper":
				s.Upper[i] = v
			case "missing":
				s.Missing[i] = int64(v)
			default:
				s.Observed[i], s.Lower[i], s.Upper[i] = v, v, v
			}
		}
	}
	// A plain point and two equal bounds say the same, and the rest of a series decides which is sent.
	for _, s := range series {
		for i, missing := range s.Missing {
			if s.Lower[i] == s.Upper[i] {
				if s.Observed[i] = s.Lower[i]; missing > 0 {
					s.Observed[i] = math.NaN()
				}
			}
		}
	}
	return series
}
