package manual

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// These follow docs/agent.md, docs/prometheus.md and docs/history.md, but take a reading each second.

// exporter serves a counter of node_exporter and a gauge of Slurm, and returns its address.
func (d *desk) exporter() string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "node_cpu_seconds_total{mode=\"idle\"} %d\nnode_load1 0.25\n", time.Now().Unix())
		fmt.Fprint(w, "slurm_jobs{account=\"atlas\"} 60\n")
	}))
	d.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// block returns the pages' first code block that has some words, with pairs of placeholders and what stands for them.
func (d *desk) block(words string, pairs ...string) string {
	d.Helper()
	for _, page := range d.pages {
		for _, block := range fenced.FindAllString(d.read(filepath.Join(docs, page)), -1) {
			if strings.Contains(block, words) {
				_, body, _ := strings.Cut(strings.TrimSuffix(block, "\n```"), "\n")
				return d.quote(body, pairs...)
			}
		}
	}
	d.Fatalf("none of %s has a block with %q", d.pages, words)
	return ""
}

func (d *desk) save(name, text string) { d.must(os.WriteFile(d.path(name), []byte(text), 0o600)) }

// leaveRunning runs a line until the test ends.
func (d *desk) leaveRunning(line string) {
	var said strings.Builder
	process := d.command("exec " + line)
	process.Stdout, process.Stderr = &said, &said
	d.must(process.Start())
	d.Cleanup(func() {
		_ = process.Wait() // the end of the test's context kills it
		if d.Failed() {
			d.Logf("%s:\n%s", line, &said)
		}
	})
}

func TestAgentsScrapeExporters(t *testing.T) {
	c := open(t, "agent.md", "asking.md", "quick-start.md").emptyArchive()
	c.leaveRunning(c.block("--preset node_exporter", "127.0.0.1:9100", c.exporter()) + " --period 1s --spool a --machine a")
	c.leaveRunning(c.block("--scrape slurm=", "127.0.0.1:9341", c.exporter()) + " --period 1s --spool b --machine b")
	c.awaitSaying(c.block("lacuna eval"), "idle")
	c.awaitSaying("lacuna readings slurm_jobs", "atlas")
	c.awaitSaying(c.quote("lacuna now load"), "VALUE")
	c.step("lacuna eval --bound lower 'topk(10, min_over_time(sum by (site) (free_cpus)[1h:]) >= 500)'")
}

func TestARelayScrapesASite(t *testing.T) {
	c := open(t, "prometheus.md", "agent.md", "history.md").emptyArchive()
	c.save("relay.yml", c.block("# relay.yml", "wn001:9100", c.exporter(), "head:9341", c.exporter()))
	c.says(c.quote("lacuna relay --config relay.yml --dry-run"), "slurm_jobs")
	c.run("sed -i s/30s/1s/ relay.yml")
	c.leaveRunning(c.quote("lacuna relay --config relay.yml") + " --spool spool --listen " + c.address())
	c.awaitSaying("lacuna readings slurm_jobs", "atlas")
	c.awaitSaying("lacuna readings node_load1", "0.25")
	c.says(c.quote(`lacuna machines --match 'site="ayr"'`), "target/slurm")
	c.step("lacuna machines silent --for 5m")
}

func TestPrometheusSendsThePresentAndItsPastIsCopied(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not installed")
	}
	c := open(t, "prometheus.md", "agent.md", "history.md").emptyArchive()
	exporter, relay, prometheus := c.exporter(), c.address(), c.address()

	var past strings.Builder
	hourAgo := time.Now().Add(-time.Hour).Unix()
	for _, sample := range []string{`up{%s} 1`, `scrape_samples_post_metric_relabeling{%s} 1`, `slurm_jobs{account="cms",%s} 30`} {
		for i := range int64(60) {
			fmt.Fprintln(&past, fmt.Sprintf(sample, `job="slurm",instance="`+exporter+`"`), hourAgo+i)
		}
	}
	c.save("past.txt", past.String()+"# EOF\n")
	c.run("promtool tsdb create-blocks-from openmetrics past.txt data")

	withoutScrape, _, _ := strings.Cut(c.block("# relay.yml", "30s", "1s"), "scrape:")
	c.save("relay.yml", withoutScrape)
	c.save("prometheus.yml", c.block("http://127.0.0.1:7690", "127.0.0.1:7690", relay)+"\n    queue_config: {batch_send_deadline: 100ms}\n"+
		"scrape_configs: [{job_name: slurm, scrape_interval: 1s, static_configs: [{targets: ['"+exporter+"']}]}]")
	c.leaveRunning("lacuna relay --config relay.yml --spool spool --listen " + relay)
	c.leaveRunning("prometheus --config.file prometheus.yml --storage.tsdb.path data --web.listen-address " + prometheus)
	c.awaitSaying("lacuna readings slurm_jobs", "atlas")

	// With --to, the same scrapes are copied however long the test has taken so far.
	c.run(c.block("lacuna copy", "prometheus:9090", prometheus+" --to now-30m"))
	c.says(fmt.Sprintf("lacuna query slurm_jobs --by account --from %d000 --to %d000 --require-complete", hourAgo, hourAgo+59), "cms")
}
