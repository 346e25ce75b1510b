package client

import (
	"context"
	"net/http"
	"net/url"
)

// Token describes a credential. Its Role is "read", "write" or "admin".
type Token struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Sites are those for which a write token may declare and write.
	Sites   []string `json:"sites,omitempty"`
	Created int64    `json:"created,omitempty"`
	// Secret is what clients send. Only the reply to its creation has it.
	Secret string `json:"secret,omitempty"`
}

// Tokens is the reply to GET /v1/tokens.
type Tokens struct {
	Tokens []Token `json:"tokens"`
}

// Member is a node as the inventory has it.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// State is "active", "draining" or "leaving".
	State string `json:"state"`
	// Voter says that the node votes on changes to the inventory.
	Voter bool `json:"voter"`
	// Replicas counts the shards in which it has a seat, and Moving those that it is taking
	// in or has yet to let go of.
	Replicas int `json:"replicas"`
	Moving   int `json:"moving"`
}

// Members is the reply to GET and POST /v1/nodes.
type Members struct {
	Nodes []Member `json:"nodes"`
}

// MemberState is the body of POST /v1/nodes.
type MemberState struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

// CreateToken makes a token, and returns its secret.
func (c *Client) CreateToken(ctx context.Context, t Token) (string, error) {
	var out Token
	err := c.Call(ctx, http.MethodPost, "/v1/tokens", nil, t, &out)
	return out.Secret, err
}

// Tokens lists the tokens that have not been revoked.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	var out Tokens
	err := c.Call(ctx, http.MethodGet, "/v1/tokens", nil, nil, &out)
	return out.Tokens, err
}

// RevokeToken revokes the token of a name.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.callJSON(ctx, &request{method: http.MethodDelete, target: withParams("/v1/tokens", url.Values{"name": {name}})}, nil, nil)
}

// Members lists the nodes of the cluster.
func (c *Client) Members(ctx context.Context) ([]Member, error) {
	var out Members
	err := c.Call(ctx, http.MethodGet, "/v1/nodes", nil, nil, &out)
	return out.Nodes, err
}

// SetMemberState makes a node active, or begins to drain or remove it.
func (c *Client) SetMemberState(ctx context.Context, name, state string) error {
	return c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/nodes"}, MemberState{name, state}, nil)
}
