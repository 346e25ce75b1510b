package scan

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/recount"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// RecountCost is the rough processor time for recounting a reading.
const RecountCost = 15 * time.Nanosecond

// RecountedTogether is the most buckets of a group that share one pass over its sources.
const RecountedTogether = 1024

// mostSteps is about the most slots in a batch of cells in steps, each of which may take memory.
const mostSteps = 1 << 16

// RecountShares returns about how many shares of a cell a replica writes, for so many sources of one shard.
func RecountShares(sources int) int { return (sources-1)/pageSources + 1 }

// batch is all the terms that some machines of one shard have in a group, and some of its cells that are in doubt.
type batch struct {
	recount.Doubt
	// covered is where the bucket before them ends, if they are recounted together with it.
	covered int64
	shard   view.Shard
	sources []catalog.Source
}

// Recount is [Scanner.Scan] for some complete cells. Its subanswer has [recount.Cell]s in place of stretches.
func (sc *Scanner) Recount(ctx context.Context, q *Question, in *Input, doubts []recount.Doubt) ([]byte, error) {
	s := &scan{Question: q, Input: in}
	return sc.runBatches(ctx, s, doubts, func(w *worker, b *batch) error { return s.recount(ctx, w, b) })
}

// runBatches divides some doubts into batches and runs those.
func (sc *Scanner) runBatches(ctx context.Context, s *scan, doubts []recount.Doubt, run func(*worker, *batch) error) ([]byte, error) {
	tasks, cost := s.divideDoubts(doubts)
	return sc.runTasks(ctx, s, &reply{prefix: s.Prefix}, len(tasks), cost, func(i int, w *worker) error {
		for _, b := range tasks[i] {
			if err := run(w, &b); err != nil {
				return err
			}
		}
		return nil
	})
}

// divideDoubts returns the batches of each task, and their expected cost.
func (s *scan) divideDoubts(doubts []recount.Doubt) (tasks [][]batch, total time.Duration) {
	type place struct{ doubt, shard int }
	byKey, machines := map[string]int{}, map[place]map[string][]catalog.Source{}
	for i, d := range doubts {
		byKey[string(s.AppendKey(nil, s.Inventory.MachineByID(d.Machine)))] = i
	}
	for _, selected := range s.Selected {
		for _, source := range selected.Sources {
			s.key = s.AppendKey(s.key[:0], source.Machine)
			if i, doubted := byKey[string(s.key)]; doubted {
				at, name := place{i, selected.Slice.Shard}, source.Machine.Name
				if machines[at] == nil {
					machines[at] = map[string][]catalog.Source{}
				}
				machines[at][name] = append(machines[at][name], source)
			}
		}
	}
	spent := maxTaskCost
	for at, byName := range machines {
		all := slices.SortedFunc(maps.Values(byName), func(a, b []catalog.Source) int { return byID(a[0], b[0]) })
		for buckets := range Together(doubts[at.doubt].Buckets) {
			s.eachBatch(buckets, all, func(b batch, cost time.Duration) {
				if spent >= maxTaskCost {
					tasks, spent = append(tasks, nil), 0
				}
				b.Machine, b.shard = doubts[at.doubt].Machine, s.Shards[at.shard]
				tasks[len(tasks)-1] = append(tasks[len(tasks)-1], b)
				spent, total = spent+cost, total+cost
			})
		}
	}
	return tasks, total
}

// eachBatch divides the work on some buckets and machines. Cells in steps are divided by time first, since each batch
// writes all the steps of its time.
func (s *scan) eachBatch(buckets []int, machines [][]catalog.Source, visit func(batch, time.Duration)) {
	inSteps, period := new(s.recountCell()).InSteps(), machines[0][0].Period
	for covered := int64(0); len(buckets) > 0; {
		b, n, each, slots := batch{covered: covered}, 0, 100*sourceCost, int64(0)
		for ; n < len(buckets); n++ {
			if inSteps && n > 0 && (slots >= mostSteps || each*time.Duration(min(len(machines), pageSources)) >= maxTaskCost) {
				break
			}
			window := s.Bucket(buckets[n])
			fresh := window.To - max(window.From, covered)
			each, slots = each+time.Duration(min(fresh/max(period, finestPace)+1, 1e9))*RecountCost, slots+fresh/period
			covered = window.To
		}
		together := pageSources
		if !inSteps {
			together = min(int(maxTaskCost/each)+1, pageSources)
		}
		b.Buckets, buckets = buckets[:n], buckets[n:]
		for some := range slices.Chunk(machines, together) {
			b.sources = inStoreOrder(slices.Concat(some...))
			visit(b, time.Duration(len(some))*each)
		}
	}
}

