package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/wire"
)

// CreateToken makes a token, and returns its secret.
func (c *Client) CreateToken(ctx context.Context, t Token) (string, error) {
	var out Token
	err := c.set(ctx, &request{method: http.MethodPost, target: "/v1/tokens", once: true}, nil, t, &out)
	return out.Secret, err
}

// Tokens lists the tokens that have not been revoked, lately expired ones included.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	var out Tokens
	err := c.Call(ctx, http.MethodGet, "/v1/tokens", nil, nil, &out)
	return out.Tokens, err
}

// Token describes the client's own token.
func (c *Client) Token(ctx context.Context) (Token, error) {
	var out Token
	err := c.Call(ctx, http.MethodGet, "/v1/token", nil, nil, &out)
	return out, err
}

// RevokeToken revokes the token of a name.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.set(ctx, &request{method: http.MethodDelete, target: "/v1/tokens"}, url.Values{"name": {name}}, nil, nil)
}

// Members lists the nodes of the cluster.
func (c *Client) Members(ctx context.Context) ([]Member, error) {
	var out Members
	err := c.Call(ctx, http.MethodGet, "/v1/nodes", nil, nil, &out)
	return out.Nodes, err
}

// SetMemberState makes a node active, or begins to drain or remove it.
func (c *Client) SetMemberState(ctx context.Context, name, state string) error {
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/nodes"}, nil, MemberState{Name: name, State: state}, nil)
}

// SpreadRegion begins to move the machines that share a value of the cell label to so many cells.
func (c *Client) SpreadRegion(ctx context.Context, region string, cells int) error {
	spread := wire.Spread{Region: region, Cells: cells}
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/cells"}, nil, spread, nil)
}
