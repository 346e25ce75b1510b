package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// RestoreNight is [Options.Restore] for a night of a shelf.
func (o Options) RestoreNight(ctx context.Context, c *client.Client, shelf Shelf, night Night, progress Progress) (Restored, error) {
	ctx = client.AsStored(ctx)
	if err := o.check(); err != nil {
		return Restored{}, err
	}
	all, err := shelf.open(ctx, night)
	if err != nil {
		return Restored{}, err
	}
	// No source is done before the last month, so progress goes by the share of the bytes.
	var done int64
	r := nightRestorer{o.newRestorer(c, &all.contents.Header, func(int64) {}), shelf, func(bytes int64) {
		done += bytes
		progress(int64(float64(night.Sources)*float64(done)/float64(night.Bytes)), night.Sources)
	}}
	r.advance(0)
	if err = r.restoreNight(ctx, all); err == nil {
		progress(night.Sources, night.Sources)
	}
	return r.outcome(ctx, &Totals{Sources: night.Sources, Readings: night.Readings}, err)
}

type nightRestorer struct {
	*restorer
	shelf   Shelf
	advance func(bytes int64)
}

// groupRestore is a group on its way into the archive.
type groupRestore struct {
	*group
	cutters []cutter
}

// monthRestore is one month of that. After the last comes one without an object, for the last holes.
type monthRestore struct {
	*groupRestore
	monthRef
	month *month
}

func (r *nightRestorer) restoreNight(ctx context.Context, night *openNight) error {
	if err := r.begin(ctx, night.entries); err != nil {
		return err
	}
	months := map[int64][]monthRestore{}
	for _, group := range night.groups {
		g := &groupRestore{group: group}
		for _, source := range g.Sources {
			g.cutters = append(g.cutters, cutter{name: g.nameOf(&source), life: r.lives[g.nameOf(&source)], horizon: g.Horizon})
		}
		for _, m := range append(g.Months, monthRef{From: model.Forever}) {
			months[m.From] = append(months[m.From], monthRestore{g, m, new(month)})
		}
	}
	for _, from := range slices.Sorted(maps.Keys(months)) {
		if err := r.restoreMonth(ctx, months[from]); err != nil {
			return err
		}
		delete(months, from)
	}
	return nil
}

// restoreMonth restores groups side by side, and so shards too. As in a file, scrapes follow the runs that they fill.
func (r *nightRestorer) restoreMonth(ctx context.Context, groups []monthRestore) error {
	err := inParallel(ctx, len(groups), func(ctx context.Context, i int) error { return r.restoreReadings(ctx, &groups[i]) })
	if err != nil {
		return err
	}
	var scrapes []func(context.Context) error
	for _, m := range groups {
		for _, d := range m.month.daysFrom(max(m.Horizon, r.horizon)) {
			if d.Scrapes {
				scrapes = append(scrapes, func(ctx context.Context) error { return r.restoreDayOfScrapes(ctx, m.group, d) })
			}
		}
	}
	return inParallel(ctx, len(scrapes), func(ctx context.Context, i int) error { return scrapes[i](ctx) })
}

func (r *nightRestorer) getRecords(ctx context.Context, d dayRef) ([]record, error) {
	r.mu.Lock()
	r.advance(d.Size)
	r.mu.Unlock()
	return r.shelf.getRecords(ctx, d.ref)
}

func (r *nightRestorer) restoreReadings(ctx context.Context, m *monthRestore) (err error) {
	if m.From != model.Forever {
		if m.month, err = getJSON[month](ctx, r.shelf, m.ref); err != nil {
			return err
		}
	}
	days := slices.DeleteFunc(m.month.daysFrom(m.Horizon), func(d dayRef) bool { return d.Scrapes })
	objects := make([][]record, len(days))
	err = inParallel(ctx, len(days), func(ctx context.Context, i int) (err error) {
		objects[i], err = r.getRecords(ctx, days[i])
		return err
	})
	if err != nil {
		return err
	}
	records := map[uint64][][]byte{}
	for _, record := range slices.Concat(objects...) {
		records[record.id] = append(records[record.id], record.bytes)
	}
	before := m.cutters
	return r.restoreFrame(ctx, func(ctx context.Context, p *pass) error {
		m.cutters = slices.Clone(before)
		return r.restorePieces(ctx, m.Metric, m.Horizon, p, func(add func(piece) error) error { return m.cut(records, add) })
	})
}

// cut passes on the next piece of each source that has one.
func (m *monthRestore) cut(records map[uint64][][]byte, add func(piece) error) error {
	for i, source := range m.Sources {
		holes := m.month.appendHoles(nil, &source, m.Horizon)
		if m.From == model.Forever {
			holes = append(holes, source.LastHole())
		}
		err := decodeRuns(records[source.ID], func(runs []client.StoredRun) error {
			if p, found := m.cutters[i].next(holes, runs); found {
				return add(p)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *nightRestorer) restoreDayOfScrapes(ctx context.Context, g *group, d dayRef) error {
	records, err := r.getRecords(ctx, d)
	if err != nil {
		return err
	}
	// A record has the name and term that its source had when it was written.
	names := map[uint64]sourceName{}
	for _, source := range g.Sources {
		names[source.ID] = g.nameOf(&source)
	}
	for _, record := range records {
		err := r.restoreFrame(ctx, func(ctx context.Context, p *pass) error {
			return r.fillRuns(ctx, record.bytes, func(*client.Run) sourceName { return names[record.id] }, p)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
