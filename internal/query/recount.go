package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/recount"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A complete cell whose terms have all but cancelled comes with bounds that allow for rounding. The replicas are
// then asked once more, for just such cells, and add their readings up exactly. A complete cell never changes, so
// both answers are about the same readings.

const (
	// mostRecounted is the most work that a question's recount may be, in readings: about a minute of processor time.
	mostRecounted = 2_000_000_000
	// shareWork is the work for each share of a cell that a replica sends, in readings.
	shareWork = 100
)

// recountRequest names some cells of a scan.
type recountRequest struct {
	Doubts []recount.Doubt
	Scan   scanRequest
}

func (r *recountRequest) code(c *coder) {
	codeList(c, &r.Doubts, func(c *coder, d *recount.Doubt) {
		codeNumber(c, &d.Machine)
		codeList(c, &d.Buckets, codeNumber)
	})
	r.Scan.code(c)
}

func (e *Service) serveRecount(ctx context.Context, from string, payload []byte) ([]byte, error) {
	return e.serveDoubts(ctx, from, payload, e.scanner.Recount)
}

func (e *Service) serveWhole(ctx context.Context, from string, payload []byte) ([]byte, error) {
	return e.serveDoubts(ctx, from, payload, e.scanner.CheckWhole)
}

func (e *Service) serveDoubts(
	ctx context.Context, from string, payload []byte, run func(context.Context, *scan.Question, *scan.Input, []recount.Doubt) ([]byte, error),
) ([]byte, error) {
	var r request
	var body recountRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	return e.scanWith(ctx, from, &r, &body.Scan, func(ctx context.Context, q *scan.Question, in *scan.Input) ([]byte, error) {
		return run(ctx, q, in, body.Doubts)
	})
}

// recount makes the complete cells of the merged series exact, or refuses the question: the same cell must not be
// exact at one asking and wide at the next. A large question leaves out those whose value is not in doubt. It counts its
// incomplete cells for that, so that late readings cannot make it larger.
func (m *merger) recount(ctx context.Context, r *recounter, s *scope) error {
	if !m.anyRounded() {
		return nil
	}
	r.spread, r.held = m.spreadOf(s), m.Account.Open(ctx, m.turn.Client)
	if err := m.settleAlone(r); err != nil {
		return err
	}
	if err := m.settleWhole(ctx, r); err != nil && !wire.HasCode(err, wire.CodeTooLarge) || !m.anyRounded() {
		return err
	}
	every := func(*doubted) bool { return true }
	most, err := m.weigh(r.spread, true, every)
	if err != nil {
		return err
	}
	if most <= mostRecounted {
		if err = m.recountSome(ctx, r, every); !wire.HasCode(err, wire.CodeTooLarge) {
			return err
		}
	}
	if err = m.recountSome(ctx, r, (*doubted).Cancelled); wire.HasCode(err, wire.CodeTooLarge) {
		return wire.TooLargef("positive and negative readings cancel in some cells, so they must be added up again without rounding, "+
			"and that is too much for one question (%v): select fewer sources, or shorten the range", err)
	}
	return err
}

func (m *merger) anyRounded() bool {
	return slices.ContainsFunc(m.received.Groups, func(g subanswer.Group) bool { return subanswer.Rounded(g.Data) })
}

func (m *merger) recountSome(ctx context.Context, r *recounter, wanted func(*doubted) bool) error {
	doubts, work, err := m.doubts(r.spread, wanted)
	if len(doubts) == 0 || err != nil {
		return err
	}
	if work > mostRecounted {
		return wire.TooLargef("about %d readings, limit %d", work, int64(mostRecounted))
	}
	return m.askAgain(ctx, r, methodRecount, doubts, work, func(parts []subanswer.Group) error { return m.mend(ctx, parts, r.held) })
}

// recounter is what it takes to ask the replicas about a question's cells.
type recounter struct {
	plan *plan
	// partial lets a group keep its bounds, which are true, if one of its shards can no longer be read.
	partial bool
	spread  spread
	scanOf  func(shards []int) *scanRequest
	held    *memory.Reservation
}

