package api

import (
	"net/http"
	"strconv"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) outlines(w http.ResponseWriter, r *http.Request) error {
	v, err := urlParameters(r)
	if err != nil {
		return err
	}
	if err := wire.CheckParameters(v, "metric", "match", "from", "to"); err != nil {
		return err
	}
	from, errFrom := strconv.ParseInt(v.Get("from"), 10, 64)
	to, errTo := strconv.ParseInt(v.Get("to"), 10, 64)
	if v.Get("metric") == "" || errFrom != nil || errTo != nil {
		return wire.Invalidf("give a metric, and from and to in Unix milliseconds")
	}
	outlines, err := s.Queries.Outlines(query.AsStored(r.Context()), asker(r), wire.Selection{Metric: v.Get("metric"), Match: v.Get("match"), From: from, To: to})
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, outlines)
}

func (s *server) backupReadings(w http.ResponseWriter, r *http.Request) error {
	v, err := urlParameters(r)
	if err != nil {
		return err
	}
	selection, err := wire.ParseSelection(v, s.Keeper.Now())
	if err != nil {
		return err
	}
	return s.Queries.WriteBackupReadings(query.AsStored(r.Context()), asker(r), selection, negotiate(w, r), w)
}
