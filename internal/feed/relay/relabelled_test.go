package relay_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

var relabellings = flag.Uint64("relabellings", 4, "how many real senders run with random labels and rules")

// runRelay runs the command until stop is called, or the test ends.
func runRelay(t *testing.T, args ...string) (address string, stop func()) {
	reserved, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		cli.Main(ctx, append([]string{"relay", "--listen", reserved.Address(0)}, args...), &cli.Console{Out: t.Output(), Err: t.Output()})
	})
	stop = sync.OnceFunc(func() { cancel(); running.Wait(); reserved.Close() })
	t.Cleanup(stop)
	return reserved.Address(0), stop
}

// tap passes a sender's requests on, and keeps its series. Their values never change.
type tap struct {
	sync.Mutex
	next   http.Handler
	series map[string]tapped
}

type tapped struct {
	labels map[string]string
	prompb.Sample
}

// seriesOf returns those of a request, which can then be read again.
func seriesOf(r *http.Request) []prompb.TimeSeries {
	packed, _ := io.ReadAll(r.Body) // its sender repeats what is cut off
	body, _ := snappy.Decode(nil, packed)
	var request prompb.WriteRequest
	_ = request.Unmarshal(body)
	r.Body = io.NopCloser(bytes.NewReader(packed))
	return request.Timeseries
}

func (p *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	all := seriesOf(r)
	p.Lock()
	for _, ts := range all {
		labels := map[string]string{}
		for _, l := range ts.Labels {
			labels[l.Name] = l.Value
		}
		if _, known := p.series[fmt.Sprint(labels)]; !known && len(ts.Samples) > 0 {
			p.series[fmt.Sprint(labels)] = tapped{labels, ts.Samples[0]}
		}
	}
	p.Unlock()
	p.next.ServeHTTP(w, r)
}

// total returns that of the series with some labels, how many they are, and by when all series had begun.
func (p *tap) total(wanted ...string) (sum float64, n int, begun int64) {
	p.Lock()
	defer p.Unlock()
	for _, s := range p.series {
		begun = max(begun, s.Timestamp)
		if !slices.ContainsFunc(slices.Collect(slices.Chunk(wanted, 2)), func(l []string) bool { return s.labels[l[0]] != l[1] }) {
			sum, n = sum+s.Value, n+1
		}
	}
	return sum, n, begun
}

// Whatever a real sender does to the labels, the totals of its scrapes end complete and equal to its own, and the bounds of
// its rules' series contain theirs.
func TestTotalsAreTheSendersWhateverItsLabels(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for n := range *relabellings {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			testRelabelling(t, cluster, n)
		})
	}
}

func testRelabelling(t *testing.T, cluster *nodetest.Cluster, n uint64) {
	random, site, program := rand.New(rand.NewPCG(n, 7)), fmt.Sprint("site", n), []string{"prometheus", "vmagent"}[n%2]
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	draw := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	only, matcher := strings.Fields(draw("", "cluster hpc")), ""
	if len(only) > 0 {
		matcher = `{cluster="hpc"}`
	}
	flags := append(strings.Fields(draw("", "--whole-after 6s")), "--url", cluster.URL(0), "--site", site, "--spool", t.TempDir(), "--interval", "1s",
		"--whole-before", time.Now().Add(time.Hour).Format(time.RFC3339),
		"--series", "jobs"+matcher, "--series", "rule:jobs", "--metric", "sum(jobs"+matcher+"),as=summed")
	address, _ := runRelay(t, flags...)
	sent := &tap{next: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}), series: map[string]tapped{}}
	front := httptest.NewServer(sent)
	defer front.Close()
	t.Log(flags)
	defer feedtest.Kill(startRelabeller(t, program, site, front.URL+"/api/v1/write", draw))

	var begun int64
	waittest.Eventually(t, "all series", func() bool {
		_, jobs, _ := sent.total("__name__", "jobs")
		_, rules, last := sent.total("__name__", "rule:jobs")
		begun = last
		return jobs == 6 && (rules == 2 || program == "vmagent")
	})
	archive := cluster.Client()
	defer archive.Close()
	expect := func(metric, source, label, value string) {
		wanted := []string{"__name__", source, label, value}
		if source == "jobs" {
			wanted = append(wanted, only...)
		}
		truth, _, _ := sent.total(wanted...)
		match := fmt.Sprintf("{site=%q}", site)
		if label != "" {
			match = fmt.Sprintf("{site=%q,%s=%q}", site, label, value)
		}
		awaitTotal(t, archive, client.Query{Metric: metric, Match: match, From: begun/1000*1000 + 3000, Step: client.Second}, truth, source == "jobs")
	}
	expect("jobs", "jobs", "", "")
	expect("summed", "jobs", "", "")
	expect("jobs", "jobs", "rack", "r1")
	expect("jobs", "jobs", "rack", "")
	expect("jobs", "jobs", "cluster", "hpc")
	expect("jobs", "jobs", "cluster", "prod")
	expect("jobs", "jobs", "owner", "users")
	expect("rule:jobs", "rule:jobs", "", "")
	expect("rule:jobs", "rule:jobs", "rack", "")
}

