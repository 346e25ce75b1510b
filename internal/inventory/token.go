package inventory

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/wire"
)

// Role is what a token allows.
type Role string

// The roles.
const (
	Read  Role = "read"  // queries and listings, for the token's sites if it names any
	Write Role = "write" // those, and writes and declarations, for the token's sites
	Admin Role = "admin" // everything
)

const (
	maxTokens = 10_000 // that are neither revoked nor expired
	// keptRevoked tokens are remembered, and as many expired ones, so that their holders are told why they are
	// refused. An unknown token is refused too. Revoked admin tokens all stay, or a node whose credentials have
	// one would add it again.
	keptRevoked = 1000
)

// Token is a client's credential. The inventory holds only the hash of its secret.
type Token struct {
	Name    string
	Hash    [32]byte
	Role    Role
	Sites   []string // none means all
	Created int64    // Unix milliseconds
	Expires int64    // Unix milliseconds; 0 for never
	Revoked bool
}

// Expired tells whether the token's time has run out.
func (t *Token) Expired(now int64) bool { return t.Expires != 0 && now >= t.Expires }

// Check returns why the token's holder is refused at some time, or nil.
func (t *Token) Check(now int64) error {
	const remedy = "ask an administrator for a new one"
	switch {
	case t.Revoked:
		return wire.Errorf(http.StatusUnauthorized, wire.CodeUnauthorized, "the token has been revoked; %s", remedy)
	case t.Expired(now):
		return wire.Errorf(http.StatusUnauthorized, wire.CodeUnauthorized, "the token expired at %s; %s",
			time.UnixMilli(t.Expires).UTC().Format(time.RFC3339), remedy)
	}
	return nil
}

// Tokens returns every token, with the revoked ones that are remembered.
func (s *Snapshot) Tokens() []Token { return s.tokens }

// Token returns the token whose secret has that hash, even if it is revoked.
func (s *Snapshot) Token(hash [32]byte) (Token, bool) {
	if i := s.tokenIndex(hash); i >= 0 {
		return s.tokens[i], true
	}
	return Token{}, false
}

func (s *Snapshot) tokenIndex(hash [32]byte) int {
	for i := range s.tokens {
		if s.tokens[i].Hash == hash {
			return i
		}
	}
	return -1
}

// AddToken returns the change that adds a token, or nil if it was added before. It takes the place
// of an expired one of the same name.
func (s *Snapshot) AddToken(t Token) (*Change, error) {
	if err := t.validate(); err != nil {
		return nil, err
	}
	dead := func(o Token) bool { return o.Revoked || o.Expired(t.Created) }
	switch {
	case s.tokenIndex(t.Hash) >= 0:
		return nil, nil
	case slices.ContainsFunc(s.tokens, func(o Token) bool { return o.Name == t.Name && !dead(o) }):
		return nil, conflictf("a token named %q exists; revoke it, or choose another name", t.Name)
	case len(slices.DeleteFunc(slices.Clone(s.tokens), dead)) >= maxTokens:
		return nil, conflictf("the cluster has its limit of %d tokens; revoke some, and let a site's machines share one",
			maxTokens)
	}
	c := s.Next()
	c.Tokens = []Token{t}
	expired := 0
	for _, old := range slices.Backward(s.tokens) {
		if old.Revoked || !old.Expired(t.Created) {
			continue
		}
		if expired++; expired > keptRevoked || old.Name == t.Name {
			c.DroppedTokens = append(c.DroppedTokens, old.Hash)
		}
	}
	return c, nil
}

func (t *Token) validate() error {
	err := wire.CheckName("the token's name", t.Name)
	for _, site := range t.Sites {
		err = cmp.Or(err, wire.CheckName("a site", site))
	}
	switch {
	case err != nil:
		return wire.Invalidf("%v", err)
	case t.Role != Read && t.Role != Write && t.Role != Admin:
		return wire.Invalidf("%.60q is no role; choose read, write or admin", t.Role)
	case t.Role == Write && len(t.Sites) == 0, len(t.Sites) > catalog.MaxSites:
		return wire.Invalidf("a write token, or a limited read token, is for named sites; name from 1 to %d", catalog.MaxSites)
	case t.Role == Admin && len(t.Sites) > 0:
		return wire.Invalidf("an admin token covers every site; leave the sites out, or choose the role read or write")
	case t.Expires != 0 && (t.Expires <= t.Created || t.Expires > wire.MaxTime):
		return wire.Invalidf("expires is %d, and it is now %d; give a later time in Unix milliseconds, or none",
			t.Expires, t.Created)
	}
	return nil
}

// RevokeToken returns the change that revokes the token of a name, or nil if it is revoked already.
func (s *Snapshot) RevokeToken(name string) (*Change, error) {
	if !slices.ContainsFunc(s.tokens, func(t Token) bool { return t.Name == name }) {
		return nil, wire.Errorf(http.StatusNotFound, wire.CodeNotFound, "no token is named %.60q; see lacuna token list", name)
	}
	i := slices.IndexFunc(s.tokens, func(t Token) bool { return t.Name == name && !t.Revoked })
	if i < 0 {
		return nil, nil
	}
	t := s.tokens[i]
	lastingAdmin := func(o Token) bool { return o.Role == Admin && !o.Revoked && o.Expires == 0 }
	otherAdmin := func(o Token) bool { return lastingAdmin(o) && o.Name != name }
	if lastingAdmin(t) && !slices.ContainsFunc(s.tokens, otherAdmin) {
		return nil, conflictf("%q is the only admin token that never expires; create another first", name)
	}
	t.Revoked = true
	c := s.Next()
	// It moves to the end of the list, so revoked tokens are in the order of their revocation.
	c.Tokens, c.DroppedTokens = []Token{t}, [][32]byte{t.Hash}
	newer := 1
	for _, old := range slices.Backward(s.tokens) {
		if old.Revoked && old.Role != Admin {
			if newer++; newer > keptRevoked {
				c.DroppedTokens = append(c.DroppedTokens, old.Hash)
			}
		}
	}
	return c, nil
}

func (s *Snapshot) putTokens(tokens []Token, dropped [][32]byte) {
	if len(tokens)+len(dropped) == 0 {
		return
	}
	s.tokens = slices.DeleteFunc(slices.Clone(s.tokens), func(t Token) bool { return slices.Contains(dropped, t.Hash) })
	for _, t := range tokens {
		if i := s.tokenIndex(t.Hash); i >= 0 {
			s.tokens[i] = t
		} else {
			s.tokens = append(s.tokens, t)
		}
	}
}
