package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

const alertRules = "../deploy/alerts.yml"

func readMetrics(t *testing.T) []byte {
	secured, admin := nodetest.Secured(t) // only a node with TLS has all the metrics
	cluster := nodetest.Start(t, 3, secured)
	admin.URLs = cluster.URLs()[:1]
	archive, err := client.New(admin)
	must(t, err)
	defer archive.Close()
	_, err = archive.Declare(t.Context(), client.Declaration{Machines: []client.Machine{
		{Name: "n1", Site: "ayr", Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}},
	}})
	must(t, err)
	req, err := http.NewRequest(http.MethodGet, cluster.URL(0)+"/metrics", nil)
	must(t, err)
	req.Header.Set("Authorization", "Bearer "+admin.Token)
	resp, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: admin.TLS}}).Do(req)
	must(t, err)
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	must(t, err)
	return metrics
}

func TestAlertsAndTheManualNameMetricsThatExist(t *testing.T) {
	metrics := readMetrics(t)
	for _, file := range []string{alertRules, "../docs/reference/metrics.md"} {
		text, err := os.ReadFile(file)
		must(t, err)
		for _, name := range regexp.MustCompile(`\blacuna_[a-z_]+`).FindAll(text, -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + string(name) + `\b`).Match(metrics) {
				t.Errorf("%s names %s, which a new node does not export", file, name)
			}
		}
	}
}

func TestPromtoolAcceptsTheRulesAndTheMetrics(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = bytes.NewReader(readMetrics(t))
	for _, cmd := range []*exec.Cmd{lint, exec.Command("promtool", "check", "rules", alertRules)} {
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", cmd.Args, err, out)
		}
	}
}

func TestDamageFoundAtAStartFiresItsAlertForAnHour(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	if !bytes.Contains(readMetrics(t), []byte("\nprocess_start_time_seconds ")) {
		t.Error("a node does not export its start time")
	}
	if out, err := exec.Command("promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