// awaitTotal waits until the bounds of every second so far contain a total, and if it must be known, until three are complete.
func awaitTotal(t *testing.T, archive *client.Client, q client.Query, truth float64, mustBeKnown bool) {
	t.Helper()
	waittest.Eventually(t, fmt.Sprintf("%s%s to be %v", q.Metric, q.Match, truth), func() bool {
		q.To = max(time.Now().UnixMilli()/1000*1000, q.From+3000)
		answer, err := archive.Query(t.Context(), q)
		if err != nil || len(answer.Series) == 0 {
			return truth == 0 && (err == nil || client.HasCode(err, client.CodeNoMatch))
		}
		cells, complete := answer.Series[0], 0
		for i := range cells.Lower {
			if !(cells.Lower[i] <= truth+1e-9 && truth-1e-9 <= cells.Upper[i]) && (truth != 0 || cells.Lower[i] > 0) {
				return false
			}
			if cells.Missing[i] == 0 {
				complete++
			}
		}
		return complete >= 3 || !mustBeKnown
	})
}

// startRelabeller starts a sender that scrapes two machines, with settings that are drawn.
func startRelabeller(t *testing.T, program, site, to string, draw func(...string) string) *exec.Cmd {
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprint(w, "jobs{id=\"1\",cluster=\"hpc\"} 5\njobs{id=\"2\",cluster=\"hpc\"} 3\njobs{id=\"3\"} 1\nscrape_errors_total 0\n")
	}))
	t.Cleanup(exporter.Close)
	labels := draw("", "rack: r1", "rack: r1", "rack: r1, owner: ops")
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, scrape_timeout: 1s, external_labels: {%s}}
scrape_configs:
  - job_name: batch
    honor_labels: %s
    metric_relabel_configs: [%s]
    static_configs:
      - {targets: [%[4]q], labels: {instance: "%[5]s-a:9100", %[6]s}}
      - {targets: [%[4]q], labels: {instance: "%[5]s-b:9100", %[6]s}}
`, draw("", "cluster: prod", "cluster: prod, replica: a", "env: prod"), draw("true", "false"),
		draw("", "{action: labeldrop, regex: rack}", "{action: labeldrop, regex: rack|owner}", "{target_label: owner, replacement: users}"),
		exporter.Listener.Addr(), site, labels)
	rules := fmt.Sprintf(`groups: [{name: sums, interval: %s, rules: [{record: "rule:jobs", expr: "sum %s (jobs)"}]}]`,
		draw("1s", "3s"), draw("by (job, instance)", "without (id, cluster)"))
	args := []string{"-promscrape.config=config.yml", "-remoteWrite.tmpDataPath=data", "-httpListenAddr=127.0.0.1:0", "-loggerLevel=ERROR", "-remoteWrite.url=" + to}
	if program == "prometheus" {
		config += fmt.Sprintf("rule_files: [rules.yml]\nremote_write: [{url: %q, queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}}]\n", to)
		args = []string{"--config.file=config.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0", "--log.level=error"}
	}
	t.Log(config, rules)
	sender := exec.Command(program, args...)
	sender.Dir, sender.Stderr = t.TempDir(), t.Output()
	for name, text := range map[string]string{"config.yml": config, "rules.yml": rules} {
		if err := os.WriteFile(filepath.Join(sender.Dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := sender.Start(); err != nil {
		t.Fatal(err)
	}
	return sender
}
