package query

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/wire"
)

// Until [placement.ToldFeatures] are on, replicas send rounded sums, which can leave a complete cell with bounds that
// differ. Such a question is asked again by this method, which only upgraded nodes have, and whose sums are exact.
const methodExactScan = "query.exact"

// withExactSums returns a snapshot under which a scan and a merge take sums to be exact.
func withExactSums(s *inventory.Snapshot) *inventory.Snapshot {
	upgraded, cluster := *s, *s.Cluster
	upgraded.Cluster, cluster.Features = &cluster, max(cluster.Features, placement.ToldFeatures)
	return &upgraded
}

func (e *Service) serveExactScan(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body scanRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	return e.scanWith(ctx, from, &r, &body, func(ctx context.Context, q *scan.Question, in *scan.Input) ([]byte, error) {
		in.Inventory = withExactSums(in.Inventory)
		return e.scanner.Scan(ctx, q, in)
	})
}

// run has replicas answer a question. If it needs exact sums, a shard with no upgraded replica cannot be read.
func (e *Service) run(
	ctx context.Context, r *Request, q *scan.Question, p *plan, held *memory.Reservation,
) (*render.Answer, error) {
	answer, err := e.runBy(ctx, methodScan, r, q, p, held)
	if err != nil || scan.Exact(p.snapshot) || !hasSlack(answer) {
		return answer, err
	}
	answer.Close()
	return e.runBy(ctx, methodExactScan, r, q, p, held)
}

// hasSlack tells whether the bounds of some complete cell differ.
func hasSlack(answer *render.Answer) (found bool) {
	var s wire.Series
	for i := 0; i < answer.SeriesCount() && !found; i++ {
		_ = answer.EachStretch(i, &s, func(int) { // whoever writes the answer reports a damaged one
			for j, missing := range s.Missing {
				found = found || missing == 0 && s.Lower[j] < s.Upper[j]
			}
		})
	}
	return found
}
