package peers

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/klauspost/compress/snappy"
	prom "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// Prometheus is a prometheus program, or the address of an empty server that takes remote write.
func Prometheus(target string) Peer {
	// Its head refuses what is more than an hour behind the newest sample.
	return Peer{Name: "prometheus", copies: copiesOf(target), window: sim.Hour / 2, open: func(ctx context.Context, s setting) (store, error) {
		p := &promQL{setting: s, base: target}
		if isAddress(target) {
			return p, nil
		}
		p.base = "http://" + s.address.String()
		return p, p.start(ctx, s, p.base+"/-/ready", target, "--config.file="+os.DevNull, "--storage.tsdb.path="+s.dir,
			"--web.listen-address="+s.address.String(), "--web.enable-remote-write-receiver", "--storage.tsdb.retention.time=1y",
			"--query.max-samples=2000000000", "--query.timeout=1h")
	}}
}

// VictoriaMetrics is a single-node victoria-metrics program, or the address of an empty server.
func VictoriaMetrics(target string) Peer {
	return Peer{Name: "victoriametrics", copies: copiesOf(target), open: func(ctx context.Context, s setting) (store, error) {
		p := &promQL{setting: s, base: target, maintenance: []string{"/internal/force_flush", "/internal/force_merge"}}
		if isAddress(target) {
			return p, nil
		}
		p.base = "http://" + s.address.String()
		return p, p.start(ctx, s, p.base+"/health", target, "-storageDataPath="+s.dir, "-httpListenAddr="+s.address.String(),
			"-retentionPeriod=1y", "-search.maxSamplesPerQuery=0", "-search.maxQueryDuration=1h", "-search.maxUniqueTimeseries=10000000")
	}}
}

// promQL is a store that takes remote write and answers PromQL.
type promQL struct {
	setting
	servers
	base        string
	maintenance []string // paths that make it put its files in order
}

func (p *promQL) write(ctx context.Context, w *client.Write) error {
	request := prompb.WriteRequest{Timeseries: make([]prompb.TimeSeries, 0, len(w.Runs))}
	samples := make([]prompb.Sample, 0, w.Readings())
	for i := range w.Runs {
		run := &w.Runs[i]
		if i == 0 || w.Runs[i-1].Machine != run.Machine {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: []prompb.Label{
				{Name: "__name__", Value: run.Metric},
				{Name: "machine", Value: run.Machine},
				{Name: "site", Value: p.f.Machine(run.Machine).Site.Name},
			}})
		}
		for j, v := range run.Values {
			samples = append(samples, prompb.Sample{Timestamp: sim.ReadingTime(run, j), Value: v})
		}
		series := &request.Timeseries[len(request.Timeseries)-1]
		series.Samples = samples[len(samples)-len(run.Values)-len(series.Samples):]
	}
	encoded, err := request.Marshal()
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	_, err = fetch(ctx, http.MethodPost, p.base+"/api/v1/write", header, snappy.Encode(nil, encoded))
	return err
}

func (p *promQL) settle(ctx context.Context) error {
	for _, path := range p.maintenance {
		if _, err := fetch(ctx, http.MethodGet, p.base+path, nil, nil); err != nil {
			return err
		}
		if err := p.quiet(ctx); err != nil {
			return err
		}
	}
	return p.quiet(ctx)
}

// PromQL's windows are closed on the right, so each is evaluated a millisecond before its end.
func (p *promQL) ask(ctx context.Context, q question) (reply, error) {
	at := func(end int64) string { return prom.Time(end - 1).String() }
	path, params := "/api/v1/query", url.Values{"nocache": {"1"}, "time": {at(q.to)}}
	switch q.row {
	case weekly, siteDay:
		selector := p.metric
		if q.row == siteDay {
			selector += fmt.Sprintf("{site=%q}", q.machine.Site.Name)
		}
		step := client.Duration(q.step).String()
		path, params = "/api/v1/query_range", url.Values{"nocache": {"1"}, "start": {at(q.from + q.step)}, "end": {at(q.to)}, "step": {step}}
		params.Set("query", fmt.Sprintf("sum by (site) (avg_over_time(%s[%s]))", selector, step))
	case held:
		params.Set("query", fmt.Sprintf("count_over_time(%s[%s])", p.metric, client.Duration(q.to-q.from)))
	case rawDay:
		params.Set("query", fmt.Sprintf("%s{machine=%q}[%s]", p.metric, q.machine.Name, client.Duration(q.to-q.from)))
	default:
		return reply{}, errNoSuchThing
	}
	body, err := fetch(ctx, http.MethodGet, p.base+path+"?"+params.Encode(), nil, nil)
	return reply{time.Now(), func() (cells, error) { return promCells(q, body) }}, err
}

func promCells(q question, body []byte) (cells, error) {
	var doc struct {
		Data struct {
			Result []struct {
				Metric struct{ Site, Machine string }
				Value  prom.SamplePair
				Values []prom.SamplePair
			}
		}
	}
	if err := json.Unmarshal(body, &doc); err != nil {
		return nil, err
	}
	found := cells{}
	for _, series := range doc.Data.Result {
		if q.row == held {
			found[cell{series.Metric.Machine, 0}] = float64(series.Value.Value)
		}
		for _, point := range series.Values {
			c := cell{series.Metric.Site, int64(point.Timestamp) + 1 - q.step}
			if q.row == rawDay {
				c = cell{series.Metric.Machine, int64(point.Timestamp)}
			}
			found[c] = float64(point.Value)
		}
	}
	return found, nil
}
