package cli

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// checkLabels refuses a label in match or by that no machine has.
func checkLabels(ctx context.Context, archive *client.Client, match string, by ...string) error {
	if match == "" && len(by) == 0 {
		return nil
	}
	params := url.Values{"match": {match}, "by": {strings.Join(by, ",")}}
	err := archive.Call(ctx, http.MethodGet, "/v1/labels", params, nil, new(struct{}))
	switch {
	case client.HasCode(err, client.CodeInvalid):
		return usageError(err)
	case client.HasCode(err, client.CodeForbidden): // a write token may list its machines, but not all labels
		return nil
	}
	return err
}

// listMachines lists the machines that a person's matchers select.
func listMachines(ctx context.Context, archive *client.Client, match string) (*client.Listing, error) {
	if err := checkLabels(ctx, archive, match); err != nil {
		return nil, err
	}
	return archive.Machines(ctx, match)
}
