package query

import (
	"cmp"
	"context"
	"errors"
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
	// mostRecounted is the most work that a question's recount may be, in readings.
	mostRecounted = 100_000_000
	// shareWork is the work for each share of a cell that a replica sends, in readings.
	shareWork = 100
	// zerosInOne is how many readings count as one in a cell of 0. Most such cells are idle, and a run of zeros is one term.
	zerosInOne = 10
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

// recount makes the complete cells of the merged series exact. A cell's bounds are true as they are, so it keeps them
// if that is too much work, if there can never be room for it, or if one of its shards can no longer be read.
// An overload passes, so it refuses the question: the same cell must not be exact at one asking and wide at the next.
func (m *merger) recount(ctx context.Context, p *plan, s *scope, scanOf func(shards []int) *scanRequest) error {
	if !slices.ContainsFunc(m.received.Groups, func(g subanswer.Group) bool { return subanswer.Rounded(g.Data) }) {
		return nil
	}
	r := &recounter{plan: p, spread: m.spreadOf(s), scanOf: scanOf, held: m.Account.Open(ctx, m.turn.Client)}
	if err := m.settleWhole(ctx, r); err != nil {
		return err
	}
	doubts, work, all, err := m.doubts(r.spread, func(c *doubted) (int64, bool) { return c.work(), true })
	if err == nil && !all {
		doubts, work, _, err = m.doubts(r.spread, func(c *doubted) (int64, bool) { return c.work(), c.Cancelled() })
	}
	if len(doubts) == 0 || err != nil {
		return err
	}
	return m.askAgain(ctx, r, methodRecount, doubts, work, func(parts []subanswer.Group) error { return m.mend(ctx, parts, r.held) })
}

// recounter is what it takes to ask the replicas about a question's cells.
type recounter struct {
	plan   *plan
	spread spread
	scanOf func(shards []int) *scanRequest
	held   *memory.Reservation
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
	parts, err := m.gatherParts(ctx, call, r.spread, r.held)
	if err == nil {
		err = use(parts)
	}
	if refusal := (*wire.Error)(nil); errors.As(err, &refusal) && refusal.Code != wire.CodeInternal && refusal.Code != wire.CodeOverloaded {
		return ctx.Err()
	}
	return err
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
func (m *merger) gatherParts(ctx context.Context, call *call, spread spread, held *memory.Reservation) ([]subanswer.Group, error) {
	call.intake = &intake{account: m.Account, held: held}
	got := call.run(ctx)
	lacking, shares := -call.intake.close(), 0
	if err := got.failure(true); err != nil {
		return nil, err
	}
	for _, reply := range got.replies {
		lacking, shares = lacking+int64(len(reply)), shares+subanswer.CountShares(reply)
	}
	if err := held.TryGrow(max(lacking, 0) + int64(shares)*int64(unsafe.Sizeof(subanswer.Group{}))); err != nil {
		return nil, err
	}
	parts := subanswer.Set{Groups: make([]subanswer.Group, 0, shares)}
	for _, reply := range got.replies {
		if err := parts.Decode(reply); err != nil {
			return nil, internalError(err)
		}
	}
	return slices.DeleteFunc(parts.Groups, func(g subanswer.Group) bool {
		return slices.ContainsFunc(got.failed, func(shard int) bool { return spread(g.Machine)[shard] > 0 })
	}), nil
}

func (m *merger) readColumns(cells *wire.Series, g *subanswer.Group) error {
	if err := subanswer.ReadColumns(cells, min(m.Buckets-int(g.First), subanswer.Stretch), g.Data); err != nil {
		return internalError(err)
	}
	return nil
}

// doubted is a complete cell whose bounds differ.
type doubted struct {
	model.Figures
	group  uint32 // the machine that names it
	bucket int
	// It has so many readings and sources, and the replicas send about so many shares of it.
	stored, sources, shares int64
}

// work returns the work of recounting the cell. A level may be held from readings outside it, so each source counts.
func (c *doubted) work() int64 {
	least := c.sources + c.shares*shareWork
	if c.Observed == 0 {
		return least + c.stored/zerosInOne
	}
	return least + c.stored
}

// doubts returns those of the complete cells whose bounds differ that weigh wants, and the work that it gives for
// them. It leaves out those that would take that past [mostRecounted], and tells whether it has all.
func (m *merger) doubts(spread spread, weigh func(*doubted) (work int64, wanted bool)) (doubts []recount.Doubt, work int64, all bool, _ error) {
	all = true
	var cells wire.Series
	var first uint32 // the machine that names the series in its first stretch
	for k := range m.received.Groups {
		g := &m.received.Groups[k]
		if g.First == 0 {
			first = g.Machine
		}
		if !subanswer.Rounded(g.Data) {
			continue
		}
		if err := m.readColumns(&cells, g); err != nil {
			return nil, 0, false, err
		}
		c := doubted{group: first}
		for _, sources := range spread(first) {
			c.sources, c.shares = c.sources+int64(sources), c.shares+int64(scan.RecountShares(sources))
		}
		for i, missing := range cells.Missing {
			c.Figures = model.Figures{Observed: cells.Observed[i], Lower: cells.Lower[i], Upper: cells.Upper[i]}
			if missing > 0 || !(c.Lower < c.Upper) {
				continue
			}
			c.bucket, c.stored = int(g.First)+i, cells.Stored[i]
			more, wanted := weigh(&c)
			if !wanted {
				continue
			}
			if work+more > mostRecounted {
				all = false
				continue
			}
			if len(doubts) == 0 || doubts[len(doubts)-1].Machine != first {
				doubts = append(doubts, recount.Doubt{Machine: first})
			}
			d := &doubts[len(doubts)-1]
			d.Buckets, work = append(d.Buckets, c.bucket), work+more
		}
	}
	return doubts, work, all, nil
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
	var grown int64
	defer func() { held.Shrink(grown) }()
	for len(parts) > 0 && ctx.Err() == nil {
		bucket := parts[0].First
		cell := m.RecountCell(int(bucket))
		for ; len(parts) > 0 && parts[0].First == bucket; parts = parts[1:] {
			if err := cell.Receive(parts[0].Data); err != nil {
				return internalError(err)
			}
			if more := int64(cell.Terms())*recount.TermBytes - grown; more > 0 {
				if err := held.TryGrow(more); err != nil {
					return err
				}
				grown += more
			}
		}
		if v, i := cell.Figure(), bucket-g.First; math.Abs(v) <= math.MaxFloat64 {
			cells.Observed[i], cells.Lower[i], cells.Upper[i] = v, v, v
		}
	}
	g.Data = subanswer.AppendColumns(nil, &cells)
	return ctx.Err()
}
