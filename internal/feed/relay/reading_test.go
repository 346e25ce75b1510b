package relay_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

// The machine SITE-a has two probes and a replica label of its own. All that is sent of SITE-lost is lost on the way.
const listedConfig = `
global: {scrape_interval: 1s, scrape_timeout: 1s, external_labels: {monitor: m}}
scrape_configs:
  - job_name: batch
    static_configs:
      - {targets: [TARGET], labels: {instance: "SITE-a:9100", probe: east, replica: "1"}}
      - {targets: [TARGET], labels: {instance: "SITE-a:9100", probe: west, replica: "1"}}
      - {targets: [TARGET], labels: {instance: "SITE-lost:9100"}}
`

// losing passes requests on without the series of some instance.
func losing(instance string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		kept := slices.DeleteFunc(seriesOf(r), func(ts prompb.TimeSeries) bool {
			return slices.ContainsFunc(ts.Labels, func(l prompb.Label) bool { return l.Value == instance })
		})
		body, _ := (&prompb.WriteRequest{Timeseries: kept}).Marshal()
		packed := snappy.Encode(nil, body)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(packed)), int64(len(packed))
		next.ServeHTTP(w, r)
	})
}

// The relay starts first, so it learns of the sender's labels while it runs.
func TestARelayReadsARealSender(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for program, arguments := range map[string]string{
		"prometheus": "--config.file=config.yml --storage.tsdb.path=data --web.listen-address=ADDRESS --log.level=error",
		"vmagent":    "-promscrape.config=config.yml -remoteWrite.tmpDataPath=data -httpListenAddr=ADDRESS -loggerLevel=ERROR -remoteWrite.url=RELAY -remoteWrite.label=dc=1",
	} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			reserved, err := ports.Reserve(1)
			if err != nil {
				t.Fatal(err)
			}
			defer reserved.Close()
			address, _ := runRelay(t, "--url", cluster.URL(0), "--site", program, "--spool", t.TempDir(), "--interval", "1s",
				"--sender", "http://"+reserved.Address(0), "--series", "jobs,min=0", "--metric", "rule:jobs,as=recorded")
			front := httptest.NewServer(losing(program+"-lost:9100", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})))
			defer front.Close()
			exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "jobs 4\n") }))
			defer exporter.Close()
			fill := strings.NewReplacer("TARGET", fmt.Sprintf("%q", exporter.Listener.Addr()), "SITE", program,
				"ADDRESS", reserved.Address(0), "RELAY", front.URL+"/api/v1/write").Replace
			config := listedConfig
			if program == "prometheus" {
				config += "rule_files: [rules.yml]\nremote_write: [{url: RELAY, queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}}]\n"
			}
			sender := exec.Command(program, strings.Fields(fill(arguments))...)
			sender.Dir, sender.Stderr = t.TempDir(), t.Output()
			for name, text := range map[string]string{
				"config.yml": fill(config), "rules.yml": `groups: [{name: sums, interval: 1s, rules: [{record: "rule:jobs", expr: "sum without (probe) (jobs)"}]}]`,
			} {
				if err := os.WriteFile(filepath.Join(sender.Dir, name), []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if err := sender.Start(); err != nil {
				t.Fatal(err)
			}
			defer feedtest.Kill(sender)
			checkWhatWasRead(t, cluster.Client(), program)
		})
	}
}

func checkWhatWasRead(t *testing.T, archive *client.Client, site string) {
	defer archive.Close()
	ask := func(metric, matchers string) (*client.Answer, error) {
		to := time.Now().UnixMilli()/1000*1000 - 3000
		return archive.Query(t.Context(), client.Query{Metric: metric, Match: fmt.Sprintf("{site=%q,%s}", site, matchers), From: to - 1000, To: to})
	}
	waittest.Eventually(t, "both probes to count, under their own replica label", func() bool {
		a, err := ask("jobs", fmt.Sprintf(`machine="%s-a",replica="1"`, site))
		return err == nil && a.Complete && len(a.Series) == 1 && a.Series[0].Lower[0] == 8
	})
	waittest.Eventually(t, "the lost target to be a hole", func() bool {
		a, err := ask("jobs", fmt.Sprintf(`machine="%s-lost",monitor="m"`, site))
		return err == nil && !a.Complete
	})
	if site == "prometheus" {
		waittest.Eventually(t, "the rule's sum to refuse the label that it lost", func() bool {
			_, err := ask("recorded", `probe!="east"`)
			return err != nil && !client.HasCode(err, client.CodeNoMatch) && strings.Contains(err.Error(), "probe")
		})
	}
}
