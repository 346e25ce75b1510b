package api

import (
	"io"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/wire"
)

// changing is the mark, in a request's context, that it changes something on a token's authority, or
// reads what only an administrator may.
type changing struct{}

// onCurrentToken serves a change only while its token is known not to be revoked. That is checked
// before it begins, after each piece of its body, and by the leader for a change to the inventory.
func (s *server) onCurrentToken(serve endpoint, w http.ResponseWriter, r *http.Request) error {
	if r.Context().Value(changing{}) == nil {
		return serve(w, r)
	}
	r = r.WithContext(keeper.WithToken(r.Context(), callerOf(r).Hash()))
	body := &leasedBody{ReadCloser: r.Body, keeper: s.Keeper, request: r}
	if err := body.check(); err != nil {
		return err
	}
	r.Body = body
	err := serve(w, r)
	if err != nil && body.refusal != nil {
		return body.refusal // and not what a decoder made of it
	}
	return err
}

// admitReader holds a read back until this node knows of every revocation, since an answer may pass no barrier,
// and an error passes none. It checks the token again before each piece of the reply, which may be taken for days.
func (s *server) admitReader(w *responseWriter, r *http.Request) error {
	err := s.awaitMember(r)
	if err == nil {
		_, err = s.Keeper.Leased(r.Context())
	}
	if err != nil {
		return wire.Unavailablef("this node cannot tell whether the token has been revoked (%v). "+
			"Without a quorum it answers only /v1/ready", err)
	}
	w.permit = func() error { _, err := auth.Identify(s.Keeper, r); return err }
	return w.permit()
}

// leasedBody keeps a sender from opening a request, waiting for the revocation, and only then finishing it.
type leasedBody struct {
	io.ReadCloser
	keeper  *keeper.Keeper
	request *http.Request
	checked *inventory.Snapshot
	refusal error
}

func (b *leasedBody) check() error {
	s, err := b.keeper.Leased(b.request.Context())
	if err != nil {
		return err
	}
	if s == b.checked { // only time has passed
		return b.keeper.CheckToken(new(callerOf(b.request).Token()))
	}
	b.checked = s
	_, err = auth.Identify(b.keeper, b.request)
	return err
}

func (b *leasedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && b.refusal == nil {
		b.refusal = b.check()
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}
