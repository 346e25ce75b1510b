package relay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/model"
)

var clashes = flag.Uint64("clashes", 24, "how many random sites have unlabelled pairs and clashing labels")

// A clashing site has so many scrapes of each target. Its totals are checked in the middle ones.
const clashLength, firstChecked, lastChecked = 9, 3, 7

// clashingSite is the truth about a site, and how its senders show that.
type clashingSite struct {
	selector
	*rand.Rand
	exporters []clashingExporter
	// senders has the label by which each differs from the others. A pair without a replica label cannot be told from probes.
	senders     []string
	isAmbiguous bool
}

// clashingExporter is a target, and the jobs that it has in each partition. An empty one is for a series without that label.
type clashingExporter struct {
	labels, partition string
	jobs              map[string]float64
	offset            int64
	isElsewhere       bool
}

func newClashingSite(s selector, random *rand.Rand) *clashingSite {
	c := &clashingSite{selector: s, Rand: random}
	c.senders = pick(random, []string{""}, []string{`replica="a"`, `replica="b"`}, []string{`monitor="a"`, `monitor="b"`}, []string{"", `env="new"`})
	c.isAmbiguous = len(c.senders) > 1 && !strings.HasPrefix(c.senders[0], "replica")
	add := func(labels, partition string, own ...string) {
		e := clashingExporter{labels: labels, partition: partition, jobs: map[string]float64{}, offset: int64(len(c.exporters)) * 5000}
		for _, name := range own {
			e.jobs[name] = float64(1 + c.IntN(9))
		}
		c.exporters = append(c.exporters, e)
	}
	add(`job="node"`, "login", "")
	add(`job="slurm"`, pick(random, "", "", "batch"), pick(random, []string{"batch", "gpu"}, []string{""})...)
	for _, probe := range []string{"east", "west"}[:2*c.IntN(2)] {
		add(fmt.Sprintf(`job="probe",probe=%q`, probe), "", "")
	}
	if c.IntN(4) == 0 {
		add(fmt.Sprintf(`job="node",instance="%s-far"`, s.machine), "", "")
		c.exporters[len(c.exporters)-1].isElsewhere, c.isAmbiguous = true, true
	}
	return c
}

// scrapeOf returns what a sender has of an exporter in a slot. An exporter with its own partitions has none from its target.
func (c *clashingSite) scrapeOf(e clashingExporter, sender, slot int) []prompb.TimeSeries {
	labels := []string{e.labels, c.senders[sender], fmt.Sprintf("site=%q", map[bool]string{false: "ayr", true: "troon"}[e.isElsewhere])}
	if e.partition != "" && e.jobs[""] != 0 {
		labels = append(labels, fmt.Sprintf("partition=%q", e.partition))
	}
	var lines []string
	for partition, jobs := range e.jobs {
		lines = append(lines, fmt.Sprintf("jobs%s %v", map[bool]string{true: fmt.Sprintf("{partition=%q}", partition)}[partition != ""], jobs))
	}
	labels = slices.DeleteFunc(labels, func(label string) bool { return label == "" })
	return c.scrape(c.at(slot)+e.offset+int64(sender)*2000, strings.Join(labels, ","), lines...)
}

// play has each sender deliver every scrape in two requests on its own connection, in an order that is drawn.
func (c *clashingSite) play() {
	for slot := range clashLength {
		for _, e := range c.exporters {
			for _, sender := range c.Perm(len(c.senders)) {
				all := c.scrapeOf(e, sender, slot)
				cut := 1 + c.IntN(len(all)-1)
				c.sendOn(sender, all[cut:]...)
				c.sendOn(sender, all[:cut]...)
			}
		}
		if c.IntN(6) == 0 {
			c.restart("")
		}
		c.pass(interval * time.Millisecond)
	}
}

// truth returns the site's jobs in a partition. A series without one is in that of its target, or else of its machine.
func (c *clashingSite) truth(partition string) (jobs float64) {
	for _, e := range c.exporters {
		for own, n := range e.jobs {
			if own == "" {
				own = map[bool]string{true: e.partition, false: "login"}[e.partition != ""]
			}
			if !e.isElsewhere && (partition == ".*" || own == partition) {
				jobs += n
			}
		}
	}
	return jobs
}

func (c *clashingSite) check(partition string) {
	truth, match := c.truth(partition), fmt.Sprintf("{machine=~%q,partition=~%q}", c.machine+"(-far)?(@.*)?", partition)
	waittest.Eventually(c.t, fmt.Sprintf("%s to hold %v, from %q and %+v", match, truth, c.senders, c.exporters), func() bool {
		got, err := c.writer.Query(c.t.Context(), client.Query{Metric: "jobs", Match: match, From: c.at(firstChecked), To: c.at(lastChecked)})
		if err != nil || len(got.Series) == 0 || got.Stored == 0 && got.Complete {
			return truth == 0 && (err == nil || client.HasCode(err, client.CodeNoMatch))
		}
		holds := got.Series[0].Lower[0] <= truth+1e-9 && truth-1e-9 <= got.Series[0].Upper[0]
		if !holds && got.Complete {
			c.t.Fatalf("%s is a complete %v for %v, from %q and %+v", match, got.Series[0].Lower[0], truth, c.senders, c.exporters)
		}
		return holds && (got.Complete || c.isAmbiguous)
	})
}

// Whichever labels clash, and whether or not a pair says that it is one, the bounds of each total hold what the site's exporters
// had. Where the bytes can tell, the totals are complete. The relay has a write token, and no administrator acts.
func TestTotalsHoldWhateverLabelsClash(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		archive := feedtest.StartSecured(t)
		for n := range *clashes {
			s := selector{&site{t: t, dir: t.TempDir(), writer: archive.Writer}, fmt.Sprint("m", n)}
			s.origin = model.Floor(time.Now().UnixMilli(), interval) - 20*interval
			s.start()
			s.with("jobs,min=0")
			s.also(func(cfg *Config) { cfg.Site, cfg.PassLabels = "ayr", []string{"partition"} })
			c := newClashingSite(s, rand.New(rand.NewPCG(*seed, n)))
			c.play()
			c.Drained()
			for _, partition := range []string{".*", "login", "batch", "gpu"} {
				c.check(partition)
			}
			c.Stop()
		}
	})
}
