package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// SetRetention changes how long the cluster keeps readings, and returns once the horizon has followed.
func (c *Client) SetRetention(ctx context.Context, change wire.RetentionChange) error {
	return c.set(ctx, &request{method: http.MethodPost, target: "/v1/retention"}, nil, change, nil)
}

// ConfirmClock has the cluster believe its clocks after a jump, and act on them at once.
func (c *Client) ConfirmClock(ctx context.Context, confirmation wire.ClockConfirmation) error {
	return c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/clock"}, confirmation, nil)
}

// ResetMachine drops all that is saved for a machine, and brings a start in the future to the present.
func (c *Client) ResetMachine(ctx context.Context, name string) error {
	return c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/machines/reset"}, wire.MachineReset{Name: name}, nil)
}
