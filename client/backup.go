package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/wire"
)

// Outlines returns the holes of the selected sources: a digest of those that end in the range, and the later ones.
func (c *Client) Outlines(ctx context.Context, s Selection) (*wire.Outlines, error) {
	var out wire.Outlines
	req := &request{method: http.MethodGet, target: withParams("/v1/backup/outlines", s.Values()), accept: jsonType + wire.SinceListings}
	return &out, c.callJSON(ctx, req, nil, &out)
}

// StreamBackupReadings is [Client.StreamReadings] as background work, and without the series of targets.
func (c *Client) StreamBackupReadings(ctx context.Context, s Selection, each func(*SourceReadings) error) (*Readings, error) {
	return c.streamReadings(ctx, "/v1/backup/readings", s, each)
}

// TokensWithHashes is [Client.Tokens] with what [Client.RestoreToken] needs.
func (c *Client) TokensWithHashes(ctx context.Context) ([]Token, error) {
	var out Tokens
	err := c.Call(ctx, http.MethodGet, "/v1/tokens", url.Values{"hashes": {"true"}}, nil, &out)
	return out.Tokens, err
}

// RevokedTokens lists those that the archive remembers, with their hashes.
func (c *Client) RevokedTokens(ctx context.Context) ([]Token, error) {
	var out Tokens
	err := c.Call(ctx, http.MethodGet, "/v1/tokens", url.Values{"hashes": {"true"}}, nil, &out)
	return out.Revoked, err
}

// RestoreToken adds a token of another archive, whose secret then works here too. One that is known stays as it is.
func (c *Client) RestoreToken(ctx context.Context, t Token) error {
	t.Created = 0
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/tokens"}, nil, t, nil)
}
