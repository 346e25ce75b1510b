package pools

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestMain(m *testing.M) { e2etest.Main(m) }

var must = e2etest.Must

// site is a real Prometheus with file discovery, and a relay with a write token, whose link can be cut.
type site struct {
	*testing.T
	dir, exporter, prometheus string
	archive                   *client.Client
	isCut                     atomic.Bool

	members []string
	named   int
}

func startSite(t *testing.T, interval time.Duration, size int) *site {
	secure, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, secure).URLs()
	archive, err := client.New(settings)
	must(t, err)
	t.Cleanup(archive.Close)
	token, err := archive.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	must(t, err)

	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "jobs %d\nbusy{kind=\"cpu\"} %d\n", rand.IntN(9), rand.IntN(9))
	}))
	t.Cleanup(exporter.Close)
	port := e2etest.FreePorts(t, 2)
	s := &site{T: t, dir: t.TempDir(), exporter: exporter.Listener.Addr().String(), prometheus: fmt.Sprint("127.0.0.1:", port), archive: archive}
	relay := fmt.Sprint("127.0.0.1:", port+1)
	s.save("prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: %v}
scrape_configs: [{job_name: node, file_sd_configs: [{files: [targets.json]}]}]
remote_write: [{url: "http://%s/api/v1/write", queue_config: {batch_send_deadline: %v}}]`, interval, relay, min(5*time.Second, interval/3).Round(time.Millisecond)))
	s.list()
	s.run("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+s.prometheus, "--log.level=warn")
	program, err := os.Executable()
	must(t, err)
	s.run(program, "relay", "--site=ayr", "--spool=spool", "--listen="+relay, "--interval="+interval.String(), "--sender=http://"+s.prometheus,
		"--url="+s.link(settings.URLs[0], settings.TLS), "--token="+token,
		"--metric=jobs,min=0,max=8", "--series=busy,min=0,max=8,max_series=1", fmt.Sprintf(`--pool=cloud{pool="cloud"},size=%d`, size))
	return s
}

func (s *site) save(name, text string) {
	must(s.T, renameio.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

// run leaves a program running until the test ends.
func (s *site) run(program string, args ...string) {
	var said bytes.Buffer
	process := exec.CommandContext(s.Context(), program, args...)
	process.Dir, process.Stdout, process.Stderr = s.dir, &said, &said
	must(s.T, process.Start())
	s.Cleanup(func() {
		_ = process.Wait() // the end of the test's context kills it
		if s.Failed() || testing.Verbose() {
			s.Logf("%s:\n%s", program, &said)
		}
	})
}

// replace has the oldest members leave, and new ones come.
func (s *site) replace(leaving, coming int) {
	s.members = s.members[leaving:]
	for range coming {
		s.named++
		s.members = append(s.members, fmt.Sprint("slot-", s.named))
	}
	s.list()
}

func (s *site) list() {
	groups := []string{fmt.Sprintf(`{"targets": [%q], "labels": {"instance": "head"}}`, s.exporter)}
	for _, name := range s.members {
		groups = append(groups, fmt.Sprintf(`{"targets": [%q], "labels": {"instance": %q, "pool": "cloud"}}`, s.exporter, name))
	}
	s.save("targets.json", "["+strings.Join(groups, ",")+"]")
}

// logged returns the sum of the samples that Prometheus itself has stored in each bucket from some time on.
func (s *site) logged(metric string, from, step int64, buckets int) []float64 {
	question := url.Values{"query": {fmt.Sprintf("%s[%dms]", metric, time.Now().UnixMilli()-from+60_000)}}
	reply, err := http.Get("http://" + s.prometheus + "/api/v1/query?" + question.Encode())
	must(s.T, err)
	defer reply.Body.Close()
	var body struct {
		Data struct {
			Result []struct{ Values [][2]json.Number }
		}
	}
	must(s.T, json.NewDecoder(reply.Body).Decode(&body))
	sums := make([]float64, buckets)
	for _, series := range body.Data.Result {
		for _, sample := range series.Values {
			seconds, _ := sample[0].Float64()
			value, _ := strconv.ParseFloat(string(sample[1]), 64)
			if at := int64(seconds*1000+0.5) - from; at >= 0 && at/step < int64(buckets) {
				sums[at/step] += value
			}
		}
	}
	return sums
}

// link returns an address that leads to a node, unless the site is cut off.
func (s *site) link(node string, trust *tls.Config) string {
	to, err := url.Parse(node)
	must(s.T, err)
	proxy := httputil.NewSingleHostReverseProxy(to)
	proxy.Transport, proxy.ErrorLog = &http.Transport{TLSClientConfig: trust}, log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.isCut.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return server.URL
}
