package client

import (
	"context"
	"net/http"
	"net/url"
	"sync"
)

// CurrentCluster is [Client.Cluster] from a node that has every acknowledged change. Use it to act on
// the horizon, the retention or the lineage.
func (c *Client) CurrentCluster(ctx context.Context) (*Cluster, error) {
	var out Cluster
	if err := c.getCurrent(ctx, "/v1/cluster", &out); err != nil {
		return nil, err
	}
	return &out, nil
}

// CurrentMembers is [Client.Members] from a node that has every acknowledged change.
func (c *Client) CurrentMembers(ctx context.Context) ([]Member, error) {
	var out Members
	err := c.getCurrent(ctx, "/v1/nodes", &out)
	return out.Nodes, err
}

func (c *Client) getCurrent(ctx context.Context, path string, out any) error {
	return c.Call(ctx, http.MethodGet, path, url.Values{"current": {"true"}}, nil, out)
}

// Readiness is what one node of the configuration says of itself.
type Readiness struct {
	URL string
	// Trouble is why it is not ready, or cannot be reached.
	Trouble error
}

// Readiness asks every node in the configuration at once. That needs neither a token nor a quorum.
func (c *Client) Readiness(ctx context.Context) []Readiness {
	all := make([]Readiness, len(c.nodes))
	var asking sync.WaitGroup
	for i, n := range c.nodes {
		asking.Go(func() {
			_, err := c.exchange(ctx, n, &request{method: http.MethodGet, target: "/v1/ready"})
			all[i] = Readiness{n.base, err}
		})
	}
	asking.Wait()
	return all
}
