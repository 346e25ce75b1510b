package inventory

import (
	"strings"
	"testing"
)

func TestAnExpiredTokenIsRefusedAndGivesUpItsName(t *testing.T) {
	old := Token{Name: "job", Hash: [32]byte{1}, Role: Read, Created: 1000, Expires: 2000}
	if err := old.Check(1999); err != nil {
		t.Error(err)
	}
	if err := old.Check(2000); err == nil || !strings.Contains(err.Error(), "expired at 1970-01-01T00:00:02Z") {
		t.Errorf("at its expiry: %v", err)
	}
	s := Empty()
	s.tokens = []Token{old}
	next := Token{Name: "job", Hash: [32]byte{2}, Role: Read, Created: 1999}
	if _, err := s.AddToken(next); err == nil {
		t.Error("a live token lost its name")
	}
	next.Created = 2000
	if c, err := s.AddToken(next); err != nil || len(c.DroppedTokens) != 1 || c.DroppedTokens[0] != old.Hash {
		t.Errorf("replacing an expired token: %+v, %v", c, err)
	}
	next.Expires = 2000
	if _, err := s.AddToken(next); err == nil {
		t.Error("a token was made that had expired")
	}
}
