package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// SetRetention changes how long the cluster keeps readings, and returns once the horizon has followed.
//
// With a Metric or a Target, it is the retention of only the streams of that name.
func (c *Client) SetRetention(ctx context.Context, change wire.RetentionChange) error {
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/retention"}, nil, change, nil)
}

// SetBackdating changes how far back a write token may date its sites' starts, terms and streams.
func (c *Client) SetBackdating(ctx context.Context, span Duration) error {
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/backdating"}, nil, wire.Backdating{Span: &span}, nil)
}

// ConfirmClock has the cluster believe its clocks after a jump, and act on them at once.
func (c *Client) ConfirmClock(ctx context.Context, confirmation wire.ClockConfirmation) error {
	return c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/clock"}, confirmation, nil)
}

// EndUpgrade gives an administrator's word on the pauses that an upgrade has left unknown.
func (c *Client) EndUpgrade(ctx context.Context, upgrade wire.Upgrade) error {
	return c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/upgrade"}, upgrade, nil)
}

// ResetMachine drops the facts of a machine that lie in the future, and brings a start there to the present. Its
// readings up to now stay.
func (c *Client) ResetMachine(ctx context.Context, name string) error {
	reset := wire.MachineReset{Name: name, KeepPast: new(true)}
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/machines/reset"}, nil, reset, nil)
}
