package promapi

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file lists the series of targets. Nobody declares those, so only the replicas know them.

// maxStored is the most series, or values of a label, that the targets of one selector may give.
const maxStored = 250_000

// listing says what is wanted of the stored series.
type listing struct {
	// function and by are those of a [points.Question].
	function string
	by       points.Names
	// add takes what is found. Its memory is on the request's account.
	add    func(labels.Labels)
	answer *reply
}

// targets returns those of a selection that were in service during it.
func (s *server) targets(r *http.Request, in selection) (all []catalog.Source, _ error) {
	selected, err := s.Archive.Targets(r.Context(), s.asker(r), in.snapshot, in.Names, in.Machines)
	for source := range in.inService(selected) {
		all = append(all, *source)
	}
	return all, err
}

// listStored does a listing for a selection. Shards that cannot be read leave it short, with a warning.
func (s *lookUp) listStored(r *http.Request, in selection, l listing) error {
	targets, err := s.targets(r, in)
	var hold int64 // for which a scrape before the range may count in it
	for i := range targets {
		hold = max(hold, expr.Interval(&targets[i]))
	}
	span := model.Span{From: max(max(in.during.From, 0)-hold+1, in.snapshot.Horizon, 0), To: min(in.during.To, s.Now().UnixMilli()+model.Day) + 1}
	if err != nil || l.addFixed(targets, in.Selector) || span.Empty() {
		return err
	}
	q := &points.Question{
		Grid:    model.Grid{Span: span, Step: span.Length(), Width: span.Length(), Buckets: 1},
		Metrics: in.Names, Matchers: in.Machines, Function: l.function, By: l.by, MaxRows: maxStored,
	}
	// One more than the limit shows that there are more, and one row may be for the series that lack the label.
	if limit, _ := limitOf(r); limit > 0 && limit <= maxStored {
		q.MaxRows, q.Cuts = int64(limit)+2, true
	}
	basis := new(query.Basis)
	err = s.Archive.Points(basis.In(r.Context()), s.asker(r), q, func(rows []points.Row) error {
		s.isCurrent = s.isCurrent || basis.Planned().Revision == s.snapshot.Revision
		if err := s.confirm(r); err != nil {
			return err
		}
		var size int64
		for _, row := range rows {
			size += row.KeyBytes() + seriesBytes
		}
		if err := memory.Grow(r.Context(), size); err != nil {
			return err
		}
		var b labels.ScratchBuilder
		for _, row := range rows {
			set, _ := row.Labels(&b)
			l.add(set)
		}
		return nil
	})
	if wire.HasCode(err, wire.CodeUnavailable) {
		l.answer.Warn("the series of targets are left out: %v", err)
		return nil
	}
	return executionError(err)
}

// addFixed adds what the inventory tells of one label's values, and tells whether that is all. Like a machine, a target that
// was never heard from has its fixed labels, but it has no metric.
func (l listing) addFixed(targets []catalog.Source, by expr.Selector) (isAll bool) {
	if len(by.Names) > 0 || l.by.AllBut {
		return len(targets) == 0
	}
	isAll = true
	for _, t := range targets {
		value := t.FixedLabel(l.by.Listed[0])
		if value == "" || slices.ContainsFunc(by.Machines, func(m *catalog.Matcher) bool { return t.FixedLabel(m.Name) == "" }) {
			isAll = false
		} else {
			l.add(labels.FromStrings(l.by.Listed[0], value))
		}
	}
	return isAll
}

// declarers counts the sources that may give a metric.
type declarers struct {
	streams, targets int
	period           int64 // the longest
}

// addTargets adds the targets of a selection to the declarers of each metric that they have stored.
func (s *lookUp) addTargets(r *http.Request, in selection, byMetric map[string]declarers, answer *reply) error {
	targets, err := s.targets(r, in)
	var metrics []string
	if err == nil {
		add := func(set labels.Labels) { metrics = append(metrics, set.Get(expr.NameLabel)) }
		err = s.listStored(r, in, listing{points.Labels, points.Only(expr.NameLabel), add, answer})
	}
	byProfile := map[catalog.Profile]declarers{}
	for _, t := range targets {
		d := byProfile[t.Target.Profile]
		byProfile[t.Target.Profile] = declarers{0, d.targets + 1, max(d.period, t.Period)}
	}
	if err != nil || len(byProfile) == 0 {
		return err
	}
	cost := sourceCost * time.Duration(len(metrics)*len(byProfile))
	return s.Archive.Run(r.Context(), sched.Single(s.asker(r), cost, func() error {
		for profile, more := range byProfile {
			for i := 0; i < len(metrics) && r.Context().Err() == nil; i++ {
				if _, allowed := profile.Limits(metrics[i]); allowed {
					d := byMetric[metrics[i]]
					byMetric[metrics[i]] = declarers{d.streams, d.targets + more.targets, max(d.period, more.period)}
				}
			}
		}
		return r.Context().Err()
	}))
}
