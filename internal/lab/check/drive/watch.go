package drive

import (
	"context"
	"math/rand/v2"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	probeEvery   = 100 * time.Millisecond
	probeTimeout = 2 * time.Second
	layoutEvery  = 500 * time.Millisecond
)

type node struct {
	name, url string
	// silent is set while the node gives no reply at all to probes.
	silent atomic.Bool
}

// pick chooses a node, ready or not. One that is silent gets a tenth of its share.
func (r *run) pick() *node {
	for {
		if n := r.nodes[rand.N(len(r.nodes))]; !n.silent.Load() || rand.N(10) == 0 {
			return n
		}
	}
}

// probe records each change in a node's readiness.
func (r *run) probe(ctx context.Context, n *node) {
	status, since := -1, time.Duration(0)
	for ok := true; ok; ok = sleep.For(ctx, probeEvery) == nil {
		e := record.Event{Kind: record.Probe, Node: n.name, Begin: since}
		since = r.log.Now()
		probing, cancel := context.WithTimeout(ctx, probeTimeout)
		r.exchange(probing, &e, request{method: http.MethodGet, url: n.url + "/v1/ready"})
		cancel()
		n.silent.Store(e.Status == 0)
		if e.Status != status && ctx.Err() == nil {
			status, e.End = e.Status, r.log.Now()
			r.log.Add(&e)
		}
	}
}

// followLayout records each change in which nodes keep which of the run's sites, and in the horizon.
// It looks once more after ctx has ended, since the last requests may have met a new horizon.
func (r *run) followLayout(ctx context.Context) {
	ours := map[string]bool{}
	for _, s := range r.sites {
		ours[s.name] = true
	}
	var last *client.Cluster
	var since time.Duration
	for final := false; !final; _ = sleep.For(ctx, layoutEvery) {
		final = ctx.Err() != nil
		begin := r.log.Now()
		looking, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		cluster, err := r.failover.Cluster(looking)
		cancel()
		if err != nil {
			continue
		}
		r.horizon.Store(max(r.horizon.Load(), cluster.Horizon))
		layout := &client.Cluster{Horizon: cluster.Horizon}
		for _, n := range cluster.Nodes {
			layout.Nodes = append(layout.Nodes, client.Node{Name: n.Name, Zone: n.Zone})
		}
		for _, s := range cluster.Shards {
			shard := client.Shard{ID: s.ID, Replicas: s.Replicas, Short: s.Short}
			for _, name := range s.Sites {
				if ours[name] {
					shard.Sites = append(shard.Sites, name)
				}
			}
			layout.Shards = append(layout.Shards, shard)
		}
		if !reflect.DeepEqual(layout, last) {
			last = layout
			r.log.Add(&record.Event{Kind: record.Layout, Begin: since, End: r.log.Now(), Cluster: layout})
		}
		since = begin
	}
}
