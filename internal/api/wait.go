package api

import (
	"context"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// goal says how long a question may wait. The rest is as in [query.Awaited].
type goal struct {
	wait      wire.Duration
	anyChange bool
}

// finding is an answer that has yet to be sent.
type finding struct {
	// reason is why it ends a wait, if it does.
	reason  string
	partial bool
	send    func(*http.Request, *wire.Waited) error
}

// lastTryMargin, and twice what the first try took, is how long before its deadline a request makes its last.
const lastTryMargin = 250 * time.Millisecond

// answer sends what ask finds, at once or when the goal says.
func (s *server) answer(plain http.ResponseWriter, r *http.Request, g goal, ask func(context.Context) (finding, error)) error {
	if g.wait == 0 {
		found, err := ask(r.Context())
		if err != nil {
			return err
		}
		return found.send(r, nil)
	}
	w := plain.(*responseWriter)
	w.request.Rule = true
	w.replying() // from here on, each try has a slot and memory of its own
	waiter := s.Queries.NewWaiter(query.Awaited{Token: callerOf(r).Name(), Asker: asker(r), AnyChange: g.anyChange, Now: s.Keeper.Later})
	defer waiter.Close()
	wait := &wait{waiter: waiter, ask: ask, began: time.Now(), limit: time.Now().Add(g.wait.Std())}
	err := s.asking(wait.try, w, r)
	if deadline, limited := r.Context().Deadline(); limited {
		wait.endBy(deadline.Add(-lastTryMargin - 2*time.Since(wait.began)))
	}
	for err == nil && !wait.over {
		err = w.question.Await(func() error { return waiter.Await(r.Context(), wait.limit) })
		if err == nil && s.Tokens {
			err = s.admitReader(w, r)
		}
		if err == nil {
			err = wait.excuse(s.asking(wait.try, w, r))
		}
	}
	return err
}

// wait is a question that is tried until its answer will do.
type wait struct {
	waiter       *query.Waiter
	ask          func(context.Context) (finding, error)
	began, limit time.Time
	over         bool
}

func (w *wait) endBy(limit time.Time) {
	if limit.Before(w.limit) {
		w.limit = limit
	}
}

// try asks once, and replies if that ends the wait.
func (w *wait) try(_ http.ResponseWriter, r *http.Request) error {
	var found finding
	final, err := w.waiter.Try(r.Context(), func(ctx context.Context) (err error) {
		found, err = w.ask(ctx)
		return err
	})
	switch {
	case err != nil:
		return err
	case found.reason != "" && !w.waiter.Early():
	case final && !found.partial && !w.waiter.Early():
		found.reason = wire.WaitedGivenUp
	case time.Now().Before(w.limit):
		return nil
	default:
		found.reason = wire.WaitedTimeout
	}
	w.over = true
	return found.send(r, &wire.Waited{Reason: found.reason, For: wire.Duration(time.Since(w.began).Milliseconds())})
}

// excuse lets a question sit out an overload, which another node would have too.
func (w *wait) excuse(err error) error {
	if wire.HasCode(err, wire.CodeOverloaded) && !w.over && time.Now().Before(w.limit) {
		return nil
	}
	return err
}
