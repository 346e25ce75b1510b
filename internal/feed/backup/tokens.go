package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// ErrNoTokens refuses to restore tokens from a backup without any. Nothing has been changed.
var ErrNoTokens = errors.New("the backup has no tokens")

func (o Copier) readTokens(ctx context.Context, c *client.Client) ([]client.Token, error) {
	if !o.Tokens {
		return nil, nil
	}
	tokens, err := c.TokensWithHashes(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the tokens, which needs an admin token and upgraded nodes: %w", err)
	}
	return tokens, nil
}

// RestoredTokens says what became of a backup's tokens that have not expired.
type RestoredTokens struct {
	Held, Saved int
	// Taken has the names under which the archive has other tokens.
	Taken []string
}

func (r *restorer) restoreTokens(ctx context.Context) error {
	for _, t := range r.header.Tokens {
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
