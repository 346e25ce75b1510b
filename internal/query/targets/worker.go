package targets

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Worker runs tasks. It reuses its memory.
type Worker struct {
	// Unknown has, for each source of the last task, the times of the scrapes in which it met a sample that is not finite.
	Unknown [][]int64
	// Stored has the number of scrapes of each in the range, or -1 if it has not counted them.
	Stored []int64

	job
	writer Writer
	limits []scrape.Limits // of each source
	window window
	names  grouper
	// live has the rows that are not packed.
	live   map[*entry]row
	levels levelWork
	over   overWork
	holes  []model.Hole
	packed []byte
}

// job is what a worker has in hand.
type job struct {
	*Table
	task   *Task
	ctx    context.Context
	reader *view.Reader
	// counter has the same sources, in a level question.
	counter *level.Worker
	out     []byte
	claimed int64 // for the series that it has met

	stretchIndex int
	grid         model.Grid // of that stretch
}

// Run adds a task's targets to the table, and appends the records of the blocks that this completes. The reader has the
// task's sources, and in a level question so has the counter.
func (w *Worker) Run(ctx context.Context, out []byte, t *Table, task *Task, reader *view.Reader, counter *level.Worker) (_ []byte, err error) {
	w.job = job{Table: t, task: task, ctx: ctx, reader: reader, counter: counter, out: out}
	w.begin()
	defer w.end()
	for i := 0; i < len(task.Sources) && err == nil && (w.Level || !w.Scrapes); i++ {
		err = reader.RetractFailed(ctx, i, &task.Sources[i], w.Metric, w.Memory)
	}
	for w.stretchIndex = 0; w.stretchIndex < t.stretches() && err == nil; w.stretchIndex++ {
		w.grid = t.stretch(w.stretchIndex)
		err = w.addStretch()
	}
	return w.names.appendLabelled(w.out), err
}

func (w *Worker) begin() {
	w.window.Reset(w.Metric)
	w.window.Memory = w.Memory
	w.names.reset(w.Question, &w.window.Samples)
	w.live, w.Unknown = map[*entry]row{}, zeroed(w.Unknown, len(w.task.Sources))
	w.limits = buffers.Sized(w.limits, len(w.task.Sources))
	w.Stored = slices.Repeat([]int64{-1}, len(w.task.Sources))
	var profile catalog.Profile
	var declared scrape.Limits
	for i, s := range w.task.Sources {
		if s.Target.Profile != profile {
			profile = s.Target.Profile
			declared, _ = profile.Limits(w.Metric)
		}
		w.limits[i] = declared.Without(s.Target.Breach(w.Metric))
	}
}

func (w *Worker) end() {
	w.Memory.Shrink(w.claimed)
	w.over.unfinished = nil
	w.window.Reset("")
	w.levels.totals.forget()
	w.job, w.live, w.names = job{}, nil, grouper{}
}

func (w *Worker) addStretch() error {
	if w.Level {
		if err := w.beginLevels(); err != nil {
			return err
		}
	}
	done := 0
	for i, terms := range w.task.targets {
		if err := w.addTarget(terms); err != nil {
			return err
		}
		b := w.task.entries[terms[0]].block
		done += len(terms)
		if i+1 < len(w.task.targets) && w.task.entries[w.task.targets[i+1][0]].block == b {
			continue
		}
		if err := w.deliver(b, done); err != nil {
			return err
		}
		done = 0
	}
	return nil
}

// addTarget goes through a target's time once for each so many of its groups.
func (w *Worker) addTarget(terms []int) error {
	pass, rowSize := w.passOver, int64(w.grid.Buckets)
	if w.Level {
		pass = w.passLevel
	}
	if w.Level && !w.levelReduction().Additive() {
		const stepsLikeCell = 32
		rowSize += w.grid.Length() / max(w.task.Sources[terms[0]].Period, w.task.Sources[terms[0]].Interval) / stepsLikeCell
	}
	atOnce := int(max(liveCells/rowSize, 1))
	for w.names.beginTarget(atOnce); w.names.nextPass(); {
		if err := w.makeRoom(atOnce); err != nil {
			return err
		}
		if err := pass(terms); err != nil {
			return err
		}
	}
	return nil
}

// makeRoom packs the live rows, if they are those of over so many groups.
func (w *Worker) makeRoom(groups int) error {
	if len(w.live) <= groups+min(len(w.task.Sources), liveCells/w.grid.Buckets) {
		return nil
	}
	return w.pack(func(*entry) bool { return true })
}

// open opens the window for a span of a source, and returns its lanes by the groups of this pass.
func (w *Worker) open(source int, span model.Span) ([]*group, error) {
	w.names.turnTo(w.task.Sources[source])
	if err := cmp.Or(w.ctx.Err(), w.reader.Samples(&w.window.Samples, source, span, w.names.wants)); err != nil {
		return nil, err
	}
	groups, err := w.names.sortLanes(w.Table, w.task.entries[source].block)
	return groups, cmp.Or(err, w.claim())
}

