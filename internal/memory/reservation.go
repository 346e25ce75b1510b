package memory

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
	"github.com/lacuna-archive/lacuna/wire"
)

// Reservation is some of an [Account], held for one request. It is safe for concurrent use.
type Reservation struct {
	account *Account
	request *request
	bytes   int64
	// ended is nil unless the reservation is for work that may be abandoned.
	ended func() error
}

type contextKey struct{}

// Begin starts the accounts of a request, and returns a context that carries them, for [Grow] and
// [Account.Open]. The caller must release the reservation when the request ends.
//
// While the request holds much and an asker with less is waiting, yield is called now and then, if it
// is not nil. It reports whether the request will now give its memory back. It must neither block
// nor use the account.
func (a *Account) Begin(ctx context.Context, user string, yield func() bool) (context.Context, *Reservation) {
	both := &struct {
		Reservation
		request
	}{request: request{asker: asker.Of(user), yield: yield}}
	both.Reservation = Reservation{account: a, request: &both.request}
	return context.WithValue(ctx, contextKey{}, &both.Reservation), &both.Reservation
}

// Open returns an empty reservation, for memory with a life of its own. If ctx carries a request,
// it counts as that request's, so that a request never waits for itself.
func (a *Account) Open(ctx context.Context, user string) *Reservation {
	if r := from(ctx); r != nil && r.account == a {
		return &Reservation{account: a, request: r.request}
	}
	return &Reservation{account: a, request: &request{asker: asker.Of(user)}}
}

// OpenAbandonable is Open for work that its request abandons by ending ctx, and does not wait for. From then on the reservation
// cannot grow, and what it holds no longer counts against the request, which may be taking in the same result from elsewhere.
func (a *Account) OpenAbandonable(ctx context.Context, user string) *Reservation {
	r := a.Open(ctx, user)
	r.ended = ctx.Err
	a.mu.Lock()
	defer a.mu.Unlock()
	r.request.abandonable = append(r.request.abandonable, r)
	return r
}

// dropAbandoned gives back what the abandoned work of a request holds. The caller holds the lock.
func (a *Account) dropAbandoned(of *request) {
	held := of.held
	of.abandonable = slices.DeleteFunc(of.abandonable, func(r *Reservation) bool {
		isAbandoned := r.ended() != nil
		if isAbandoned && r.bytes > 0 {
			r.add(-r.bytes)
		}
		return isAbandoned
	})
	if of.held < held {
		a.wake()
	}
}

// ForWrite marks the reservation's request, which holds nothing yet, as one that saves readings.
func (r *Reservation) ForWrite() { r.request.writing = true }

func from(ctx context.Context) *Reservation {
	r, _ := ctx.Value(contextKey{}).(*Reservation)
	return r
}

// Grow reserves bytes until the request that ctx carries ends; see [Reservation.Grow]. Outside a
// request it does nothing.
func Grow(ctx context.Context, bytes int64) error {
	if r := from(ctx); r != nil {
		return r.Grow(ctx, bytes)
	}
	return nil
}

// TryGrow is [Grow] without the wait.
func TryGrow(ctx context.Context, bytes int64) error {
	if r := from(ctx); r != nil {
		return r.TryGrow(bytes)
	}
	return nil
}

// Shrink gives back some of what [Grow] or [TryGrow] reserved.
func Shrink(ctx context.Context, bytes int64) {
	if r := from(ctx); r != nil {
		r.Shrink(bytes)
	}
}

// Grow reserves more bytes, and waits up to [Patience] for room. Its error is fit for the asker: 413
// if the request could never have so much, 429 if not now, or that of ctx. Then nothing is added.
func (r *Reservation) Grow(ctx context.Context, bytes int64) error {
	w, err := r.ask(bytes, true)
	if w != nil {
		return r.account.await(ctx, w)
	}
	return err
}

// TryGrow is [Reservation.Grow] without the wait, for code that holds a core, a lock or a turn.
func (r *Reservation) TryGrow(bytes int64) error {
	_, err := r.ask(bytes, false)
	return err
}

// ask reserves the bytes, refuses them, or returns the request's place in the queue.
func (r *Reservation) ask(bytes int64, mayWait bool) (*waiter, error) {
	a := r.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.request.age == 0 {
		a.opened++
		r.request.age = a.opened
	}
	a.dropAbandoned(r.request)
	switch {
	case bytes <= 0:
		return nil, nil
	case r.ended != nil && r.ended() != nil:
		return nil, r.ended()
	case bytes > a.Most()-r.request.held:
		a.refused++
		return nil, a.tooLarge(r.request.held + bytes)
	case a.fits(r.request, bytes) && (!mayWait || !a.overtakes(r.request, bytes)):
		r.add(bytes)
		return nil, nil
	}
	if mayWait {
		if w := a.enqueue(r, bytes); w != nil {
			return w, nil
		}
	}
	a.refused++
	return nil, busy()
}

func (r *Reservation) add(bytes int64) {
	r.bytes += bytes
	r.account.add(r.request, bytes)
}

// Shrink gives some bytes back.
func (r *Reservation) Shrink(bytes int64) {
	a := r.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if bytes = min(bytes, r.bytes); bytes > 0 {
		r.add(-bytes)
		a.wake()
	}
}

// Release gives everything back. The reservation may grow again.
func (r *Reservation) Release() { r.Shrink(r.account.limit) }

// Check returns the error that one request would get for so many bytes, if it could never have them.
func (a *Account) Check(bytes int64) error {
	if bytes > a.Most() {
		return a.tooLarge(bytes)
	}
	return nil
}

func (a *Account) tooLarge(bytes int64) error {
	return wire.TooLargef("the request needs at least %d MiB of memory, and the limit on this node is %d MiB: "+
		"ask for less or send less at a time, or give the nodes more memory", (bytes-1)>>20+1, a.Most()>>20)
}

func busy() error {
	return wire.Overloadedf("requests in progress, yours or others', hold all the memory that this node has for them: " +
		"wait as Retry-After says, and send the request again")
}
