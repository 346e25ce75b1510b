package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// ErrNoMachines refuses a night that has lost the index which leads to its machines. Nothing has been changed.
var ErrNoMachines = errors.New("the night has lost its list of machines")

// RestoreNight is [Options.Restore] for a night of a shelf. It takes every sound object, and lists the others in [Restored.Lost].
func (o Options) RestoreNight(ctx context.Context, c *client.Client, shelf Shelf, night Night, progress Progress) (Restored, error) {
	ctx = client.AsStored(ctx)
	if err := o.check(); err != nil {
		return Restored{}, err
	}
	all, err := shelf.openMachines(ctx, night)
	if isDamage(err) {
		return Restored{}, fmt.Errorf("%w: %w", ErrNoMachines, err)
	} else if err != nil {
		return Restored{}, err
	}
	// No source is done before the last month, so progress goes by the share of the bytes.
	var done int64
	r := nightRestorer{restorer: o.newRestorer(c, &all.contents.Header, func(int64) {}), shelf: shelf, advance: func(bytes int64) {
		done += bytes
		progress(int64(float64(night.Sources)*float64(done)/float64(night.Bytes)), night.Sources)
	}}
	r.advance(0)
	if err = r.restoreNight(ctx, all); err == nil {
		progress(night.Sources, night.Sources)
	}
	restored, err := r.outcome(ctx, &Totals{Sources: night.Sources, Readings: night.Readings}, err)
	return restored.without(slices.SortedFunc(slices.Values(r.lost), byObject)), err
}

type nightRestorer struct {
	*restorer
	shelf   Shelf
	advance func(bytes int64)
	lost    []*Damage
}

// noteLost notes a [Damage], and returns any other error.
func (r *nightRestorer) noteLost(err error) error {
	lost, err := asLost(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, damage := range lost {
		if !slices.ContainsFunc(r.lost, func(d *Damage) bool { return d.Object == damage.Object }) {
			r.lost = append(r.lost, damage)
		}
	}
	return err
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
	// lost has the times of which it lacks an object.
	lost []model.Span
}

func (r *nightRestorer) restoreNight(ctx context.Context, night *openNight) error {
	groups := make([]*group, len(night.contents.Groups))
	err := inParallel(ctx, len(groups), func(ctx context.Context, i int) (err error) {
		groups[i], err = getJSON[group](ctx, r.shelf, night.contents.Groups[i])
		return r.noteLost(err)
	})
	if err != nil {
		return err
	}
	if err := r.begin(ctx, night.entries); err != nil {
		return err
	}
	months := map[int64][]monthRestore{}
	for _, group := range groups {
		if group == nil { // its sources stay tails
			continue
		}
		g := &groupRestore{group: group}
		for _, source := range g.Sources {
			name := g.nameOf(&source)
			g.cutters = append(g.cutters, cutter{name: name, life: r.lives[name], horizon: g.Horizon, salvager: newSalvager(source.Period)})
		}
		for _, m := range append(g.Months, monthRef{From: model.Forever}) {
			months[m.From] = append(months[m.From], monthRestore{groupRestore: g, monthRef: m, month: new(month)})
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

// readMonth returns the records of a month's sound objects of readings, and notes the times of the others.
func (r *nightRestorer) readMonth(ctx context.Context, m *monthRestore) ([]record, error) {
	if m.From == model.Forever {
		return nil, nil
	}
	read, err := getJSON[month](ctx, r.shelf, m.ref)
	if err != nil { // its holes may have begun at any earlier time
		m.lost = []model.Span{{To: m.From + monthLength}}
		return nil, r.noteLost(err)
	}
	m.month = read
	days := slices.DeleteFunc(m.month.daysFrom(m.Horizon), func(d dayRef) bool { return d.Scrapes })
	objects, failures := make([][]record, len(days)), make([]error, len(days))
	err = inParallel(ctx, len(days), func(ctx context.Context, i int) error {
		objects[i], failures[i] = r.getRecords(ctx, days[i])
		return r.noteLost(failures[i])
	})
	for i, d := range days {
		if failures[i] != nil {
			m.lost = append(m.lost, model.Span{From: d.Day, To: d.Day + model.Day})
		}
	}
	if err != nil || len(m.lost) == 0 || !wire.IsTarget(m.Metric) {
		return slices.Concat(objects...), err
	}
	// A target's scrapes say all that the digests of their day did.
	for i, d := range days {
		if len(within(m.lost, model.Span{From: d.Day, To: d.Day + 1})) > 0 {
			objects[i] = nil
		}
	}
	outlined, err := r.outlineScrapes(ctx, m)
	return append(slices.Concat(objects...), outlined...), err
}

// outlineScrapes returns records with the numbers and times of the scrapes in a month's lost days.
func (r *nightRestorer) outlineScrapes(ctx context.Context, m *monthRestore) (outlined []record, _ error) {
	for _, d := range m.month.Days {
		if !d.Scrapes || len(within(m.lost, model.Span{From: d.Day, To: d.Day + 1})) == 0 {
			continue
		}
		records, err := r.shelf.getRecords(ctx, d.ref)
		if err := r.noteLost(err); err != nil {
			return nil, err
		}
		for _, scrapes := range records {
			frame, err := new(client.WriteDecoder).Decode(scrapes.bytes)
			if err != nil {
				return nil, err
			}
			var bare client.SourceReadings
			for _, run := range frame.Runs {
				bare.Runs = append(bare.Runs, client.StoredRun{Epoch: run.Epoch, Seq: run.Seq, Times: timesOf(&run), Values: make([]float64, len(run.Scrapes))})
			}
			outlined = append(outlined, record{scrapes.id, client.AppendSourceReadings(nil, &bare)})
		}
	}
	return outlined, nil
}

func (r *nightRestorer) restoreReadings(ctx context.Context, m *monthRestore) error {
	sound, err := r.readMonth(ctx, m)
	if err != nil {
		return err
	}
	records := map[uint64][][]byte{}
	for _, record := range sound {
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
			if p, found := m.cutters[i].next(holes, runs, m.lost); found {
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
		return r.noteLost(err) // the marks around its scrapes leave gaps for them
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