// askAgain asks the replicas about some cells, and hands on the shares of the groups for which every shard answered.
func (m *merger) askAgain(
	ctx context.Context, r *recounter, method string, doubts []recount.Doubt, work int64, use func([]subanswer.Group) error,
) error {
	call := m.newCall(r.plan, m.turn.Client, method)
	for _, d := range doubts {
		for shard := range r.spread(d.Machine) {
			call.costs[shard] = 0
		}
	}
	for shard := range call.costs {
		call.costs[shard] = time.Duration(work/int64(len(call.costs))+1) * scan.RecountCost
	}
	call.final, call.homeBonus = true, pageBonus
	call.body = func(shards []int) message { return &recountRequest{doubts, *r.scanOf(shards)} }
	defer r.held.Release()
	parts, err := m.gatherParts(ctx, call, r)
	if err != nil {
		return err
	}
	return use(parts)
}

// spread returns, for the group that has some machine, its number of sources on each shard.
type spread func(machine uint32) map[int]int

func (m *merger) spreadOf(s *scope) spread {
	byKey := map[string]map[int]int{}
	var key []byte
	for _, selected := range s.selected {
		for _, source := range selected.Sources {
			if key = m.AppendKey(key[:0], source.Machine); byKey[string(key)] == nil {
				byKey[string(key)] = map[int]int{}
			}
			byKey[string(key)][selected.Slice.Shard]++
		}
	}
	return func(machine uint32) map[int]int {
		key = m.AppendKey(key[:0], m.snapshot.MachineByID(machine))
		return byKey[string(key)]
	}
}

// gatherParts runs a recount's call. It returns the shares of the groups for which every shard answered.
func (m *merger) gatherParts(ctx context.Context, call *call, r *recounter) ([]subanswer.Group, error) {
	call.intake = &intake{account: m.Account, held: r.held}
	got := call.run(ctx)
	lacking, shares := -call.intake.close(), 0
	if err := got.failure(r.partial); err != nil {
		return nil, err
	}
	for _, reply := range got.replies {
		lacking, shares = lacking+int64(len(reply)), shares+subanswer.CountShares(reply)
	}
	if err := r.held.TryGrow(max(lacking, 0) + int64(shares)*int64(unsafe.Sizeof(subanswer.Group{}))); err != nil {
		return nil, err
	}
	parts := subanswer.Set{Groups: make([]subanswer.Group, 0, shares)}
	for _, reply := range got.replies {
		if err := parts.Decode(reply); err != nil {
			return nil, internalError(err)
		}
	}
	return slices.DeleteFunc(parts.Groups, func(g subanswer.Group) bool {
		return slices.ContainsFunc(got.failed, func(shard int) bool { return r.spread(g.Machine)[shard] > 0 })
	}), nil
}

func (m *merger) readColumns(cells *wire.Series, g *subanswer.Group) error {
	if err := subanswer.ReadColumns(cells, min(m.Buckets-int(g.First), subanswer.Stretch), g.Data); err != nil {
		return internalError(err)
	}
	return nil
}

// doubted is a cell whose bounds differ.
type doubted struct {
	model.Figures
	group  uint32 // the machine that names it
	bucket int
	// It has so many readings and sources.
	stored, sources int64
}

// doubts returns the wanted ones of the complete cells whose bounds differ, and the work of recounting them.
func (m *merger) doubts(spread spread, wanted func(*doubted) bool) (doubts []recount.Doubt, work int64, err error) {
	work, err = m.weigh(spread, false, func(c *doubted) bool {
		if !wanted(c) {
			return false
		}
		if len(doubts) == 0 || doubts[len(doubts)-1].Machine != c.group {
			doubts = append(doubts, recount.Doubt{Machine: c.group})
		}
		d := &doubts[len(doubts)-1]
		d.Buckets = append(d.Buckets, c.bucket)
		return true
	})
	return doubts, work, err
}

