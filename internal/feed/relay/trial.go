package relay

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Trial is a relay whose spool is not sent. It tells what would be stored or refused, and why.
type Trial struct {
	*Relay

	guard sync.Mutex
	// rows has the cells of each source. lists has the lines under each heading.
	rows  map[name]string
	lists map[string]map[string]bool
}

const (
	refusals = "Would not count"
	// maxListed is the most lines under a heading.
	maxListed = 2000
)

// NewTrial needs a new spool.
func NewTrial(cfg Config) *Trial {
	cfg.Log = slog.New(slog.DiscardHandler)
	t := &Trial{Relay: New(cfg), rows: map[name]string{}, lists: map[string]map[string]bool{}}
	t.enrolment.answered, t.enrolment.made = true, 0
	close(t.enrolled)
	t.notice = func(message string, args ...any) {
		for pair := range slices.Chunk(args, 2) {
			if pair[0] != "from" {
				message += fmt.Sprintf("\n    %v: %v", pair...)
			}
		}
		t.list(refusals, message)
	}
	return t
}

func (t *Trial) list(heading string, lines ...string) {
	t.guard.Lock()
	defer t.guard.Unlock()
	for _, line := range lines {
		if t.lists[heading] == nil {
			t.lists[heading] = map[string]bool{}
		}
		if len(t.lists[heading]) < maxListed {
			t.lists[heading][line] = true
		}
	}
}

// Run returns once every target has had time for two scrapes since the first request, or ctx ends.
func (t *Trial) Run(ctx context.Context) {
	left := 3*t.Interval.Std() + 2*time.Duration(t.settling())*time.Millisecond
	for left > 0 && sleep.For(ctx, time.Second) == nil {
		t.tick()
		if t.wasAsked.Load() {
			left -= time.Second
		}
	}
}

// Report scrapes each exporter once, and prints the outcome with that of the requests.
func (t *Trial) Report(ctx context.Context, out io.Writer) error {
	t.Spool.Each(t.addSource)
	for _, of := range t.instances {
		t.addInstance(of)
	}
	ctx, cancel := context.WithTimeout(ctx, t.Interval.Std()/2)
	defer cancel()
	var group sync.WaitGroup
	for _, e := range t.Exporters {
		group.Go(func() { t.addExporter(ctx, e) })
	}
	group.Wait()
	t.list("Advice", t.Adviser.Advice()...)
	for rule := range t.watch.unmatched {
		t.list("Advice", fmt.Sprintf("no series has matched --metric %s: check it. %s", rule.Name, onlyRemoteWrite))
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "MACHINE\tSTORED AS\tSERIES\tMOST OF")
	for _, n := range slices.SortedFunc(maps.Keys(t.rows), func(a, b name) int { return strings.Compare(a.machine+" "+a.metric, b.machine+" "+b.metric) }) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", n.machine, n.metric, t.rows[n])
	}
	for _, heading := range slices.Sorted(maps.Keys(t.lists)) {
		fmt.Fprintf(w, "\n%s:\n  %s\n", heading, strings.Join(slices.Sorted(maps.Keys(t.lists[heading])), "\n  "))
	}
	return w.Flush()
}

const holeRow = "a hole\t"

func (t *Trial) addSource(machine string, source *spool.Source) {
	if source.Target() != nil && source.Target().Aside {
		return
	}
	t.rows[name{machine, source.Metric}] = holeRow
	if m := loadMemo(source); len(m.stretches) > 0 && !m.contested {
		t.rows[name{machine, source.Metric}] = "1\t"
	}
}

func (t *Trial) addInstance(of *instance) {
	for _, m := range of.members {
		if len(m.names) == 0 && t.rulesByName[m.series.Metric()] == nil {
			t.list(leftOutOf(of.job), m.series.Metric())
		}
	}
	for _, v := range of.views {
		if v.layout != nil && v.isPlaced() {
			t.addList(name{v.machine, v.outlet.name}, of.job, v.layout.list)
		}
	}
}

func leftOutOf(job string) string {
	return fmt.Sprintf("Metrics of the job %q that are not selected", job)
}

func (t *Trial) addExporter(ctx context.Context, e *exporter.Exporter) {
	e.LeftOut = func(metric string) { t.list(leftOutOf(e.Job), metric) }
	result, err := e.Scrape(ctx, t.Now().UnixMilli(), int64(t.Interval))
	if err != nil {
		t.list(refusals, fmt.Sprintf("the scrape of %v, which failed: %v", e.Address, err))
	}
	if result.Stale != "" {
		t.list(refusals, fmt.Sprintf("the value of %v from %v, whose own time is not the present", result.Stale, e.Address))
	}
	for i, target := range e.Targets {
		t.setRow(name{e.Machine, target.Name}, holeRow)
		if result.Scrapes[i] != nil {
			t.addList(name{e.Machine, target.Name}, e.Job, result.Scrapes[i].List)
		}
	}
}

func (t *Trial) addList(n name, job string, list scrape.List) {
	series, _ := list.Series() // it has just been packed
	families := scrape.Families(series)
	for _, family := range families {
		t.list(fmt.Sprintf("Metrics of the job %q that are selected", job), family.Metric)
	}
	most := scrape.Largest(families)
	t.setRow(n, fmt.Sprintf("%d\t%s", len(series), most.Metric))
	if len(series) > wire.DefaultQuota {
		t.list(refusals, fmt.Sprintf("%s of %s, until an administrator raises its quota of %d series: %s has %d",
			n.metric, n.machine, wire.DefaultQuota, most.Metric, most.Len()))
	}
}

func (t *Trial) setRow(n name, cells string) {
	t.guard.Lock()
	defer t.guard.Unlock()
	t.rows[n] = cells
}
