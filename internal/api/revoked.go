package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// tellRevoked lets a client refuse the certificates that removed nodes had, and no member shows.
func (s *server) tellRevoked(w http.ResponseWriter) {
	c := s.Keeper.Current().Cluster
	subjects := slices.Clone(c.Revoked)
	if c.SharedKeyLeft && len(c.Sharers()) == 0 {
		subjects = append(subjects, "")
	}
	for i, node := range subjects {
		subjects[i] = wire.NodeSubject(node)
	}
	if len(subjects) > 0 {
		w.Header().Set(wire.RevokedHeader, strings.Join(subjects, ","))
	}
}
