package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/wire"
)

// CodeUnknownOutcome marks an [Error] after which a change may have taken effect, or may do so yet.
const CodeUnknownOutcome = wire.CodeUnknownOutcome

// set makes an administrator's change. It first takes a ticket, so that no copy of the request, however
// late it arrives, undoes a later decision.
func (c *Client) set(ctx context.Context, req *request, params url.Values, in, out any) error {
	var given wire.Ticket
	if err := c.Call(ctx, http.MethodGet, "/v1/ticket", nil, nil, &given); err != nil {
		return err
	}
	all := url.Values{"ticket": {given.Ticket}}
	maps.Copy(all, params)
	req.target = withParams(req.target, all)
	return unlessRefused(c.callJSON(ctx, req, in, out))
}

// unlessRefused says that a change's outcome is unknown, unless the archive has refused it. The error
// of a call is that of its last attempt, and an earlier one may have got further.
func unlessRefused(err error) error {
	last, replied := errors.AsType[*Error](err)
	if err == nil || replied && (last.Code == CodeUnknownOutcome || last.Status/100 == 4 && !last.Temporary()) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.UnknownOutcomef("the request has had no verdict"), err)
}
