package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/wire"
)

// The reply of [Client.Top].
type (
	Top          = wire.Top
	Usage        = wire.Usage
	SlowQuestion = wire.SlowQuestion
)

// Top tells an administrator who has asked the cluster in the last while, by "token" or by "user", and which questions were slow.
func (c *Client) Top(ctx context.Context, last Duration, by string) (*Top, error) {
	var out Top
	if err := c.Call(ctx, http.MethodGet, "/v1/top", url.Values{"last": {last.String()}, "by": {by}}, nil, &out); err != nil {
		return nil, err
	}
	return &out, nil
}
