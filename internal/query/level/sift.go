package level

import (
	"cmp"
	"context"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// A percentile of a plain source that is alone needs few of its readings. For p95, the floors of its hours give a level that
// a twentieth of its slots surely reach. Only the blocks whose peaks lie above that are then decoded.

// siftedLength is the shortest bucket for which that is quicker than a walk.
const siftedLength = blockLength

// sifts tells whether a lone source's figures need more of its readings than an extreme.
func (s *Share) sifts() bool { return s.Then.Percent() > 0 && s.Across != model.AcrossCount }

// sift gives the loners of a cohort their readings in some whole slots.
func (w *Worker) sift(ctx context.Context, c *cohort, span model.Span) error {
	took(BySifting)
	near, far := tile.Min, tile.Max
	if w.alone[c.picks[0].share].stored.sign < 0 {
		near, far = far, near
	}
	hour := max(model.Floor(model.Hour, c.period), c.period)
	slots := hour / c.period
	err := w.eachFolded(ctx, c, span, hour, near, func(_ model.Span, first int) error {
		for _, p := range c.picks {
			if at := first + p.source; w.table.Count[at] == float64(slots) {
				w.alone[p.share].stored.addHint(w.table.Value[at])
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, p := range c.picks {
		w.alone[p.share].stored.takeHints(slots, c.period)
	}
	return w.eachFolded(ctx, c, span, model.Ceil(blockLength, hour), far, func(block model.Span, first int) error {
		w.sifted = w.sifted[:0]
		for _, p := range c.picks {
			if at := first + p.source; !w.alone[p.share].stored.drops(w.table.Value[at], int64(w.table.Count[at])) {
				w.sifted = append(w.sifted, p)
			}
		}
		return w.eachDecoded(w.sifted, block, func(p pick, runs []model.Fact) {
			for i := range runs {
				w.alone[p.share].stored.add(runs[i].Values, c.period)
			}
		})
	})
}

// eachFolded cuts a span at each multiple of some length, and visits the pieces that may have readings. The table has
// a piece's figure for source i at first + i.
func (w *Worker) eachFolded(
	ctx context.Context, c *cohort, span model.Span, length int64, stat tile.Stat, visit func(piece model.Span, first int) error,
) (err error) {
	first, end := c.picks[0].source, c.picks[len(c.picks)-1].source+1
	var edges []int64
	for _, midnight := range w.Reader.Days() {
		day := span.Intersect(model.Span{From: midnight, To: midnight + model.Day})
		if day.Empty() || err != nil {
			continue
		}
		edges = append(edges[:0], day.From)
		for at := model.Floor(day.From, length); at < day.To; at += length {
			edges = append(edges, min(at+length, day.To))
		}
		err = cmp.Or(w.Reader.Fold(&w.table, first, end, edges, stat), ctx.Err(), w.Budget.refusal)
		for i := 0; i < len(edges)-1 && err == nil; i++ {
			err = visit(model.Span{From: edges[i], To: edges[i+1]}, i*w.table.Stride-first)
		}
	}
	return err
}
