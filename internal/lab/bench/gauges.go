package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
)

// spread is one figure for each node.
type spread []float64

func (s spread) sum() (total float64) {
	for _, v := range s {
		total += v
	}
	return total
}

func (s spread) mean() float64 { return s.sum() / float64(len(s)) }

// peak returns the largest figure as a multiple of the mean.
func (s spread) peak() float64 {
	if s.sum() == 0 {
		return 1
	}
	return slices.Max(s) / s.mean()
}

func (s spread) minus(earlier spread) spread {
	s = slices.Clone(s)
	for i := range s {
		s[i] -= earlier[i]
	}
	return s
}

// gauges is what the nodes' processes say of themselves.
type gauges struct{ cpuSeconds, resident, files, hedges, unsettled spread }

// scrape reads /metrics at every address of an archive. A node that has gone since an earlier scrape keeps
// its last counts.
func scrape(ctx context.Context, web *http.Client, archive client.Config, earlier *gauges) (gauges, error) {
	n := len(archive.URLs)
	g := gauges{make(spread, n), make(spread, n), make(spread, n), make(spread, n), make(spread, n)}
	group, ctx := errgroup.WithContext(ctx)
	for i, url := range archive.URLs {
		group.Go(func() error {
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/metrics", nil)
			if err != nil {
				return err
			}
			if archive.Token != "" {
				req.Header.Set("Authorization", "Bearer "+archive.Token)
			}
			resp, err := web.Do(req)
			if err != nil && earlier != nil {
				g.cpuSeconds[i], g.hedges[i] = earlier.cpuSeconds[i], earlier.hedges[i]
				return ctx.Err()
			}
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			parser := expfmt.NewTextParser(model.UTF8Validation)
			families, _ := parser.TextToMetricFamilies(resp.Body) // what it could not read is missing below
			cpu, resident, files := families["process_cpu_seconds_total"], families["process_resident_memory_bytes"], families["process_open_fds"]
			if cpu == nil || resident == nil || files == nil {
				return fmt.Errorf("%s gave no figures about its process (%s): name each node itself in --url, with a token that may read", req.URL, resp.Status)
			}
			g.cpuSeconds[i] = cpu.Metric[0].GetCounter().GetValue()
			g.resident[i], g.files[i] = resident.Metric[0].GetGauge().GetValue(), files.Metric[0].GetGauge().GetValue()
			for _, m := range families["lacuna_query_hedges_total"].GetMetric() {
				g.hedges[i] += m.GetCounter().GetValue()
			}
			for _, m := range families["lacuna_totals_unsettled_shards"].GetMetric() {
				g.unsettled[i] = m.GetGauge().GetValue()
			}
			return nil
		})
	}
	return g, group.Wait()
}
