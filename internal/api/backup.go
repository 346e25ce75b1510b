package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// backupSelection reads one whose times are plain numbers, as a program gives them. Those may lie in early 1970.
func backupSelection(r *http.Request) (wire.Selection, error) {
	v, err := urlParameters(r)
	if err != nil {
		return wire.Selection{}, err
	}
	if err := wire.CheckParameters(v, "metric", "match", "from", "to", "scrapes"); err != nil {
		return wire.Selection{}, err
	}
	from, errFrom := strconv.ParseInt(v.Get("from"), 10, 64)
	to, errTo := strconv.ParseInt(v.Get("to"), 10, 64)
	if v.Get("metric") == "" || errFrom != nil || errTo != nil {
		return wire.Selection{}, wire.Invalidf("give a metric, and from and to in Unix milliseconds")
	}
	return wire.Selection{Metric: v.Get("metric"), Match: v.Get("match"), From: from, To: to, Scrapes: v.Get("scrapes") == "true"}, nil
}

func markByTerms(ctx context.Context, r *http.Request) context.Context {
	if strings.Contains(r.Header.Get("Accept"), wire.SinceListings) {
		return ctx
	}
	return query.ForBackupByTerms(ctx)
}

func (s *server) outlines(w http.ResponseWriter, r *http.Request) error {
	selection, err := backupSelection(r)
	if err != nil {
		return err
	}
	outlines, err := s.Queries.Outlines(markByTerms(query.AsStored(r.Context()), r), asker(r), selection)
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, outlines)
}

func (s *server) backupReadings(w http.ResponseWriter, r *http.Request) error {
	selection, err := backupSelection(r)
	if err != nil {
		return err
	}
	return s.Queries.WriteBackupReadings(query.AsStored(r.Context()), asker(r), selection, negotiate(w, r), w)
}
