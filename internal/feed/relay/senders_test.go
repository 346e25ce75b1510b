package relay_test

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

const (
	scrapeConfig = `
global: {scrape_interval: 500ms, scrape_timeout: 500ms}
scrape_configs: [{job_name: test, static_configs: [{targets: [TARGET]}]}]
`
	remoteWriteConfig = `
remote_write:
  - url: https://RELAY/api/v1/write
    authorization: {credentials_file: secret}
    tls_config: {ca_file: relay.crt}
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
  - url: WITNESS
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
`
)

func TestRealPrometheus(t *testing.T) {
	testSender(t, scrapeConfig+remoteWriteConfig,
		"prometheus --config.file=config.yml --storage.tsdb.path=data --web.listen-address=127.0.0.1:0 --log.level=error")
}

func TestRealVmagent(t *testing.T) {
	testSender(
		t,
		scrapeConfig,
		"vmagent -promscrape.config=config.yml -httpListenAddr=127.0.0.1:0 -loggerLevel=ERROR -remoteWrite.tmpDataPath=data"+
			" -remoteWrite.url=https://RELAY/api/v1/write -remoteWrite.bearerTokenFile=secret -remoteWrite.tlsCAFile=relay.crt -remoteWrite.url=WITNESS",
	)
}

// writeCredentials puts a secret, and a certificate for loopback with its key, in a folder.
func writeCredentials(t *testing.T, dir string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	err = errors.Join(
		err,
		os.WriteFile(filepath.Join(dir, "secret"), []byte(rand.Text()+"\n"), 0o600),
		os.WriteFile(filepath.Join(dir, "relay.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
		os.WriteFile(filepath.Join(dir, "relay.crt"),
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600),
	)
	if err != nil {
		t.Fatal(err)
	}
}

// witness is a sender's second receiver. On a busy machine a scrape that was served may still time out, so only the sender
// knows which were good.
type witness struct {
	sync.Mutex
	times map[int]int64
}

func (w *witness) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	all := seriesOf(r)
	w.Lock()
	defer w.Unlock()
	for _, ts := range all {
		for _, s := range ts.Samples {
			if slices.ContainsFunc(ts.Labels, func(l prompb.Label) bool { return l.Value == "scrapes" }) && !math.IsNaN(s.Value) {
				w.times[int(s.Value)] = s.Timestamp
			}
		}
	}
}

// good returns the times of the scrapes by their numbers, without any that came so late that they are too near for their slots.
func (w *witness) good() map[int]int64 {
	w.Lock()
	defer w.Unlock()
	times := maps.Clone(w.times)
	for n, t := range w.times {
		if t-w.times[n-1] < 250 {
			maps.DeleteFunc(times, func(near int, _ int64) bool { return n-1 <= near && near <= n+1 })
		}
	}
	return times
}

// testSender has a real program scrape a target that fails for a while, and send to a relay that
// goes away for a while.
func testSender(t *testing.T, config, command string) {
	if _, err := exec.LookPath(strings.Fields(command)[0]); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	archive, dir, began := cluster.Client(), t.TempDir(), time.Now().UnixMilli()

	// The target counts its scrapes, and fails the eighth to the tenth.
	var scrapes atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if n := scrapes.Add(1); n < 8 || n > 10 {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			fmt.Fprintf(w, "scrapes %d\nunwanted 1\npart{of=\"all\"} %[1]d\npart{of=\"%d\"} 100\n", n, n/4)
		} else {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer target.Close()
	sent := &witness{times: map[int]int64{}}
	second := httptest.NewServer(sent)
	defer second.Close()

	reserved, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reserved.Close() })
	writeCredentials(t, dir)
	startRelay := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan int)
		go func() {
			done <- cli.Main(ctx, []string{
				"relay", "--url", cluster.URL(0), "--site", "ayr", "--spool", filepath.Join(dir, "spool"), "--listen", reserved.Address(0),
				"--interval", "500ms", "--metric", "scrapes,as=jobs,min=0,max=1000", "--secret-file", filepath.Join(dir, "secret"),
				"--metric", "sum(part)", "--series", "scrapes", "--series", "up",
				"--tls-cert", filepath.Join(dir, "relay.crt"), "--tls-key", filepath.Join(dir, "relay.key"),
			}, &cli.Console{Out: t.Output(), Err: t.Output()})
		}()
		return func() {
			if cancel(); <-done != 0 {
				t.Error("the relay failed")
			}
		}
	}
	stopRelay := startRelay()
	defer func() { stopRelay() }()

	fill := strings.NewReplacer("TARGET", strconv.Quote(target.Listener.Addr().String()), "RELAY",
		reserved.Address(0), "WITNESS", second.URL).Replace
	if err := os.WriteFile(filepath.Join(dir, "config.yml"), []byte(fill(config)), 0o600); err != nil {
		t.Fatal(err)
	}
	args := strings.Fields(fill(command))
	sender := exec.Command(args[0], args[1:]...)
	sender.Dir, sender.Stderr = dir, t.Output()
	if err := sender.Start(); err != nil {
		t.Fatal(err)
	}
	defer feedtest.Kill(sender)

	// The sender must repeat what it could not deliver while the relay was away.
	waittest.Eventually(t, "scrapes", func() bool { return scrapes.Load() >= 12 })
	stopRelay()
	waittest.Eventually(t, "scrapes", func() bool { return scrapes.Load() >= 16 })
	stopRelay = startRelay()

	var times map[int]int64
	waittest.Eventually(t, "fifteen good scrapes, and some since the relay is back", func() bool {
		times = sent.good()
		return len(times) >= 15 && slices.Max(slices.Collect(maps.Keys(times))) >= 18
	})
	numbers := slices.Sorted(maps.Keys(times))
	hasAll := func() bool {
		stored := map[int]int64{}
		if held := feedtest.Held(t, archive, "127.0.0.1", "jobs", began, time.Now().UnixMilli()); held != nil {
			for _, run := range held.Runs {
				for i, value := range run.Values {
					stored[int(value)] = run.Times[i]
				}
			}
		}
		if stored[8]+stored[9]+stored[10] != 0 {
			t.Fatalf("a failed scrape is among %v", stored)
		}
		lacking := sent.good()
		maps.DeleteFunc(lacking, func(n int, at int64) bool { return n > slices.Max(numbers) || stored[n] == at })
		return len(lacking) == 0
	}
	waittest.Eventually(t, "every good scrape", hasAll)
	for i, n := range numbers[1:] {
		last := numbers[i]
		if n != last+1 && (last > 7 || n < 11) { // vmagent's queues deliver in any order, so the witness may lack one between
			continue
		}
		// On a busy machine a scrape may be late, and then a hole is right.
		between := feedtest.Held(t, archive, "127.0.0.1", "jobs", times[last], times[n])
		if silent := times[n]-times[last] > 750; silent && between.InTail == 0 || n == 11 && !silent ||
			!silent && times[n]-times[last] >= 250 && between.Missing > 0 {
			t.Errorf("between scrapes %d and %d, %d ms apart: %+v", last, n, times[n]-times[last], between.Report)
		}
	}
	waittest.Eventually(t, "the sum of every good scrape", func() bool {
		sums := map[int64]float64{}
		if held := feedtest.Held(t, archive, "127.0.0.1", "part", began, time.Now().UnixMilli()); held != nil {
			for _, run := range held.Runs {
				for i, at := range run.Times {
					sums[at] = run.Values[i]
				}
			}
		}
		for n, at := range times {
			if sums[at] != float64(n+100) {
				return false
			}
		}
		return true
	})
	waittest.Eventually(t, "the series of every good scrape", func() bool {
		stored := feedtest.Scrapes(t, archive, "127.0.0.1", "target/test", began, time.Now().UnixMilli())
		for n, at := range times {
			if stored[at] != fmt.Sprintf(`part_parts{of="%d"} 100; part_parts{of="all"} %d; scrapes{} %[2]d`, n/4, n) {
				return false
			}
		}
		return true
	})
	waittest.Eventually(t, "those that the witness got late", hasAll)
	if feedtest.Held(t, archive, "127.0.0.1", "unwanted", began, began+1) != nil {
		t.Error("a metric that was not asked for was declared")
	}
}

func TestListensBeyondLoopbackOnlyWithCredentials(t *testing.T) {
	var complaint strings.Builder
	code := cli.Main(t.Context(),
		[]string{"relay", "--site", "ayr", "--interval", "1m", "--metric", "up", "--spool", t.TempDir(), "--listen", ":0"},
		&cli.Console{Out: &complaint, Err: &complaint})
	if code == 0 || !strings.Contains(complaint.String(), "--secret-file") {
		t.Errorf("got exit code %d and %q", code, complaint.String())
	}
}
