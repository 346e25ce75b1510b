package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// The types of an availability report. Package wire documents their fields.
type (
	AvailabilityQuery = wire.AvailabilityQuery
	Availability      = wire.Availability
	AvailabilityGroup = wire.AvailabilityGroup
	Shares            = wire.Shares
	SilentSource      = wire.SilentSource
)

// Availability reports how the sources of a metric spent a range, and which have long been silent.
func (c *Client) Availability(ctx context.Context, q AvailabilityQuery) (*Availability, error) {
	req := &request{ // a match may be too long for an address
		method: http.MethodPost, target: "/v1/availability",
		contentType: "application/x-www-form-urlencoded", body: []byte(q.Values().Encode()),
	}
	report := new(Availability)
	if err := c.callJSON(ctx, req, nil, report); err != nil {
		return nil, err
	}
	return report, nil
}
