package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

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
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, l.Addr())
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/", nil)
	r.RemoteAddr = caller.LocalAddr().String()
	if _, err := new(server).authorize(r, admin); err != nil {
		t.Errorf("the node's own user got %v", err)
	}
	_ = caller.Close()
	if _, err := new(server).authorize(r, admin); !wire.HasCode(err, wire.CodeForbidden) {
		t.Errorf("an unknown user got %v", err)
	}
	if _, err := new(server).authorize(r, writer); err != nil {
		t.Errorf("an unknown user's write got %v", err)
	}
}
