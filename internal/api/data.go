package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/ingest"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) write(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	body, size, err := unreservedBody(w, r, maxBody) // ingest reserves its memory, once it has a place in a queue
	if err != nil {
		return err
	}
	s.Keeper.RenewReceipt()
	result, err := s.Ingest.Write(r.Context(), ingest.Request{
		Body: body, Size: size, Binary: contentType(r) == wire.MediaType, EarlierClient: firstVersion(r),
		Admin: callerOf(r).IsAdmin(), MayWrite: s.hearing(r),
	})
	if err != nil {
		return err
	}
	s.giveReceipt(w)
	s.giveTime(w, r)
	if r.Header.Get(wire.BacklogHeader) != "" {
		if millis := s.Ingest.Appoint().Milliseconds(); millis > 0 {
			w.Header().Set(wire.BacklogAfterHeader, strconv.FormatInt(millis, 10))
		}
	}
	if len(result.Refused) > 0 {
		return writeJSON(w, http.StatusUnprocessableEntity, result)
	}
	return writeJSON(w, http.StatusOK, result)
}

func (s *server) query(w http.ResponseWriter, r *http.Request) error {
	v, now, err := s.questionParameters(w, r)
	if err != nil {
		return err
	}
	q, err := wire.ParseQuery(v, now)
	if err != nil {
		return err
	}
	if q.Match, err = s.withOwnLabels(r, wire.Selection{Metric: q.Metric, Match: q.Match, From: q.From, To: q.To}); err != nil {
		return err
	}
	request := query.Request{Query: q, Asker: asker(r), Plain: firstVersion(r), CouldBePartial: true}
	request.NoNotes = !strings.Contains(r.Header.Get("Accept"), wire.ToldListings)
	return sendPage(request, func(request query.Request) error { return s.sendAnswer(w, r, request) })
}

func (s *server) sendAnswer(w http.ResponseWriter, r *http.Request, request query.Request) error {
	// The binary encoding has no room for edges, marks or sites, so those answers are JSON.
	if request.Calendar != "" || request.Tolerance != "" || request.Wait != 0 {
		return s.queryAsDocument(w, r, request.Query, request.Rest)
	}
	if !callerOf(r).ReadsAll() {
		r.Header.Del("Accept")
	}
	result, err := s.Queries.Query(r.Context(), request, negotiate(w, r))
	if err != nil {
		return err
	}
	defer result.Close()
	if length := result.Len(); length >= 0 {
		w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	}
	_, err = result.WriteTo(w)
	return err
}

func (s *server) readings(w http.ResponseWriter, r *http.Request) error {
	v, now, err := s.questionParameters(w, r)
	if err != nil {
		return err
	}
	selection, err := wire.ParseSelection(v, now)
	if err != nil {
		return err
	}
	if selection.To != wire.MaxTime && r.Header.Get(wire.AsStoredHeader) == "" { // backups and producers mean machines
		if selection.Match, err = s.withOwnLabels(r, selection); err != nil {
			return err
		}
	}
	ctx, format := r.Context(), negotiate(w, r)
	// Of the commands, only a backup and a restore ask for readings to the end of time.
	if format == query.Binary && selection.To == wire.MaxTime {
		if strings.Contains(r.Header.Get("Accept"), wire.WholeListings) {
			ctx = query.ForBackup(ctx)
		} else {
			ctx = query.ForOldBackup(ctx)
		}
		ctx = markByTerms(ctx, r)
		if !strings.Contains(r.Header.Get("Accept"), wire.ToldListings) {
			ctx = query.ForUntoldBackup(query.AsStored(ctx)) // or a void could hide its machine from the check
		}
	}
	isEarlier := format == query.Binary && !strings.Contains(r.Header.Get("Accept"), wire.ToldListings)
	if selection.To != wire.MaxTime && (isEarlier || r.Header.Get(wire.AsStoredHeader) != "") {
		ctx = query.ForProducer(ctx)
	}
	if isEarlier {
		ctx = query.WithoutNotes(ctx)
	}
	if format == query.JSON {
		return s.Queries.WriteWarnedReadings(ctx, asker(r), selection, s.warningsOf(r, selection), w)
	}
	if firstVersion(r) {
		return s.Queries.WritePlainReadings(ctx, asker(r), selection, w)
	}
	return s.Queries.WriteReadings(ctx, asker(r), selection, format, w)
}

// negotiate picks the encoding of an answer, and announces it.
func negotiate(w http.ResponseWriter, r *http.Request) query.Format {
	w.Header().Set("Cache-Control", "no-store")
	if strings.Contains(r.Header.Get("Accept"), wire.MediaType) {
		w.Header().Set("Content-Type", wire.MediaType)
		return query.Binary
	}
	w.Header().Set("Content-Type", "application/json")
	return query.JSON
}

// firstVersion tells whether the client knows only the first version of the binary encoding.
func firstVersion(r *http.Request) bool {
	return !strings.Contains(r.Header.Get("Accept"), wire.AcceptLatest)
}
