package manual

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Troon's link is cut, and meanwhile its free CPUs fall from 800 to 100. Then the node at which the scheduler waits is killed.
func TestASchedulerAndAnAlertRuleOutlastACutLinkAndAFailedNode(t *testing.T) {
	if _, err := exec.LookPath("vmalert"); err != nil {
		t.Skip("vmalert is not on PATH")
	}
	c := open(t, "reference/acting.md", "asking.md").emptyArchive()
	c.feedSite("ayr")
	troon := c.feedSite("troon")
	alerts := c.watchRule(`{alert: FewCPUs, expr: "sum by (site) (free_cpus) < 500"}`)
	c.awaitSaying(c.quote("lacuna query running_jobs --by site --from settled-1h --to settled", "running_jobs", "free_cpus"), "Complete: 7200 readings")

	loop := regexp.MustCompile("(?s)while true.*?\ndone").FindString(c.read(docs + "/reference/acting.md"))
	c.env["LACUNA_URL"] = strings.Join(urls(c.nodes[1:]), ",") // vmalert has the first
	c.background(c.quote(loop, "sleep 10", `echo $status $(cut -d, -f1 sites.csv) >> rounds; sleep 0.2`))
	c.awaitSaying("cat rounds", "0 site ayr troon\n")

	troon.cut.Store(true)
	troon.busy.Store(true)
	c.crash(c.nodeWithAWait())
	c.nodeWithAWait()
	c.awaitSaying(c.local(`curl -s 127.0.0.1:7700/possible/api/v1/query -d 'query=sum by (site) (free_cpus) < 500'`), "troon")
	evaluations := alerts.evaluations.Load()
	c.await("the rule is evaluated while troon is silent", func() error { return unless(alerts.evaluations.Load() > evaluations+2) })
	if fired := alerts.fired(); fired != "" {
		t.Errorf("silence has fired %s", fired)
	}

	troon.cut.Store(false)
	c.awaitSaying("cat rounds", "0 site ayr\n")
	c.await("the rule fires", func() error { return unless(alerts.fired() != "") })
	if fired, want := alerts.fired(), `{alertgroup="sites", alertname="FewCPUs", site="troon"}`; fired != want {
		t.Errorf("the alerts are %s, want %s", fired, want)
	}
	if rounds := c.read(c.path("rounds")); regexp.MustCompile(`(?m)^(0 site( troon)?$|[24])`).MatchString(rounds) {
		t.Errorf("the scheduler's rounds have these statuses and sites:\n%s", rounds)
	}
}

func unless(holds bool) error {
	if !holds {
		return errors.New("not yet")
	}
	return nil
}

// background runs a line until the test ends.
func (d *desk) background(line string) {
	cmd := d.command(line)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	d.must(cmd.Start())
	d.Cleanup(func() { _ = cmd.Wait() })
}

func (c *cluster) nodeWithAWait() (found *node) {
	c.Helper()
	c.await("a question waits", func() error {
		return unless(slices.ContainsFunc(c.running(), func(n *node) bool {
			said, _ := c.try("curl -s " + n.URL + "/metrics")
			found = n
			return strings.Contains(said, "\nlacuna_queries_awaiting_readings 1\n")
		}))
	})
	return found
}

// fedSite has one machine, with a reading each second since two hours ago. Those that it takes while its link is cut come later.
type fedSite struct{ cut, busy atomic.Bool }

func (c *cluster) feedSite(name string) *fedSite {
	site, archive, start := new(fedSite), c.client(patience, c.nodes...), time.Now().Add(-2*time.Hour).Truncate(time.Second)
	stream := client.Stream{Period: client.Second, Hold: client.Second, Min: new(client.Float(0)), Max: new(client.Float(1000))}
	_, err := archive.Declare(c.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: name, Site: name, Start: new(start.UnixMilli()), Streams: map[string]client.Stream{"free_cpus": stream}},
	}})
	c.must(err)
	var feeding sync.WaitGroup
	c.Cleanup(feeding.Wait)
	feeding.Go(func() {
		defer archive.Close()
		unsent, free := client.Run{Machine: name, Metric: "free_cpus", Seq: 1, Time: start.UnixMilli()}, 800.0
		for sleep.For(c.Context(), time.Second/2) == nil {
			if site.busy.Load() {
				free = 100
			}
			taken := max(time.Now().UnixMilli()-unsent.Time, 0) / 1000
			for int64(len(unsent.Values)) < taken {
				unsent.Values = append(unsent.Values, free)
			}
			if site.cut.Load() || taken == 0 {
				continue
			}
			if result, err := archive.Write(c.Context(), &client.Write{Runs: []client.Run{unsent}}); err == nil && result.Err() == nil {
				unsent.Seq, unsent.Time, unsent.Values = unsent.Seq+taken, unsent.Time+1000*taken, nil
			}
		}
	})
	return site
}

// alerting is a vmalert, and what it has sent.
type alerting struct {
	evaluations atomic.Int64
	labels      sync.Map
}

func (a *alerting) fired() string {
	var all []string
	for labels := range a.labels.Range {
		all = append(all, labels.(string))
	}
	return strings.Join(all, " and ")
}

func (c *cluster) watchRule(rule string) *alerting {
	a := new(alerting)
	manager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []model.Alert
		_ = json.NewDecoder(r.Body).Decode(&alerts) // one that is cut short has none
		for _, alert := range alerts {
			if alert.Name() == "Evaluated" {
				a.evaluations.Add(1)
			} else {
				a.labels.Store(alert.Labels.String(), true)
			}
		}
	}))
	c.Cleanup(manager.Close)
	rules := `groups: [{name: sites, interval: 500ms, rules: [` + rule + `, {alert: Evaluated, expr: "vector(1)"}]}]`
	c.must(os.WriteFile(c.path("rules.yml"), []byte(rules), 0o600))
	line := c.quote("vmalert -datasource.url http://127.0.0.1:7700/certain -rule rules.yml -notifier.url http://127.0.0.1:9093", "http://127.0.0.1:9093", manager.URL)
	c.background(c.local(line) + " -httpListenAddr 127.0.0.1:0")
	return a
}
