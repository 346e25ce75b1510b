package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// Declare applies a declaration, and returns the inventory's version.
func (c *Client) Declare(ctx context.Context, d Declaration) (uint64, error) {
	// A take-back and what it can cancel must not undo each other by coming late.
	isDated := func(m Machine) bool { return len(m.TakeBack)+len(m.Retracted)+len(m.GivenUp)+len(m.Unaware) > 0 }
	mayDate := len(d.Machines) > 0 && d.Seen == 0 && d.Restore == nil
	if !mayDate || !slices.ContainsFunc(d.Machines, isDated) {
		version, err := c.declare(ctx, d)
		if !mayDate || !HasCode(err, CodeConflict) || !strings.Contains(err.Error(), wire.MayBeOlder) { // it is not, since its caller still waits
			return version, err
		}
	}
	listing, err := c.Machines(ctx, MatchMachines(d.Machines[max(slices.IndexFunc(d.Machines, isDated), 0)].Name))
	if err != nil {
		return 0, err
	}
	d.Seen = listing.Inventory
	return c.declare(ctx, d)
}

func (c *Client) declare(ctx context.Context, d Declaration) (uint64, error) {
	var out Declared
	req := &request{method: http.MethodPost, target: "/v1/machines", receipt: c.Receipt()}
	err := c.callJSON(ctx, req, d, &out)
	return out.Inventory, err
}

// Machines lists the machines that match, or all of them if match is empty.
func (c *Client) Machines(ctx context.Context, match string) (*Listing, error) {
	params := url.Values{}
	if match != "" {
		params.Set("match", match)
	}
	var out Listing
	req := &request{method: http.MethodGet, target: withParams("/v1/machines", params)}
	if err := c.callJSON(ctx, req, nil, &out); err != nil {
		return nil, err
	}
	return &out, nil
}

// secondOpinions is how many more nodes are asked after a partial answer. That passes a zone of two.
const secondOpinions = 2

// Query asks for figures with bounds. If the answer is partial, the node may itself be the one that
// is cut off, so it asks others too, and returns the fullest answer.
func (c *Client) Query(ctx context.Context, q Query) (*Answer, error) {
	req := &request{method: http.MethodGet, accept: c.format}
	req.takeWait(&q.Wait)
	req.target = withParams("/v1/query", q.Values())
	if len(req.target) > 4096 { // longer than proxies take in an address
		req.method, req.target = http.MethodPost, "/v1/query"
		req.contentType, req.body = formType, []byte(q.Values().Encode())
	}
	began := time.Now()
	best, err := c.query(ctx, req)
	if err != nil || len(best.Unavailable) == 0 {
		return best, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second+secondOpinions*time.Since(began))
	defer cancel()
	for range min(secondOpinions, len(c.nodes)-1) {
		other, err := c.query(ctx, req)
		// A node that reaches the shards may find that the question can never be answered, as when it has expired.
		if refusal := (*Error)(nil); errors.As(err, &refusal) && refusal.Status == http.StatusUnprocessableEntity {
			return nil, err
		}
		if err == nil && len(other.Unavailable) < len(best.Unavailable) {
			best = other
		}
		if err != nil || len(best.Unavailable) == 0 {
			break
		}
	}
	return best, nil
}

// QueryPages is [Client.Query] for an answer that may be too large for one reply. Each page is a whole answer about the
// next of the buckets, with its own totals and reports. An error ends the pages.
func (c *Client) QueryPages(ctx context.Context, q Query) iter.Seq2[*Answer, error] {
	return func(yield func(*Answer, error) bool) {
		rest := q
		rest.Paged = true
		for {
			page, err := c.Query(ctx, rest)
			isLast := err != nil || page.To >= rest.To
			if !isLast {
				rest.From = page.To
			}
			if !yield(page, err) || isLast {
				return
			}
		}
	}
}

// query sends a query to a node that has not answered it yet.
func (c *Client) query(ctx context.Context, req *request) (*Answer, error) {
	r, err := c.do(ctx, req)
	if err != nil {
		return nil, err
	}
	defer r.close()
	req.answered = append(req.answered, r.node)
	if r.binary {
		var a Answer
		if err := a.UnmarshalBinary(r.body.Bytes()); err != nil {
			return nil, err
		}
		return &a, nil
	}
	a, err := wire.DecodeJSONAnswer(r.body.Bytes())
	switch {
	case err != nil:
		return nil, r.notFromANode(err)
	case a.Metric == "":
		return nil, fmt.Errorf("%s did not reply with an answer: check the address", r.node.base)
	}
	return a, nil
}

// Cluster describes the nodes and shards.
func (c *Client) Cluster(ctx context.Context) (*Cluster, error) {
	var out Cluster
	if err := c.Call(ctx, http.MethodGet, "/v1/cluster", nil, nil, &out); err != nil {
		return nil, err
	}
	return &out, nil
}

// Ready asks every node in the configuration, once, and returns nil if all are ready.
func (c *Client) Ready(ctx context.Context) error {
	for _, n := range c.nodes {
		if _, err := c.exchange(ctx, n, &request{method: http.MethodGet, target: "/v1/ready"}); err != nil {
			return err
		}
	}
	return nil
}

// Call sends in, unless it is nil, as JSON to any endpoint, and decodes the reply
// into out, unless that is nil. A request other than GET is sent again only if it
// cannot have taken effect.
func (c *Client) Call(ctx context.Context, method, path string, params url.Values, in, out any) error {
	return c.callJSON(ctx, &request{method: method, target: withParams(path, params), once: method != http.MethodGet}, in, out)
}

func (c *Client) callJSON(ctx context.Context, req *request, in, out any) (err error) {
	if in != nil {
		req.contentType = jsonType
		if req.body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	r, err := c.do(ctx, req)
	if err != nil {
		return err
	}
	defer r.close()
	if out == nil {
		return nil
	}
	return r.decodeJSON(out)
}

func withParams(path string, params url.Values) string {
	if len(params) == 0 {
		return path
	}
	return path + "?" + params.Encode()
}
