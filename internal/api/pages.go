package api

import (
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// sendPage sends the answer to a request. If that is paged and too large, it halves the buckets until their answer is not.
// A page is an ordinary answer about a shorter range, so no state is kept between pages. See journal/large-cases.md.
func sendPage(request query.Request, send func(query.Request) error) error {
	end := request.To
	for {
		err := send(request)
		if !request.Paged || !wire.HasCode(err, wire.CodeTooLarge) {
			return err
		}
		middle, divisible := middleEdge(request.Query)
		if !divisible {
			return err
		}
		request.To, request.Rest = middle, wire.Span{From: middle, To: end}
	}
}

// middleEdge returns the edge that halves a query's buckets, if it has several.
func middleEdge(q wire.Query) (edge int64, found bool) {
	if q.Calendar == "" {
		step := int64(q.Step)
		if step <= 0 || q.To-q.From <= step {
			return 0, false
		}
		buckets := (q.To-q.From-1)/step + 1
		return q.From + buckets/2*step, true
	}
	calendar, err := wire.ParseCalendar(q.Calendar, q.Zone)
	if err != nil {
		return 0, false
	}
	edges, err := calendar.Edges(q.From, q.To)
	if err != nil || len(edges) < 3 {
		return 0, false
	}
	return edges[len(edges)/2], true
}
