package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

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

// manyRecounted is the number of readings from which only cells with wide bounds are recounted.
const manyRecounted = 100_000_000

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
	var r request
	var body recountRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	return e.scanWith(ctx, from, &r, &body.Scan, func(ctx context.Context, q *scan.Question, in *scan.Input) ([]byte, error) {
		return e.scanner.Recount(ctx, q, in, body.Doubts)
	})
}

// recount makes the complete cells of the merged series exact. Those that are too large for that keep their bounds.
func (m *merger) recount(
	ctx context.Context, p *plan, s *scope, scanOf func(shards []int) *scanRequest, held *memory.Reservation,
) error {
	doubts, readings, err := m.doubts(false)
	if readings > manyRecounted {
		doubts, readings, err = m.doubts(true)
	}
	if len(doubts) == 0 || err != nil {
		return err
	}
	call, keys := m.newCall(p, m.turn.Client, methodRecount), map[string]bool{}
	for _, d := range doubts {
		keys[string(m.AppendKey(nil, m.snapshot.MachineByID(d.Machine)))] = true
	}
	var key []byte
	for _, selected := range s.selected {
		for member := range selected.Variety(m.By) {
			if key = m.AppendKey(key[:0], member); keys[string(key)] {
				call.costs[selected.Slice.Shard] = 0
				break
			}
		}
	}
	for shard := range call.costs {
		call.costs[shard] = time.Duration(readings/int64(len(call.costs))+1) * scan.RecountCost
	}
	call.final, call.homeBonus = true, pageBonus
	call.body = func(shards []int) message { return &recountRequest{doubts, *scanOf(shards)} }
	got := call.run(ctx)
	var parts subanswer.Set
	err = got.failure(false)
	for i := 0; i < len(got.replies) && err == nil; i++ {
		if err = parts.Decode(got.replies[i]); err != nil {
			return internalError(err)
		}
		err = held.Grow(ctx, int64(len(got.replies[i])))
	}
	if err == nil {
		err = m.mend(ctx, parts.Groups, held)
	}
	if wire.HasCode(err, wire.CodeTooLarge) {
		return nil
	}
	return err
}

func (m *merger) readColumns(cells *wire.Series, g *subanswer.Group) error {
	if err := subanswer.ReadColumns(cells, min(m.Buckets-int(g.First), subanswer.Stretch), g.Data); err != nil {
		return internalError(err)
	}
	return nil
}

// doubts returns the complete cells whose bounds differ, or just those where they are wide, and their readings.
func (m *merger) doubts(wide bool) (doubts []recount.Doubt, readings int64, _ error) {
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
			return nil, 0, err
		}
		for i, missing := range cells.Missing {
			f := model.Figures{Observed: cells.Observed[i], Lower: cells.Lower[i], Upper: cells.Upper[i]}
			if missing > 0 || !(f.Lower < f.Upper) || wide && !f.Cancelled() {
				continue
			}
			if len(doubts) == 0 || doubts[len(doubts)-1].Machine != first {
				doubts = append(doubts, recount.Doubt{Machine: first})
			}
			d := &doubts[len(doubts)-1]
			d.Buckets, readings = append(d.Buckets, int(g.First)+i), readings+cells.Stored[i]
		}
	}
	return doubts, readings, nil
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
