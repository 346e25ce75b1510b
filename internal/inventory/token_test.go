package inventory

import (
	"crypto/sha256"
	"fmt"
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

func TestRevokedTokensDoNotCount(t *testing.T) {
	s := Empty()
	s.tokens = make([]Token, maxTokens)
	fresh := Token{Name: "fresh", Hash: [32]byte{1}, Role: Admin}
	if _, err := s.AddToken(fresh); err == nil {
		t.Error("a token beyond the limit is issued")
	}
	s.tokens[0].Revoked = true
	if _, err := s.AddToken(fresh); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheLatestRevokedTokensAndAdminTokensAreRemembered(t *testing.T) {
	s := Empty()
	apply := func(c *Change, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		s = s.Apply(c)
	}
	token := func(name string, role Role) Token {
		return Token{Name: name, Hash: sha256.Sum256([]byte(name)), Role: role}
	}
	for _, early := range []Token{token("admin", Admin), token("lost", Admin), token("old", Read)} {
		apply(s.AddToken(early))
	}
	apply(s.RevokeToken("lost"))
	for i := range keptRevoked + 50 {
		apply(s.AddToken(token(fmt.Sprint("t", i), Read)))
		apply(s.RevokeToken(fmt.Sprint("t", i)))
	}
	apply(s.RevokeToken("old"))
	if n := len(s.Tokens()); n != keptRevoked+2 {
		t.Errorf("%d tokens are remembered", n)
	}
	for name, want := range map[string]bool{"admin": true, "lost": true, "old": true, "t50": false, "t51": true} {
		if got, known := s.Token(token(name, Read).Hash); known != want || known && got.Revoked == (name == "admin") {
			t.Errorf("%s: known is %v, as %+v", name, known, got)
		}
	}
}

const now = 1798761607000
