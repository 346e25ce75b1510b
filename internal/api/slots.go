package api

import (
	"cmp"
	"context"
	"net"
	"net/http"

	askers "github.com/lacuna-archive/lacuna/internal/base/asker"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxUser is how many bytes of a user's name tell it from others.
const maxUser = 128

// asker names the sender of a query, and its user, so that nodes can share their time fairly.
func asker(r *http.Request) string {
	user := cmp.Or(r.Header.Get(wire.UserHeader), r.Header.Get(wire.GrafanaUserHeader))
	user = user[:min(len(user), maxUser)]
	if r.Pattern == "/v1/readings" || r.Pattern == "/v1/machines" { // a backup must outlast a flood of its own token's questions
		user += askers.Copying
	}
	return askers.For(askers.At(callerOf(r).Name(), hostOf(r)), user)
}

func hostOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// asking serves a request that needs a slot, and may have a deadline. It queues for the slot when it first has work to do, by when
// its body has come, and gives that back when its reply begins. So no slot waits for a client.
func (s *server) asking(serve endpoint, w *responseWriter, r *http.Request) error {
	ctx, ticket := s.Queries.Begin(r.Context(), w.request)
	defer ticket.Done()
	w.replying = ticket.Done
	if value := r.Header.Get(wire.TimeoutHeader); value != "" {
		timeout, err := wire.ParseTimeout(value)
		if err != nil {
			return err
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return s.accounted(serve, w, r.WithContext(ctx))
}
