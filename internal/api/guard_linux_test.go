package api

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/wire"
)

// Anyone could send a request and close the connection, so its sender may be any user.
func TestAClosedConnectionIsNoAdministrators(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ask := func(guests localuser.Guests, need access) error {
		r := httptest.NewRequestWithContext(localuser.WithCaller(t.Context(), c), http.MethodPost, "http://localhost/", nil)
		_, err := (&server{Config: Config{Guests: guests}}).authorize(r, need)
		return err
	}
	if err := ask(localuser.Guests{}, admin); err != nil {
		t.Errorf("the node's own user got %v", err)
	}
	_ = caller.Close()
	if err := ask(localuser.Everyone, admin); !wire.HasCode(err, wire.CodeForbidden) {
		t.Errorf("an unknown user got %v", err)
	}
	if err := ask(localuser.Guests{}, writer); !wire.HasCode(err, wire.CodeUnauthorized) {
		t.Errorf("an unknown user's write got %v", err)
	}
	if err := ask(localuser.Everyone, writer); err != nil {
		t.Errorf("where all are admitted, it got %v", err)
	}
}
