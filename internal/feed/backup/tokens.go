package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// ErrNoTokens refuses to restore tokens from a backup without any. Nothing has been changed.
var ErrNoTokens = errors.New("the backup has no tokens")

// revokedAt is an expiry that no token can have been given.
const revokedAt = 1

func (h *Header) unrevokedTokens() (n int) {
	for _, t := range h.Tokens {
		if t.Expires != revokedAt {
			n++
		}
	}
	return n
}

// readTokens reads the revoked ones even without [Copier.Tokens], since old credentials would add their admin token again.
func (o Copier) readTokens(ctx context.Context, c *client.Client, h *Header) (err error) {
	if o.Tokens {
		if h.Tokens, err = c.TokensWithHashes(ctx); err != nil {
			return fmt.Errorf("reading the tokens, which needs an admin token and upgraded nodes: %w", err)
		}
	}
	revoked, err := c.RevokedTokens(ctx)
	for _, t := range revoked {
		h.Tokens = append(h.Tokens, client.Token{Hash: t.Hash, Expires: revokedAt})
	}
	return unlessTokensAreHidden(err)
}

// unlessTokensAreHidden passes over the refusals that other roles get, and that nodes without hashes give.
func unlessTokensAreHidden(err error) error {
	if client.HasCode(err, client.CodeForbidden) || client.HasCode(err, client.CodeUnauthorized) || client.HasCode(err, client.CodeInvalid) {
		return nil
	}
	return err
}

// RestoredTokens says what became of a backup's tokens that have not expired.
type RestoredTokens struct {
	Held, Saved int
	// Taken has the names under which the archive has other tokens.
	Taken []string
	// Known is what [Revoke] needs.
	Known TokenStates
}

func (r *restorer) restoreTokens(ctx context.Context) error {
	for _, t := range r.header.Tokens {
		if t.Expires == revokedAt {
			r.tokens.Known.Revoked = append(r.tokens.Known.Revoked, t.Hash)
			continue
		}
		r.tokens.Known.Live = append(r.tokens.Known.Live, t.Hash)
		if t.Expires != 0 && t.Expires <= time.Now().Add(time.Minute).UnixMilli() {
			continue
		}
		r.tokens.Held++
		if !r.Tokens {
			continue
		}
		switch err := r.client.RestoreToken(ctx, t); {
		case err == nil:
			r.tokens.Saved++
		case client.HasCode(err, client.CodeConflict):
			r.tokens.Taken = append(r.tokens.Taken, t.Name)
		default:
			return fmt.Errorf("restoring the token %q, for --with-tokens: %w", t.Name, err)
		}
	}
	return nil
}

// TokenStates has the hashes of the tokens that some backups know.
type TokenStates struct{ Live, Revoked []string }

// Revocations has names of the archive's tokens.
type Revocations struct {
	Done []string
	// Refused were revoked before a backup, but the archive has no other admin token.
	Refused []string
	// Unknown are the admin tokens that backups without revocations cannot speak for.
	Unknown []string
}

// Revoke repeats the revocations of some backups. It comes after all else, since one may be of the client's own token.
func Revoke(ctx context.Context, c *client.Client, known TokenStates) (r Revocations, _ error) {
	tokens, err := c.TokensWithHashes(ctx)
	if err != nil || len(tokens) == 0 {
		return r, err
	}
	own, err := c.Token(ctx)
	if err != nil {
		return r, err
	}
	if i := slices.IndexFunc(tokens, func(t client.Token) bool { return t.Name == own.Name }); i >= 0 {
		tokens[i], tokens[len(tokens)-1] = tokens[len(tokens)-1], tokens[i]
	}
	for _, t := range tokens {
		if len(known.Revoked) == 0 && t.Role == "admin" && !slices.Contains(known.Live, t.Hash) {
			r.Unknown = append(r.Unknown, t.Name)
		}
		if !slices.Contains(known.Revoked, t.Hash) {
			continue
		}
		switch err := c.RevokeToken(ctx, t.Name); {
		case err == nil:
			r.Done = append(r.Done, t.Name)
		case client.HasCode(err, client.CodeConflict):
			r.Refused = append(r.Refused, t.Name)
		default:
			return r, fmt.Errorf("revoking the token %q, as before the backup: %w", t.Name, err)
		}
	}
	return r, nil
}
