package api

import (
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// What it takes to spell an item of a document: a cell, a row, a report or a hole.
const itemBytes, itemCost = 400, 2 * time.Microsecond

func (s *server) queryByCalendar(w http.ResponseWriter, r *http.Request, q wire.Query) error {
	answer, err := s.Queries.Answer(r.Context(), query.Request{Query: q, Asker: asker(r)})
	if err != nil {
		return err
	}
	items := len(answer.Series) * len(answer.Edges)
	for _, report := range answer.Sources {
		items += 1 + len(report.Gaps) + len(report.Tails)
	}
	return s.writeLargeJSON(w, r, answer, items)
}

// writeLargeJSON spells a document of so many items in the asker's share of the cores and the memory.
func (s *server) writeLargeJSON(w http.ResponseWriter, r *http.Request, document any, items int) error {
	if err := memory.Grow(r.Context(), int64(items)*itemBytes); err != nil {
		return err
	}
	var text []byte
	err := s.Queries.Run(r.Context(), sched.Single(asker(r), time.Duration(items)*itemCost, func() (err error) {
		text, err = json.Marshal(document, replyOptions)
		return err
	}))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, err = w.Write(append(text, '\n'))
	return err
}
