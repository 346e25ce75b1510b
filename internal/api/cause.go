package api

import (
	"net/http"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// withRefusal adds to a 503 why a peer is refused, if one is. Such a peer only seems absent to whatever has failed, and
// trying again would not help.
func (s *server) withRefusal(e *wire.Error) *wire.Error {
	if e.Status != http.StatusServiceUnavailable {
		return e
	}
	refusal := s.Node.Refusal()
	if refusal == nil || strings.Contains(e.Message, refusal.Error()) {
		return e
	}
	fuller := *e // some errors are shared between requests
	fuller.Message += ". The cause may be this: " + refusal.Error()
	return &fuller
}
