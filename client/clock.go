package client

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// ClockExchange is what a producer tells the archive of its clock, and how it hears of the archive's.
type ClockExchange struct {
	// Site is the producer's. /v1/time takes its clock as a witness of the archive's time.
	Site string
	// Hear gets the archive's time from each acknowledged write. The archive told that between two moments.
	Hear func(theirs int64, asked, answered time.Time)
}

type clockExchangeKey struct{}

// ExchangingClocks returns a context whose requests tell what this machine's clock shows.
func ExchangingClocks(ctx context.Context, x ClockExchange) context.Context {
	return context.WithValue(ctx, clockExchangeKey{}, x)
}

// roundTripWithClocks is roundTrip with the request's [ClockExchange], if it has one.
func (c *Client) roundTripWithClocks(r *http.Request) (*http.Response, error) {
	x, exchanges := r.Context().Value(clockExchangeKey{}).(ClockExchange)
	if !exchanges {
		return c.roundTrip(r)
	}
	asked := time.Now()
	r.Header.Set(wire.ClockHeader, wire.FormatClock(asked.UnixMilli(), x.Site))
	resp, err := c.roundTrip(r)
	if err != nil {
		return nil, err
	}
	if theirs, err := strconv.ParseInt(resp.Header.Get(wire.ClockHeader), 10, 64); err == nil && x.Hear != nil {
		x.Hear(theirs, asked, time.Now())
	}
	return resp, nil
}
