package backup

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Producers know what no listing shows. A restored archive must refuse the questions that this could change, as its original did.

func hasFeatures(ctx context.Context, c *client.Client, features int) (bool, error) {
	var times wire.Times
	err := c.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times)
	return times.Features >= features, err
}

// stateToCopy returns the archive's. It has no waits while nodes may go back to a program that refuses a backup with any.
func stateToCopy(ctx context.Context, c *client.Client) (*client.Cluster, error) {
	cluster, err := c.CurrentCluster(ctx)
	if err != nil || len(cluster.Waits) == 0 {
		return cluster, err
	}
	isUpgraded, err := hasFeatures(ctx, c, wire.RefusedFeatures)
	if !isUpgraded {
		cluster.Waits = nil
	}
	return cluster, err
}

// waitsAtOnce is the most that a declaration takes.
const waitsAtOnce = 1000

// restoreUndeclared says again which producers waited or were refused, unless the archive knows what became of them.
func (r *restorer) restoreUndeclared(ctx context.Context) error {
	if _, later := r.hasLaterState(); later && (!r.own || !r.mayHaveGoneBack()) {
		return nil
	}
	var all []client.Declaration
	for waits := range slices.Chunk(r.header.Waits, waitsAtOnce) {
		all = append(all, client.Declaration{Waits: waits})
	}
	repeated := slices.ContainsFunc(r.lineage.Histories, func(h wire.Coverage) bool { return h.Newest == r.header.backup() })
	for _, refused := range r.header.Refused {
		isNewer := func(told wire.Refused) bool {
			return told.Site == refused.Site && told.By == refused.By && told.By != ""
		}
		if !repeated && !slices.ContainsFunc(r.latest.Load().Refused, isNewer) {
			all = append(all, client.Declaration{Refused: &refused})
		}
	}
	for _, d := range all {
		d.Backdate, d.Machines = true, []client.Machine{}
		if _, err := r.client.Declare(ctx, d); err != nil {
			return err
		}
	}
	return nil
}

// doubtLabels has an entry wait for its machine's producer, which may remember later labels.
func (r *restorer) doubtLabels(e *client.Machine, listed terms) {
	e.Unheard = nil
	if r.takesUnheard && !r.own && spool.Remembers(listed.last()) {
		e.Unheard, e.Feeder = cmp.Or(listed.unheard(), &r.header.Began), spool.Outdated(e.Feeder)
	}
}

func (t terms) unheard() (since *int64) {
	for _, m := range t {
		since = cmp.Or(since, m.Unheard)
	}
	return since
}
