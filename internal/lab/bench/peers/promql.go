package peers

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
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
		if IsAddress(target) {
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
		p := &promQL{setting: s, base: target, maintenance: []string{"/internal/force_flush"}}
		if s.unmerged { // its cache of answers may be left from an earlier run
			p.maintenance = append(p.maintenance, "/internal/resetRollupResultCache")
		} else {
			p.maintenance = append(p.maintenance, "/internal/force_merge")
		}
		if IsAddress(target) {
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
	if p.wide != nil {
		return p.writeScrapes(ctx, w)
	}
	request := prompb.WriteRequest{Timeseries: make([]prompb.TimeSeries, 0, len(w.Runs))}
	samples := make([]prompb.Sample, 0, w.Readings())
	for i := range w.Runs {
		run := &w.Runs[i]
		if i == 0 || w.Runs[i-1].Machine != run.Machine || w.Runs[i-1].Metric != run.Metric {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: p.labels(run)})
		}
		for j, v := range run.Values {
			samples = append(samples, prompb.Sample{Timestamp: sim.ReadingTime(run, j), Value: v})
		}
		series := &request.Timeseries[len(request.Timeseries)-1]
		series.Samples = samples[len(samples)-len(run.Values)-len(series.Samples):]
	}
	return p.send(ctx, &request)
}

func (p *promQL) send(ctx context.Context, request *prompb.WriteRequest) error {
	encoded, err := request.Marshal()
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	_, err = fetch(ctx, http.MethodPost, p.base+"/api/v1/write", header, snappy.Encode(nil, encoded))
	return err
}

// labels returns a run's labels in order. Live readings, which are never asked about, go without the
// machine's own: remote write would repeat them for each reading.
func (p *promQL) labels(run *client.Run) []prompb.Label {
	m, names := p.f.Machine(run.Machine), everyLabel
	if p.live {
		names = []string{"machine", "site"}
	}
	labels := append(make([]prompb.Label, 0, 1+len(names)), prompb.Label{Name: "__name__", Value: run.Metric})
	for _, name := range names {
		if value := m.Label(name); value != "" {
			labels = append(labels, prompb.Label{Name: name, Value: value})
		}
	}
	return labels
}

var everyLabel = slices.Sorted(slices.Values(slices.Concat(sim.LabelNames, []string{"machine", "site"})))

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

func (p *promQL) ask(ctx context.Context, q question) (reply, error) {
	return p.api().ask(ctx, p.metric, q)
}

// promAPI is a server's Prometheus API.
type promAPI struct {
	base string
	// noCache keeps VictoriaMetrics from moving the steps to round times, which it does to cache them.
	noCache bool
	// levels tells that a subquery without a resolution reduces a group's level.
	levels bool
}

// PromQL's windows are closed on the right, so each is evaluated a millisecond before its end.
func (p promAPI) ask(ctx context.Context, metric string, q question) (reply, error) {
	at := func(end int64) string { return prom.Time(end - 1).String() }
	selector, step := cmp.Or(q.metric, metric)+q.match, client.Duration(q.step).String()
	path, params := "/api/v1/query_range", url.Values{"start": {at(q.from + q.step)}, "end": {at(q.to)}, "step": {step}}
	switch {
	case q.promQL != "":
		params.Set("query", q.promQL)
	case q.row == weeklyReports || q.row == gaps || q.over == "" && !p.levels:
		return reply{}, errNoSuchThing
	case q.row == rawDay:
		path, params = "/api/v1/query", url.Values{"time": {at(q.to)}}
		params.Set("query", fmt.Sprintf("%s[%s]", selector, client.Duration(q.to-q.from)))
	case q.over == "":
		params.Set("query", fmt.Sprintf("avg_over_time(%s by (%s) (%s)[%s:])", q.across, q.by, selector, step))
	default:
		params.Set("query", fmt.Sprintf("%s by (%s) (%s_over_time(%s[%s]))", q.across, q.by, q.over, selector, step))
	}
	if p.noCache {
		params.Set("nocache", "1")
	}
	body, err := fetch(ctx, http.MethodGet, p.base+path+"?"+params.Encode(), nil, nil)
	return reply{time.Now(), func() (cells, error) { return promCells(q, body) }}, err
}

// promCells takes Lacuna's bounds too, since those of a complete cell are its value.
func promCells(q question, body []byte) (cells, error) {
	if q.promQL != "" { // stores differ in how they take a rate to the edges of its window
		return cells{}, nil
	}
	var doc struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Values []prom.SamplePair
			}
		}
	}
	if err := json.Unmarshal(body, &doc); err != nil {
		return nil, err
	}
	found := cells{}
	for _, series := range doc.Data.Result {
		if series.Metric["__lacuna__"] == "missing" { // a count, which a --program of the first version adds unasked
			continue
		}
		group := sim.GroupName(strings.Split(q.by, ","), func(name string) string { return series.Metric[name] })
		for _, point := range series.Values {
			c := cell{group, int64(point.Timestamp) + 1 - q.step}
			switch q.row {
			case rawDay:
				c = cell{series.Metric["machine"], int64(point.Timestamp)}
			case held:
				c = cell{group, 0}
			}
			found[c] = float64(point.Value)
		}
	}
	return found, nil
}
