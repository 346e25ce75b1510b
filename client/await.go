package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// Await tells the archive that producers of some sites, at least one, have fed another. It reports whether they must
// still wait for a restore of that one. If so, they declare nothing, and call it again later.
func (c *Client) Await(ctx context.Context, former string, sites ...string) (waits bool, _ error) {
	d := Declaration{Machines: []Machine{}}
	for _, site := range sites {
		d.Waits = append(d.Waits, wire.Wait{Archive: former, Site: site})
	}
	var out Declared
	err := c.callJSON(ctx, &request{method: http.MethodPost, target: "/v1/machines"}, d, &out)
	return out.Waits, err
}
