package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file gives the readings of a metric that targets have: their scrapes, with only the samples that match.

// usualMatched is how many samples of a scrape are taken to match, until it is read.
const usualMatched = 16

// settleTargets drops the targets of a backup's plan, since that asks for each by its name. It tells whether there were any.
func (p *plan) settleTargets(ctx context.Context, metric string, plain bool) (dropped bool, _ error) {
	switch {
	case len(p.targets) == 0:
	case optionsOf(ctx).backup && len(p.selected) > 0:
		p.sources, p.targets = p.sources-p.targetCount(), nil
		return true, nil
	case plain:
		return false, wire.Invalidf("targets may have series of %.100q, which this client cannot read: use a newer lacuna", metric)
	}
	return false, nil
}

// addTargetsTo adds the plan's to its streams. All are in the order of machines, terms and names.
func (p *plan) addTargetsTo(sources []*catalog.Source) []*catalog.Source {
	if len(p.targets) == 0 {
		return sources
	}
	for _, selected := range p.targets {
		for i := range selected.Sources {
			sources = append(sources, &selected.Sources[i])
		}
	}
	slices.SortFunc(sources, func(a, b *catalog.Source) int {
		if a.Machine.ID != b.Machine.ID {
			return compareNames(named(a.Machine), named(b.Machine))
		}
		return cmp.Compare(p.snapshot.MetricName(a.Metric), p.snapshot.MetricName(b.Metric))
	})
	return sources
}

// seriesRequest follows [wantsSeries].
type seriesRequest struct {
	Metric, Match string
	Targets       []fixedTarget // in the order of their ids
}

type fixedTarget struct {
	ID    model.SourceID
	Fixed []catalog.Label
}

func newSeriesRequest(s wire.Selection, sources []*catalog.Source) *seriesRequest {
	r := &seriesRequest{Metric: s.Metric, Match: s.Match}
	for _, source := range sources {
		if source.Target != nil {
			r.Targets = append(r.Targets, fixedTarget{source.ID, source.Fixed()})
		}
	}
	slices.SortFunc(r.Targets, func(a, b fixedTarget) int { return cmp.Compare(a.ID, b.ID) })
	return r
}

func (r *seriesRequest) code(c *coder) {
	c.text(&r.Metric)
	c.text(&r.Match)
	codeList(c, &r.Targets, func(c *coder, t *fixedTarget) {
		codeNumber(c, &t.ID)
		codeList(c, &t.Fixed, func(c *coder, l *catalog.Label) {
			c.text(&l.Name)
			c.text(&l.Value)
		})
	})
}

// seriesPage is a [seriesRequest] that a replica works on.
type seriesPage struct {
	seriesRequest
	matchers catalog.Matchers
	held     *memory.Reservation
	listed   atomic.Int64 // the bytes of the lists in the page
}

// read sets the runs of a reader's source i, which has an id.
func (s *seriesPage) read(p *pageEntry, id model.SourceID, reader *view.Reader, i int, span model.Span) error {
	k, isTarget := slices.BinarySearchFunc(s.Targets, id, func(t fixedTarget, id model.SourceID) int { return cmp.Compare(t.ID, id) })
	if !isTarget {
		return p.readRuns(reader, i, span)
	}
	var samples view.Samples
	samples.Reset(s.Metric)
	samples.Memory = s.held
	defer samples.Reset("")
	var all []catalog.Label
	matches := func(name int32) bool {
		all = catalog.SeriesLabels(all, s.Targets[k].Fixed, samples.Series(name))
		return s.matchers.MatchLabels(all)
	}
	p.runs, p.until = nil, span.To
	room := pageReadings / len(s.Targets)
	for _, day := range reader.Days() {
		within := model.Span{From: max(day, span.From), To: min(day+model.Day, span.To)}
		if room <= 0 {
			p.until = min(p.until, within.From)
			break
		}
		samples.Reset(s.Metric)
		if err := reader.Samples(&samples, i, within, matches); err != nil {
			return err
		}
		scrapes, err := s.scrapesOf(&samples, &room)
		if err != nil {
			return err
		}
		if len(scrapes) < len(samples.Times) {
			p.until, within.To = samples.Times[len(scrapes)], samples.Times[len(scrapes)]
		}
		runs, err := reader.BareRuns(i, within)
		if err != nil {
			return err
		}
		for _, run := range runs {
			run.Scrapes, scrapes = scrapes[:run.Len()], scrapes[run.Len():]
			p.runs = append(p.runs, run)
		}
	}
	return nil
}

// listFailed adds to an entry's holes the time in which a reader's source i has failed for the metric.
func (s *seriesPage) listFailed(
	ctx context.Context, p *pageEntry, snapshot *inventory.Snapshot, of view.Outline, reader *view.Reader, i int,
) (err error) {
	id := cmp.Or(of.StoredAs, of.ID)
	if m := snapshot.MachineByID(id.Machine()); m != nil {
		if source, declared := m.Source(id.Metric()); declared {
			p.holes, err = reader.ListFailed(ctx, p.holes, i, &source, s.Metric, s.held)
		}
	}
	return err
}

// scrapesOf returns the first scrapes of some samples, until their weight has used up the room.
func (s *seriesPage) scrapesOf(samples *view.Samples, room *int) (scrapes []scrape.Scrape, err error) {
	added, changed := make([]int, len(samples.Times)+1), make([]bool, len(samples.Times)+1)
	for _, lane := range samples.Lanes {
		for _, in := range lane.Present {
			added[in.From], added[in.To] = added[in.From]+1, added[in.To]-1
			changed[in.From], changed[in.To] = true, true
		}
	}
	var list scrape.List
	before := *room
	for place, n := 0, 0; place < len(samples.Times) && *room > 0 && err == nil; place++ {
		if changed[place] {
			list, err = listAt(samples, place)
			*room -= scrape.Burden([]scrape.Scrape{{List: list}}) + len(samples.Lanes)/8
		}
		n += added[place]
		scrapes, *room = append(scrapes, scrape.Scrape{List: list, Values: make([]float64, 0, n)}), *room-n-4
	}
	err = cmp.Or(err, s.held.TryGrow(int64(before-*room)*readingBytes))
	var values []float64
	taken := series.Stretch{To: len(scrapes)}
	for lane := 0; lane < len(samples.Lanes) && err == nil; lane++ {
		values, err = samples.Values(values[:0], lane, taken)
		rest := values
		for _, in := range samples.Lanes[lane].Present {
			for place := in.From; place < in.To && len(rest) > 0; place++ {
				scrapes[place].Values, rest = append(scrapes[place].Values, rest[0]), rest[1:]
			}
		}
	}
	return scrapes, err
}

// listAt returns the series that have a sample in one scrape.
func listAt(samples *view.Samples, place int) (scrape.List, error) {
	var present []scrape.Series
	for _, lane := range samples.Lanes {
		k, _ := slices.BinarySearchFunc(lane.Present, place+1, func(in series.Stretch, end int) int { return cmp.Compare(in.To, end) })
		if k < len(lane.Present) && lane.Present[k].From <= place {
			present = append(present, samples.Series(lane.Name))
		}
	}
	return scrape.NewList(present)
}
