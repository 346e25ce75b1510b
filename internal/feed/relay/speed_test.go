package relay

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

var (
	benchURL     = flag.String("relay", "", "the write URL of a running relay, to measure in place of one in this process")
	benchTargets = flag.Int("targets", 1000, "how many targets share a million series")
	benchChurn   = flag.Int("churn", 0, "how many series of each target are new in each scrape")
)

// round returns the requests of each of a sender's shards, for one scrape of every target.
func round(t int64) (shards [8][][]byte) {
	const perRequest = 2000
	var pending [len(shards)]prompb.WriteRequest
	flush := func(shard uint64) {
		body, _ := pending[shard].Marshal()
		shards[shard], pending[shard].Timeseries = append(shards[shard], snappy.Encode(nil, body)), nil
	}
	each := 1_000_000 / *benchTargets
	for target := range *benchTargets {
		instance := fmt.Sprintf("wn%05d.example.org:9100", target)
		add := func(name string, value float64, own ...prompb.Label) {
			shard := xxh3.HashString(fmt.Sprint(name, instance, own)) % uint64(len(shards))
			pending[shard].Timeseries = append(pending[shard].Timeseries, prompb.TimeSeries{
				Labels:  append(own, label(nameLabel, name), label("cluster", "ayr"), label("instance", instance), label("job", "node"), label("replica", "a")),
				Samples: []prompb.Sample{{Timestamp: t + int64(target*interval / *benchTargets), Value: value}},
			})
			if len(pending[shard].Timeseries) == perRequest {
				flush(shard)
			}
		}
		for i := range each {
			add(fmt.Sprintf("node_subsystem_%d_seconds_total", i/4), float64(t%1e7*int64(i%7)*int64(target+1))/100,
				label("device", fmt.Sprint("nvme", int64(i%4)+one(i < *benchChurn)*t)), label("mode", "iowait"))
		}
		add("up", 1)
		add(countName, float64(each))
	}
	for shard := range uint64(len(shards)) {
		flush(shard)
	}
	return shards
}

// BenchmarkAMillionSeries sends one scrape of each for an operation. Run it with -benchtime 10x.
func BenchmarkAMillionSeries(b *testing.B) {
	url := *benchURL
	if url == "" {
		s, err := spool.Open(spool.Config{Dir: b.TempDir(), Limit: 1 << 30, Site: "ayr", Log: feedtest.Log(b)})
		if err != nil {
			b.Fatal(err)
		}
		defer s.Close()
		cfg := config(b, s)
		cfg.Rules = nil
		cfg.Series, _ = selection.ParseAll([]string{`{__name__=~"up|node_.*"}`})
		server := httptest.NewServer(New(cfg))
		defer server.Close()
		url = server.URL + WritePath
	}
	for t := time.Now().Add(-10 * time.Minute).UnixMilli(); b.Loop(); t += interval {
		b.StopTimer()
		shards := round(t)
		b.StartTimer()
		var senders sync.WaitGroup
		for _, requests := range shards {
			senders.Go(func() { postAll(b, url, requests) })
		}
		senders.Wait()
	}
	b.ReportMetric(1e6*float64(b.N)/b.Elapsed().Seconds(), "samples/s")
	if *benchURL == "" {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "B/series")
	}
}

func postAll(b *testing.B, url string, bodies [][]byte) {
	for _, body := range bodies {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodPost, url, bytes.NewReader(body))
		request.Header = rawRequest(nil).Header
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			b.Error(err)
			return
		}
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if reply.StatusCode != http.StatusNoContent {
			b.Errorf("%s: %s", reply.Status, text)
			return
		}
	}
}