// Together yields those of a group's doubted buckets that are recounted together. They lie in one stretch.
func Together(buckets []int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for len(buckets) > 0 {
			n, _ := slices.BinarySearch(buckets, (buckets[0]/subanswer.Stretch+1)*subanswer.Stretch)
			if n = min(n, RecountedTogether); !yield(buckets[:n]) {
				return
			}
			buckets = buckets[n:]
		}
	}
}

func (q *Question) recountCell() recount.Cell {
	return recount.Cell{Reduction: q.Reduction, Level: q.Level, Then: q.Then, Start: model.Forever}
}

// RecountCells returns the cells of some buckets that are recounted together, with no source. The bucket before them
// ends at a time, which is 0 if there is none.
func (q *Question) RecountCells(buckets []int, covered int64) []recount.Cell {
	cells := make([]recount.Cell, len(buckets))
	for i, bucket := range buckets {
		c := &cells[i]
		*c = q.recountCell()
		if c.Window = q.Bucket(bucket); q.Level && q.Then == model.ThenLast {
			c.Window.From = c.Window.To - 1
		}
		if c.Span = c.Window; c.InSteps() {
			c.Span.From, covered = max(c.Span.From, covered), c.Span.To
		}
	}
	return cells
}

// cellList is cells of one question, in order.
type cellList []recount.Cell

// overlapping returns the cells from i to j-1 that overlap a span.
func (l cellList) overlapping(s model.Span) (i, j int) {
	i, _ = slices.BinarySearchFunc(l, s.From+1, func(c recount.Cell, t int64) int { return cmp.Compare(c.Span.To, t) })
	j, _ = slices.BinarySearchFunc(l, s.To, func(c recount.Cell, t int64) int { return cmp.Compare(c.Span.From, t) })
	return i, j
}

// spans returns the time of the cells. Those that are near each other are quicker to read together.
func (l cellList) spans() (spans []model.Span) {
	for i := range l {
		if l[i].Span.Empty() {
			continue
		}
		if n := len(spans); n > 0 && l[i].Span.From <= spans[n-1].To+model.Hour {
			spans[n-1].To = l[i].Span.To
		} else {
			spans = append(spans, l[i].Span)
		}
	}
	return spans
}

// cellsOf returns a batch's cells, still empty.
func (s *scan) cellsOf(b *batch) cellList {
	cells := s.RecountCells(b.Buckets, b.covered)
	start := slices.MinFunc(b.sources, func(a, b catalog.Source) int { return cmp.Compare(a.Start, b.Start) }).Start
	for i := range cells {
		cells[i].Start = start
	}
	return cells
}

// cellsOfPanes returns an empty cell for each pane.
func (s *scan) cellsOfPanes(p *recount.Panes) cellList {
	cells := make(cellList, len(p.Spans))
	for i, span := range p.Spans {
		cells[i] = s.recountCell()
		cells[i].Span = span
	}
	return cells
}

// recount writes a batch's cells.
func (s *scan) recount(ctx context.Context, w *worker, b *batch) error {
	cells, add := s.cellsOf(b), s.recountOver
	if cells[0].InSteps() {
		add = s.recountLevels
	} else if s.Level {
		add = s.recountAreas
	}
	if err := add(ctx, w, b, cells); err != nil {
		return err
	}
	for i, bucket := range b.Buckets {
		w.out = subanswer.AppendShare(w.out, b.Machine, bucket, cells[i].Append)
	}
	if int64(len(w.out)) > s.MaxBytes {
		return ErrTooLarge
	}
	return nil
}

