package cli

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// checkLabels refuses a label in match or by that no machine has, unless the metric has series, which may have any.
func checkLabels(ctx context.Context, archive *client.Client, metric, match string, by ...string) error {
	// Only the names are sent, since a list of machines can be too long for an address.
	matchers, err := catalog.ParseMatchers(match)
	if err != nil {
		return usageError(err)
	}
	names := slices.Clone(by)
	for _, m := range matchers {
		names = append(names, m.Name)
	}
	if !slices.ContainsFunc(names, func(name string) bool { return name != catalog.SiteLabel && name != catalog.MachineLabel }) {
		return nil
	}
	slices.Sort(names)
	params := url.Values{"metric": {metric}, "by": {strings.Join(slices.Compact(names), ",")}}
	err = archive.Call(ctx, http.MethodGet, "/v1/labels", params, nil, new(struct{}))
	if client.HasCode(err, client.CodeInvalid) {
		return usageError(err)
	}
	return err
}

// hasSeries tells whether a selection's readings may be samples of series.
func hasSeries(ctx context.Context, archive *client.Client, s client.Selection) (bool, error) {
	var reply struct {
		Series bool `json:"series"`
	}
	err := archive.Call(ctx, http.MethodGet, "/v1/labels", url.Values{"metric": {s.Metric}}, nil, &reply)
	return s.Scrapes || reply.Series, err
}

// askerAbout returns a client for a question whose labels it has checked.
func (c *Connection) askerAbout(ctx context.Context, metric, match string, by ...string) (*client.Client, error) {
	archive, err := c.asker()
	if err != nil {
		return nil, err
	}
	if err := checkLabels(ctx, archive, metric, match, by...); err != nil {
		archive.Close()
		return nil, err
	}
	return archive, nil
}

// listMachines lists the machines that a person's matchers select.
func listMachines(ctx context.Context, archive *client.Client, match string) (*client.Listing, error) {
	if err := checkLabels(ctx, archive, "", match); err != nil {
		return nil, err
	}
	return archive.Machines(ctx, match)
}
