package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

const secretPrefix = "lacuna_"

// NewSecret returns the secret of a new token. It has 130 random bits.
func NewSecret() string { return secretPrefix + strings.ToLower(rand.Text()) }

// Hash returns what the inventory keeps of a secret.
func Hash(secret string) [32]byte { return sha256.Sum256([]byte(secret)) }

// Principal is who a request is from. The zero Principal may do nothing.
type Principal struct{ token inventory.Token }

// Operator is whoever reaches a node that has no credentials, and so listens on loopback alone.
var Operator = Principal{inventory.Token{Role: inventory.Admin}}

// Name returns the name of the principal's token, if it has one.
func (p Principal) Name() string { return p.token.Name }

// Hash returns the hash of the principal's token.
func (p Principal) Hash() [32]byte { return p.token.Hash }

// IsAdmin reports whether the principal may do everything.
func (p Principal) IsAdmin() bool { return p.token.Role == inventory.Admin }

// Token returns the principal's token.
func (p Principal) Token() inventory.Token { return p.token }

// IsWriter reports whether the principal may write for any site.
func (p Principal) IsWriter() bool { return p.IsAdmin() || p.token.Role == inventory.Write }

// ReadsAll reports whether the principal may read every site.
func (p Principal) ReadsAll() bool {
	return p.IsAdmin() || p.token.Role == inventory.Read && len(p.token.Sites) == 0
}

// CanRead reports whether the principal may list and read the machines of a site.
func (p Principal) CanRead(site string) bool {
	return p.ReadsAll() || slices.Contains(p.token.Sites, site)
}

// CanWrite reports whether the principal may declare and write for the machines of a site.
func (p Principal) CanWrite(site string) bool {
	return p.IsAdmin() || p.token.Role == inventory.Write && slices.Contains(p.token.Sites, site)
}

// Inventory is where tokens are looked up.
type Inventory interface {
	Current() *inventory.Snapshot
	Refresh(context.Context) (*inventory.Snapshot, error)
	// CheckToken refuses a token that is revoked or has expired.
	CheckToken(*inventory.Token) error
	// IsFirstAdmin reports whether a hash is that of the admin token in some node's credentials.
	IsFirstAdmin(ctx context.Context, hash [32]byte) bool
}

// Identify returns who a request is from. Its error is a 401, or a 503 if a token that this node
// does not know may merely be new.
func Identify(tokens Inventory, r *http.Request) (Principal, error) {
	secret := secretOf(r)
	if secret == "" {
		return Principal{}, unauthorized("this archive needs a token; send it as Authorization: Bearer TOKEN, or set LACUNA_TOKEN")
	}
	hash := Hash(secret)
	token, known := tokens.Current().Token(hash)
	if !known && strings.HasPrefix(secret, secretPrefix) {
		fresh, err := tokens.Refresh(r.Context())
		if err != nil {
			return Principal{}, wire.Unavailablef("this node cannot check the token while it is starting or cut off; ask another node, or try again")
		}
		if token, known = fresh.Token(hash); !known && tokens.IsFirstAdmin(r.Context(), hash) {
			return Principal{}, wire.Unavailablef("the cluster has not recorded this admin token yet; try again, and see that every node has the new node.pem")
		}
	}
	if !known {
		return Principal{}, unauthorized("this archive does not know the token; ask an administrator to run lacuna token create, " +
			"or, if it is a new admin.token, give every node the node.pem that came with it")
	}
	if err := tokens.CheckToken(&token); err != nil {
		return Principal{}, err
	}
	return Principal{token}, nil
}

// Presented returns the token that a request names, even if that is revoked or has expired.
func Presented(tokens Inventory, r *http.Request) (_ inventory.Token, known bool) {
	return tokens.Current().Token(Hash(secretOf(r)))
}

// secretOf returns a request's bearer token, or "".
func secretOf(r *http.Request) string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(secret)
}

func unauthorized(message string) error {
	return wire.Errorf(http.StatusUnauthorized, wire.CodeUnauthorized, "%s", message)
}