// claim puts on the account what grows with the number of series, which may come and go by the million.
func (w *Worker) claim() error {
	const tallyBytes, unknownBytes, free = 160, 48, 1 << 20
	more := w.names.bytes + int64(len(w.over.unfinished))*tallyBytes + w.names.unknowns*unknownBytes - w.claimed
	if more < free {
		return nil
	}
	err := w.Memory.TryGrow(more)
	if err == nil {
		w.claimed += more
	}
	return err
}

// row returns the one that the worker adds to for a key.
func (w *Worker) row(e *entry) row {
	r := w.live[e]
	if r == nil {
		r = w.newRow(w.grid)
		w.live[e] = r
	}
	return r
}

// rowOf is row for a group of a source.
func (w *Worker) rowOf(source int, g *group) (_ row, err error) {
	if g.entry == nil {
		g.entry, err = w.entry(w.task.entries[source].block, g.key)
	}
	return w.row(g.entry), err
}

// So many bytes of a question's rows wait as they are. That spares a panel all packing.
const mostUnpacked = 14 << 20

// pack gives some of the live rows to their entries.
func (w *Worker) pack(which func(*entry) bool) error {
	for e, r := range w.live {
		if !which(e) {
			continue
		}
		p, bytes := part{stretch: w.stretchIndex, row: r}, r.bytes()
		if w.Level && !w.levelReduction().Additive() || w.unpacked.Add(int64(bytes)) > mostUnpacked {
			w.packed = r.append(w.packed[:0], &w.writer)
			w.release(r)
			p.row, p.data, bytes = nil, slices.Clone(w.packed), len(w.packed)
		}
		delete(w.live, e)
		if err := w.Memory.TryGrow(int64(bytes) + partBytes); err != nil {
			return err
		}
		e.block.mu.Lock()
		e.parts = append(e.parts, p)
		e.block.mu.Unlock()
	}
	return nil
}

// deliver ends the work on so many sources of a block. Whoever is last writes it.
func (w *Worker) deliver(b *Block, sources int) (err error) {
	err = w.addAllHidden()
	if err == nil && b.awaited.Load() > int64(sources) {
		err = w.pack(func(e *entry) bool { return e.block == b })
	}
	if err != nil || b.awaited.Add(-int64(sources)) > 0 {
		return err
	}
	for e, r := range w.live {
		if e.block == b {
			e.parts = append(e.parts, part{stretch: w.stretchIndex, row: r})
			delete(w.live, e)
		}
	}
	w.out, err = w.writer.writeBlock(w.ctx, w.out, w.Table, b)
	return err
}

// unknownScrape is one in which a sample of some group is not finite, and the time in which that counts.
type unknownScrape struct {
	time int64
	used model.Span
}

// GapAt returns the gap that a scrape with an unknown sample counts as.
func GapAt(time, period int64) model.Hole {
	return model.Hole{From: model.Floor(time, period), To: model.Floor(time, period) + period, Count: 1}
}

// WithGaps returns some holes and some such gaps together, in order.
func WithGaps(holes []model.Hole, gaps ...model.Hole) []model.Hole {
	holes = append(holes, gaps...)
	slices.SortFunc(holes, func(a, b model.Hole) int { return cmp.Compare(a.From, b.From) })
	return holes
}

// MoreAbsent returns what such gaps add to the counts of a source in a window.
func MoreAbsent(f *view.Facts, gaps []model.Hole, window model.Span, byInterval bool) (more model.Counts) {
	if len(gaps) == 0 || !byInterval || f.Interval() <= f.SlotLength() {
		for _, gap := range gaps {
			more.Add(gap.Counts(f.SlotLength(), window))
		}
		return more
	}
	holes := f.Holes(nil, window)
	without := f.Absent(holes, window)
	with := f.Absent(WithGaps(holes, gaps...), window)
	return model.Counts{InGaps: with.InGaps - without.InGaps, AtLeast: with.AtLeast - without.AtLeast, Gaps: with.Gaps - without.Gaps}
}

// countUnknown ends a pass over a source. It has add count the unknown scrapes of each group in each bucket.
func (w *Worker) countUnknown(source int, add func(r row, bucket int, missing int64)) {
	facts, s := &w.reader.Sources[source], &w.task.Sources[source]
	for _, g := range w.names.takeUnknown() {
		for _, u := range g.unknown {
			w.Unknown[source] = append(w.Unknown[source], u.time)
		}
		slices.Sort(w.Unknown[source])
		w.Unknown[source] = slices.Compact(w.Unknown[source])
		for i, rest := 0, g.unknown; i < w.grid.Buckets; i++ {
			window := w.grid.Bucket(i)
			for len(rest) > 0 && rest[0].used.To <= window.From {
				rest = rest[1:]
			}
			w.holes = w.holes[:0]
			for k := 0; k < len(rest) && rest[k].used.From < window.To; k++ {
				w.holes = append(w.holes, GapAt(rest[k].time, s.Period))
			}
			if w.Level {
				window = w.counter.Sources[source].Window(window)
			}
			if len(w.holes) > 0 {
				add(w.row(g.entry), i, MoreAbsent(facts, w.holes, window, !w.Level || s.Hold != 0).Missing())
			}
		}
		g.unknown = nil
	}
}