// recountAreas is for levels that add up over time.
func (s *scan) recountAreas(ctx context.Context, w *worker, b *batch, cells cellList) error {
	panes := recount.PanesOf(cells)
	parts := s.cellsOfPanes(&panes)
	if err := s.recountLevels(ctx, w, b, parts); err != nil {
		return err
	}
	recount.Slide(&panes, parts, (*recount.Cell).Join, func(i int, pieces ...*recount.Cell) {
		for _, piece := range pieces {
			cells[i].Join(piece)
		}
	})
	return nil
}

func (s *scan) recountLevels(ctx context.Context, w *worker, b *batch, cells cellList) error {
	if err := w.openLevels(b.shard, b.sources, s.Span, false, s.Inventory); err != nil {
		return err
	}
	defer w.close()
	s.cutHolds(w.levels.Sources)
	var held int64
	defer func() {
		w.levels.Reader = nil
		s.Memory.Shrink(held)
	}()
	add := func(st *model.Stretch, period int64, window model.Span) {
		for i, j := cells.overlapping(st.Intersect(window)); i < j; i++ {
			cells[i].AddStretch(st, period, window)
		}
	}
	account := func() error {
		more := -held
		for i := range cells {
			more += int64(cells[i].Terms()) * recount.TermBytes
		}
		err := s.Memory.TryGrow(more)
		if err == nil {
			held += more
		}
		return err
	}
	for _, span := range cells.spans() {
		if err := w.levels.EachStretch(ctx, span, add, account); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) recountOver(ctx context.Context, w *worker, b *batch, cells cellList) error {
	if err := w.open(b.shard, b.sources, s.Span); err != nil {
		return err
	}
	defer w.close()
	panes := recount.PanesOf(cells)
	parts, rows := s.cellsOfPanes(&panes), map[string][]recount.Machine{}
	add := func(source int, run *model.Fact) {
		name := w.sources[source].Machine.Name
		if rows[name] == nil {
			rows[name] = make([]recount.Machine, len(parts))
		}
		row := rows[name]
		for i, j := parts.overlapping(model.Span{From: run.Time, To: run.Last() + 1}); i < j; i++ {
			if within, ok := run.Within(parts[i].Span); ok {
				row[i].Add(s.Over, &within)
			}
		}
	}
	var series tile.Series
	days := w.reader.Days()
	for _, span := range parts.spans() {
		for _, day := range days {
			if err := w.eachRun(ctx, &series, span.Intersect(model.Span{From: day, To: day + model.Day}), add); err != nil {
				return err
			}
		}
	}
	join := func(into, part *recount.Machine) { into.Join(s.Over, part) }
	for _, row := range rows {
		recount.Slide(&panes, row, join, func(i int, pieces ...*recount.Machine) {
			var whole recount.Machine
			for _, piece := range pieces {
				join(&whole, piece)
			}
			cells[i].AddMachine(&whole)
		})
	}
	return nil
}

// mostDecoded bounds the slots of the sources that are decoded together.
const mostDecoded = 1 << 18

// eachRun visits the runs that the open sources have in a span, in no order.
func (w *worker) eachRun(ctx context.Context, series *tile.Series, span model.Span, visit func(int, *model.Fact)) error {
	if span.Empty() {
		return nil
	}
	var readings int64
	for i := range w.sources {
		n := span.Length()/w.sources[i].Period + 2
		if n > mostDecoded/pageSources { // most slots of a fine period are skipped
			var err error
			if n, err = w.reader.Count(i, span); err != nil {
				return err
			}
		}
		readings += n
	}
	if middle := span.From + span.Length()/2; readings > mostDecoded && middle > span.From {
		if err := w.eachRun(ctx, series, model.Span{From: span.From, To: middle}, visit); err != nil {
			return err
		}
		return w.eachRun(ctx, series, model.Span{From: middle, To: span.To}, visit)
	}
	for first, end := 0, 0; first < len(w.sources); first = end {
		end = w.reader.Batch(first, len(w.sources), pageSources)
		var wanted tile.Set
		for i := range end - first {
			wanted.Flip(i)
		}
		series.Reset(span, wanted)
		if err := cmp.Or(w.reader.AddSeries(series, first, end), ctx.Err()); err != nil {
			return err
		}
		for i := first; i < end; i++ {
			for _, run := range series.Runs(i - first) {
				if within, ok := run.Within(span); ok {
					visit(i, &within)
				}
			}
		}
	}
	return nil
}
