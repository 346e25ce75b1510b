package spool

import (
	"context"
	"errors"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Enrol has the archive record a relay's spool under an id, and tells whether it is the first of its site that adds up
// series. The metrics are those of its sums. It needs [Spool.Forward] to run.
func (s *Spool) Enrol(ctx context.Context, id string, metrics []string) (first bool, _ error) {
	select {
	case <-s.forwarding:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	now, err := s.askTime(ctx, s.client)
	if err != nil {
		return false, err
	}
	_, err = s.client.Declare(ctx, client.Declaration{Machines: []client.Machine{}, Spool: &client.SiteSpool{Site: s.cfg.Site, ID: id}})
	switch {
	case client.HasCode(err, client.CodeConflict):
		return false, nil
	case client.HasCode(err, client.CodeInvalid):
		return false, errors.Join(errors.New("upgrade the archive's nodes before its relays"), err)
	case err != nil:
		return false, err
	}
	// Relays of earlier releases left no record but their readings, and a restore brings back no other.
	s.mu.Lock()
	q := client.Query{Match: fmt.Sprintf("{site=%q}", s.cfg.Site), To: now + 1, Over: "count", Detail: "summary"}
	from, horizons := max(now-7*model.Day, s.horizon), s.horizons
	s.mu.Unlock()
	for _, q.Metric = range metrics {
		q.From = max(from, horizons[q.Metric])
		answer, err := s.client.Query(ctx, q)
		_, refused := lastingRefusal(err)
		switch {
		case client.HasCode(err, client.CodeNoMatch):
		case refused || err == nil && answer.Stored > 0:
			return false, nil
		case err != nil:
			return false, err
		}
	}
	return true, nil
}