// weigh visits the complete cells whose bounds differ, and perhaps the incomplete ones. It returns the work of recounting
// those that the visitor takes. A reading counts once for all the buckets that are recounted together, and each
// source counts in each, since a level may be held from readings outside it.
func (m *merger) weigh(spread spread, incomplete bool, take func(*doubted) bool) (int64, error) {
	var cells wire.Series
	var work float64
	var first uint32 // the machine that names the series in its first stretch
	for k := range m.received.Groups {
		g := &m.received.Groups[k]
		if g.First == 0 {
			first = g.Machine
		}
		if !incomplete && !subanswer.Rounded(g.Data) {
			continue
		}
		if err := m.readColumns(&cells, g); err != nil {
			return 0, err
		}
		c, shares, taken, covered := doubted{group: first}, 0, 0, int64(0)
		for _, sources := range spread(first) {
			c.sources, shares = c.sources+int64(sources), shares+scan.RecountShares(sources)
		}
		for i, missing := range cells.Missing {
			c.Figures = model.Figures{Observed: cells.Observed[i], Lower: cells.Lower[i], Upper: cells.Upper[i]}
			c.bucket, c.stored = int(g.First)+i, cells.Stored[i]
			if missing > 0 && !incomplete || missing == 0 && !(c.Lower < c.Upper) || !take(&c) {
				continue
			}
			span := m.Bucket(c.bucket)
			fresh := float64(span.To-max(span.From, covered)) / float64(span.Length())
			work += fresh*(float64(c.stored)+float64(missing)) + float64(c.sources) + float64(shares*shareWork)
			if m.Level && m.Then.Percent() > 0 { // it sorts the steps of its whole window
				work += float64(c.stored / max(c.sources, 1))
			}
			if taken, covered = taken+1, span.To; taken%scan.RecountedTogether == 0 {
				covered = 0
			}
		}
	}
	return int64(min(work, math.MaxInt64/2)), nil
}

// mend puts recounted cells into the series, given all their parts.
func (m *merger) mend(ctx context.Context, parts []subanswer.Group, held *memory.Reservation) error {
	compare := func(a, b subanswer.Group) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.First, b.First))
	}
	slices.SortFunc(parts, compare)
	var stretches []*subanswer.Group
	var their [][]subanswer.Group
	var first uint32
	job := m.turn
	for k := range m.received.Groups {
		g := &m.received.Groups[k]
		if g.First == 0 {
			first = g.Machine
		}
		from, _ := slices.BinarySearchFunc(parts, subanswer.Group{Machine: first, First: g.First}, compare)
		to, _ := slices.BinarySearchFunc(parts, subanswer.Group{Machine: first, First: g.First + subanswer.Stretch}, compare)
		if from < to {
			stretches, their = append(stretches, g), append(their, parts[from:to])
		}
	}
	for _, part := range parts {
		job.Cost += time.Duration(len(part.Data)) * 20 * byteCost
	}
	job.Tasks = len(stretches)
	job.Run = func(i int) error { return m.mendStretch(ctx, stretches[i], their[i], held) }
	return m.Run(ctx, job)
}

func (m *merger) mendStretch(ctx context.Context, g *subanswer.Group, parts []subanswer.Group, held *memory.Reservation) error {
	var cells wire.Series
	if err := m.readColumns(&cells, g); err != nil {
		return err
	}
	var buckets []int
	for _, part := range parts {
		buckets = append(buckets, int(part.First))
	}
	var grown int64
	defer func() { held.Shrink(grown) }()
	for together := range scan.Together(slices.Compact(buckets)) {
		empty := m.RecountCells(together, 0)
		figures := recount.NewFigures(empty)
		for k, bucket := range together {
			cell := empty[k]
			for ; len(parts) > 0 && int(parts[0].First) == bucket; parts = parts[1:] {
				if err := cell.Receive(parts[0].Data); err != nil {
					return internalError(err)
				}
				if more := int64(cell.Terms())*recount.TermBytes + figures.Bytes() - grown; more > 0 {
					if err := held.TryGrow(more); err != nil {
						return err
					}
					grown += more
				}
			}
			if v, i := figures.Next(&cell), bucket-int(g.First); math.Abs(v) <= math.MaxFloat64 {
				cells.Observed[i], cells.Lower[i], cells.Upper[i] = v, v, v
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	g.Data = subanswer.AppendColumns(nil, &cells)
	return nil
}
