package chaos

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
)

const relayAddress = "127.0.0.1:7690"

// relaying is what only a relay has.
type relaying struct {
	// selector narrows its first sum, and endsAfter is an option of all.
	selector, endsAfter string
	senders             []*prometheus
	// queueCount is how many each sender has. They are unreliable once they may have lost or delayed a request.
	queueCount   int
	isUnreliable bool
	// hasBareSeries is set if series lack a label of their up.
	hasBareSeries bool
	// hidQueue is when its sender last ceased to lose every sample of that metric.
	hidQueue int64
	// zones has that label of each machine's targets.
	zones sync.Map
	markers
}

// exporter is a target that Prometheus scrapes. Each machine has two, and its jobs are the sum of their parts. The one
// of the job "node" has its queue and its slots too.
type exporter struct {
	machine, job string
	down         atomic.Bool
	// isCutShort says that it is not really down: all but the up and the count of its scrapes is lost on the way.
	isCutShort atomic.Bool
}

func (f *federation) exporter(machine, job string) *exporter {
	if f.exporters[machine+job] == nil {
		f.exporters[machine+job] = &exporter{machine: machine, job: job}
	}
	return f.exporters[machine+job]
}

// setExporter takes one down, while its machine runs on, or brings it back.
func (f *federation) setExporter(e *exporter, down bool) {
	if p := f.feeders["r1"]; p != nil && f.hidesQueue(p) {
		p.hidQueue = now()
	}
	e.isCutShort.Store(false)
	if m := f.byName[e.machine]; e.down.Swap(down) != down && m != nil {
		e.excuse(m)
	}
}

func (f *federation) loseSamples(e *exporter) {
	if f.feeder("r1").mayBeUnreliable() {
		f.setExporter(e, true)
		e.isCutShort.Store(true)
	}
}

func (e *exporter) excuse(m *machine) {
	reason := "the exporter " + e.job + " is down"
	if !e.down.Load() {
		m.endExcuse(reason, now()+step)
		return
	}
	if e.job == "node" {
		m.excuse(lost, reason, from(now()))
	} else {
		m.source(jobs).excuse(lost, reason, from(now()))
	}
}

// beginScraping gives a relay its machines, and a Prometheus or two that scrape them to the end of the run.
func (f *federation) beginScraping(p *feeder) {
	for _, name := range []string{"e1", "e2"} {
		m := f.newMachine(name, p.site, 4, jobs, queue, slots, heldJobs)
		m.hasZone = p.flags["pass-label"] != ""
		p.machines = append(p.machines, m)
		f.exporter(name, "node").excuse(m)
		f.exporter(name, "gpu").excuse(m)
	}
	if p.senders == nil {
		p.senders = []*prometheus{{}}
	}
	for i, sender := range p.senders {
		sender.f, sender.lag = f, int64(i)*twinLag
		for _, m := range p.machines {
			for _, job := range []string{"node", "gpu", deadJob} {
				sender.targets = append(sender.targets, &target{exporter: f.exporter(m.name, job), of: m, relay: p, replica: sender.replica})
			}
		}
		transport := f.transport(f.network.Start(p.name))
		for range max(p.queueCount, 1) {
			q := &sendQueue{requests: make(chan scrape, 10_000)}
			sender.queues = append(sender.queues, q)
			f.background.Go(func() { sender.sendAll(f.running, transport, q) })
		}
		f.background.Go(func() { sender.scrapeAll(f.running) })
	}
	p.handedOver = func() (newest int64) {
		for _, q := range p.queues() {
			newest = max(newest, q.newest.Load())
		}
		return newest
	}
	p.prepare = func(console *cli.Console, process *memnet.Process) []string {
		console.Listen, console.Err = process.Listen, io.MultiWriter(console.Err, &p.markers)
		return append([]string{
			"relay", "--listen", relayAddress, "--interval=10s", "--metric", "sum(jobs" + p.selector + "),as=" + jobs + ",min=0,max=64" + p.endsAfter,
		}, p.seriesFlags("--metric", queue+",min=0,max=64")...)
	}
}

// deadJob has no part in any sum. Prometheus has a target of it only while that is down.
const deadJob = "dead"

// mendRelay leaves a dead job out of the sum, which must then be stored for all the time that it waited.
func (f *federation) mendRelay(p *feeder) {
	hasDead := func(m *machine) bool { return f.exporter(m.name, deadJob).down.Load() }
	if p.selector == "" && slices.ContainsFunc(p.machines, hasDead) {
		f.whileStopped(p, func() { p.selector = `{job!="` + deadJob + `"}` })
	}
}

var lacksLabel = regexp.MustCompile(`lacks the label "(rack|zone)"`)

// refusedLabel returns the label for which a question was rightly refused, if any, since only the parts of a sum could have it.
func refusedLabel(ctx context.Context, node *client.Client, metric string, refusal error) string {
	found := lacksLabel.FindStringSubmatch(fmt.Sprint(refusal))
	if found == nil {
		return ""
	}
	listing, err := node.Machines(ctx, "")
	if err != nil || slices.ContainsFunc(listing.Machines, func(m client.Machine) bool {
		_, has := m.Streams[metric]
		return has && m.Labels[found[1]] != ""
	}) {
		return ""
	}
	return found[1]
}
