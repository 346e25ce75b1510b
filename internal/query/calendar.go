package query

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/wire"
)

// Replicas scan buckets of one width, and a calendar's differ. So its range is cut into pieces whose buckets
// are alike, which are asked on the same plan. See journal/calendar.md.

// maxPieces allows for 40 years by month, and for more by day.
const maxPieces = 256

// Up to piecesAtOnce are asked together, so that they cost one round trip, unless they might hold over piecesMemory.
const piecesAtOnce, piecesMemory = 16, 32 << 20

func (e *Service) answerByCalendar(ctx context.Context, r Request) (answer *wire.Answer, _ error) {
	if err := checkRange(r.Selection()); err != nil {
		return nil, err
	}
	calendar, err := wire.ParseCalendar(r.Calendar, r.Zone)
	if err != nil {
		return nil, err
	}
	edges, err := calendar.Edges(r.From, r.To)
	if err != nil {
		return nil, err
	}
	r.Calendar = ""
	pieces := evenPieces(r, edges)
	if len(pieces) > maxPieces {
		return nil, wire.TooLargef("the length of the buckets changes %d times, limit %d: shorten the range",
			len(pieces), maxPieces)
	}
	err = e.withPlan(r.context(ctx), r.Asker, r.Selection(), r.reach(), func(p *plan) (err error) {
		if len(pieces) == 1 {
			answer, err = e.answerOn(ctx, pieces[0], p)
		} else {
			answer, err = e.joinPieces(ctx, r, pieces, len(edges)-1, p)
		}
		if err == nil {
			p.mark(answer)
			e.markUnended(ctx, p, answer)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	answer.Step, answer.Calendar, answer.Zone, answer.Edges = 0, calendar.String(), calendar.Zone.String(), edges
	return answer, nil
}

// evenPieces returns the fewest requests with a fixed step whose buckets have some edges.
func evenPieces(r Request, edges []int64) (pieces []Request) {
	for len(edges) > 1 {
		step, n := edges[1]-edges[0], 1
		for n+1 < len(edges) && edges[n+1]-edges[n] == step {
			n++
		}
		if n+1 < len(edges) && edges[n+1]-edges[n] < step { // a last bucket may be cut
			n++
		}
		r.From, r.To, r.Step = edges[0], edges[n], wire.Duration(step)
		pieces, edges = append(pieces, r), edges[n:]
	}
	return pieces
}

// joinPieces answers a request with so many buckets from its pieces. The totals and reports take a question
// of their own, since a gap at the edge of two pieces counts only once in them. That goes first: holes only
// shrink, so the reports then name every hole that a cell has, and a complete answer has only complete cells.
func (e *Service) joinPieces(
	ctx context.Context, r Request, pieces []Request, buckets int, p *plan,
) (*wire.Answer, error) {
	q, err := r.question()
	if err != nil {
		return nil, err
	}
	q.Buckets = buckets
	if err := p.fixScope(q, r.OmitEnded); err != nil {
		return nil, err
	}
	r.Then, r.Across = "", "" // no reduction changes the counts, and these are the cheapest
	answer, err := e.answerOn(ctx, r, p)
	if err != nil {
		return nil, err
	}
	if err := p.scope.checkLimits(q, len(answer.Series)); err != nil {
		return nil, err
	}
	for i, s := range answer.Series {
		answer.Series[i] = wire.Series{Labels: s.Labels, Unseen: s.Unseen}
	}
	mostEach := queryBytes + int64(p.sources)*reportBytes + int64(len(answer.Series))*int64(buckets)*cellBytes
	for requests := range slices.Chunk(pieces, int(min(max(piecesMemory/mostEach, 1), piecesAtOnce))) {
		answers, err := e.answerPieces(ctx, requests, p)
		if err != nil {
			return nil, err
		}
		for _, piece := range answers {
			if len(p.targets) > 0 {
				alignGroups(answer, piece, r.By)
			}
			if err := appendPiece(answer, piece); err != nil {
				return nil, err
			}
		}
	}
	return answer, nil
}

// answerPieces asks for the cells of some pieces in one pass over the replicas.
func (e *Service) answerPieces(ctx context.Context, pieces []Request, p *plan) ([]*wire.Answer, error) {
	err := e.renew(ctx, p)
	if err != nil {
		return nil, err
	}
	answers := make([]*wire.Answer, len(pieces))
	asking, ctx := errgroup.WithContext(ctx)
	for i, request := range pieces {
		request.CellsOnly, request.Detail = true, wire.DetailSummary
		own := *p
		own.again = nil
		asking.Go(func() error {
			return e.scheduler.Guard(func() (err error) {
				answers[i], err = e.answerOn(ctx, request, &own)
				return err
			})
		})
	}
	return answers, asking.Wait()
}

// fixScope makes every question on the plan scan what one does, also once the plan is renewed.
func (p *plan) fixScope(q *scan.Question, omitEnded bool) (err error) {
	again := p.again
	p.again = func() (*plan, error) {
		fresh, err := again()
		if err == nil {
			fresh.scope, _, err = fresh.scopeOf(q, omitEnded)
		}
		return fresh, err
	}
	p.scope, _, err = p.scopeOf(q, omitEnded)
	return err
}

// appendPiece adds the cells of a piece to those of an answer. On a renewed plan, the piece may have later groups, which are
// left out, and holes of later sources.
func appendPiece(answer, piece *wire.Answer) error {
	rest := piece.Series
	for i := range answer.Series {
		s := &answer.Series[i]
		k := slices.IndexFunc(rest, func(more wire.Series) bool { return maps.Equal(s.Labels, more.Labels) })
		if k < 0 {
			return wire.Unavailablef("a shard or a group went while the answer was made: ask again")
		}
		appendCells(s, &rest[k])
		answer.Complete, rest = answer.Complete && slices.Max(rest[k].Missing) == 0, rest[k+1:]
	}
	answer.Then, answer.Across = piece.Then, piece.Across
	return nil
}

func appendCells(s, more *wire.Series) {
	s.Observed, s.Coverage = append(s.Observed, more.Observed...), append(s.Coverage, more.Coverage...)
	s.Lower, s.Upper = append(s.Lower, more.Lower...), append(s.Upper, more.Upper...)
	s.Stored, s.Missing = append(s.Stored, more.Stored...), append(s.Missing, more.Missing...)
	s.InTail = append(s.InTail, more.InTail...)
}
