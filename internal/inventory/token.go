package inventory

import "slices"

// Role is what a token allows.
type Role string

// The roles.
const (
	Read  Role = "read"  // queries and listings
	Write Role = "write" // writes and declarations, for the token's sites
	Admin Role = "admin" // everything
)

// Token is a client's credential. The inventory holds only the hash of its secret.
type Token struct {
	Name    string
	Hash    [32]byte
	Role    Role
	Sites   []string // for Write
	Created int64    // Unix milliseconds
	Revoked bool
}

// Tokens returns every token, revoked ones included.
func (s *Snapshot) Tokens() []Token { return s.tokens }

// Token returns the token whose secret has that hash.
func (s *Snapshot) Token(hash [32]byte) (Token, bool) {
	i := slices.IndexFunc(s.tokens, func(t Token) bool { return t.Hash == hash })
	if i < 0 {
		return Token{}, false
	}
	return s.tokens[i], true
}
