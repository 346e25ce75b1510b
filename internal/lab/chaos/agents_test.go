package chaos

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing/synctest"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/model"
)

// feeder is an agent or a relay: a command with a spool, on a host of its own.
type feeder struct {
	name, site, spool string
	machines          []*machine
	// flags holds those that actions change.
	flags map[string]string
	// selection names its --series among selections, if it has any.
	selection string
	// prepare completes the command for one start.
	prepare func(*cli.Console, *memnet.Process) (args []string)
	// handedOver is the time of the newest reading that may have reached the spool.
	handedOver func() int64
	// kill is nil while it is stopped.
	kill func()
	// spoolMade is when the spool was, and cutAt when the link went down, if it is down.
	spoolMade, cutAt int64
	// linked is when it last started, got its link back, or had news from its sender.
	linked int64
	// replaced is set from the loss of a spool until the next healing.
	replaced bool
	// copied is the folder of an earlier copy of the spool, if one was made.
	copied string
	// booted is when an agent's machine did.
	booted int64
	// token names its write token, if that is not its site's.
	token string
	// moved is when it last got another site, or a rack before it was heard of. A copy would give those to all its history.
	moved int64
	// keepsSince is when its spool last had too little room for saved readings.
	keepsSince int64
	// hasSecond is set if it reads held jobs.
	hasSecond bool
	relaying
}

var sites = map[string]string{"a1": "ayr", "a2": "ayr", "a3": "bute", "r1": "troon"}

const stopped = "the agent is stopped"

func (p *feeder) isAgent() bool { return !strings.HasPrefix(p.name, "r") }

// feeder returns one by its name. It has no machines until its first start.
func (f *federation) feeder(name string) *feeder {
	if f.feeders[name] == nil {
		f.feeders[name] = &feeder{
			name: name, site: sites[name], spool: filepath.Join(f.newFolder(), "spool"), flags: map[string]string{},
		}
	}
	return f.feeders[name]
}

func (f *federation) start(p *feeder) {
	if p.kill != nil {
		return
	}
	if p.isOff() {
		p.booted = now()
		f.revive(p.machines[0])
	}
	if p.machines == nil {
		if p.spoolMade, f.correcting = now(), true; p.isAgent() {
			f.install(p, p.name)
		} else {
			f.beginScraping(p)
		}
		for _, m := range p.machines {
			for name, value := range p.labelsOf(m) {
				m.relabel(name, value)
			}
			m.excuse(unclear, "the machine starts", model.Span{From: now(), To: now() + 2*step})
		}
	}
	f.beginTargets(p)
	p.linked = now()
	process := f.network.Start(p.name)
	log := &life{log: &f.log}
	console := &cli.Console{Out: log, Err: prefixed{log, p.name}, Transport: f.transport(process)}
	args := slices.Concat(p.prepare(console, process), f.connection(cmp.Or(p.token, p.site)), []string{"--site", p.site, "--spool", p.spool})
	for flag, value := range p.flags {
		args = append(args, "--"+flag+"="+value)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if code := cli.Main(ctx, args, console); !log.crashed.Load() { // a killed relay may lose its listener first
			f.failf("agents and relays keep running: %s has exited with status %d", p.name, code)
		}
	}()
	started := now()
	p.kill = func() {
		if now() == started && !p.isAgent() { // its flags describe the backlog only once it has opened its spool
			synctest.Wait()
		}
		log.crashed.Store(true)
		process.Kill()
		cancel()
		<-ended
	}
	for _, m := range p.machines {
		m.endExcuse(stopped, now()+step+step/2)
		m.dateLabels()
	}
}

func (p *feeder) rack() string { return strings.TrimPrefix(p.flags["label"], "rack=") }

// labelsOf returns those that it now gives to a machine.
func (p *feeder) labelsOf(m *machine) map[string]string {
	return map[string]string{"site": p.site, "rack": p.rack(), "zone": p.zoneOf(m.name)}
}

// stop kills it. A relay's sender keeps its samples meanwhile.
func (f *federation) stop(p *feeder) {
	if p.kill == nil {
		return
	}
	p.kill()
	if p.kill = nil; p.isAgent() {
		m := p.machines[0]
		m.excuse(lost, stopped, from(now()))
		if back, unwitnessed := m.returnedWithoutReading(); unwitnessed {
			m.excuse(unclear, stopped, from(back))
		}
	}
}

// whileStopped restarts it around a change, or leaves it stopped.
func (f *federation) whileStopped(p *feeder, change func()) {
	running := p.kill != nil
	f.stop(p)
	if change(); running {
		f.start(p)
	}
}

// install gives an agent its machine, and the name by which it calls that.
func (f *federation) install(p *feeder, name string) {
	m := f.newMachine(p.name, p.site, 100, jobs, queue, slots, heldJobs)
	p.machines, p.booted, p.handedOver = []*machine{m}, now()-model.Hour, now
	if p.flags["period"] == "" {
		p.flags["period"] = "10s"
	}
	p.prepare = func(console *cli.Console, _ *memnet.Process) []string {
		host := kernel{id: fmt.Sprint(p.name, p.booted), booted: p.booted}
		console.Machine = &cli.Machine{
			Host: host, Kernel: host.id, Hardware: []string{p.name}, HasTwin: func() bool { return false },
			Exporters: &http.Client{Transport: m},
			Command: func(metric, command string, most *client.Float) agent.Collector {
				collector := agent.Command(metric, command, most)
				collector.Read = func(context.Context) (float64, error) { return m.source(metric).take(now()), nil }
				return collector
			},
		}
		return append([]string{"agent", "--machine", name, "--running-jobs=true", "--max-running-jobs=64"},
			p.seriesFlags("--queue-length=true", "--max-queue-length=64")...)
	}
}

// kernel is one boot of a machine whose clock is right.
type kernel struct {
	id     string
	booted int64
}

func (k kernel) Now() agent.Moment {
	return agent.Moment{Wall: now(), Boot: k.id, Up: now() - k.booted, Awake: now() - k.booted}
}
func (kernel) ShuttingDown() bool   { return false }
func (kernel) BootsSince(int64) int { return 0 }

// setFlag restarts it with another flag, which begins a term.
func (f *federation) setFlag(p *feeder, flag, value string) {
	if p.flags[flag] == value || p.machines != nil && p.kill == nil {
		return
	}
	f.whileStopped(p, func() { p.flags[flag] = value })
	for _, m := range p.machines {
		if flag == "label" {
			f.relabelled(p, m, "rack", p.rack())
		} else {
			m.changes = append(m.changes, from(now()))
			f.paceChanged(m)
		}
	}
}

// setLink cuts or mends the link to all nodes. A cut link holds back what was on its way.
func (f *federation) setLink(p *feeder, cut bool) {
	for i := range mostNodes {
		f.network.SetLink(p.name, nodeName(i), memnet.Link{Cut: cut})
		f.network.SetLink(nodeName(i), p.name, memnet.Link{Cut: cut})
	}
	if !cut && p.cutAt != 0 {
		p.cutAt, p.linked = 0, now()
	} else if cut && p.cutAt == 0 {
		p.cutAt = now()
	}
}

func (f *federation) copySpool(p *feeder) {
	if p.machines != nil {
		f.whileStopped(p, func() {
			p.copied, p.copyHasTo = filepath.Join(f.newFolder(), "spool"), p.awaited()
			f.must(os.MkdirAll(p.spool, 0o700))
			f.must(os.CopyFS(p.copied, os.DirFS(p.spool)))
		})
	}
}

// replaceSpool loses the spool, or puts a copy in its place. All that the archive has not shown may go with it.
func (f *federation) replaceSpool(p *feeder, copied string) {
	if p.machines == nil || p.machines[0].clone != nil || p.hasMoved() { // it would forget which name it has taken
		return
	}
	f.whileStopped(p, func() {
		f.readAll()
		if f.must(os.RemoveAll(p.spool)); copied != "" {
			f.must(os.CopyFS(p.spool, os.DirFS(copied)))
		}
		p.spoolMade, p.replaced, f.correcting = now(), true, true
		if len(p.senders) > 1 {
			f.twinSeams = append(f.twinSeams, model.Span{From: now() - step, To: now() + 2*step})
		}
		p.loseMarkers(copied != "")
		for _, m := range p.machines {
			m.excuse(vague, "a new epoch begins", model.Span{From: p.handedOver(), To: p.handedOver() + step})
			for _, s := range m.sources {
				s.loseUnshown("the spool is lost", s.shown, model.Span{To: p.handedOver() + 1})
			}
			f.forgetLabels(p, m, copied == "")
			if f.changed[m] = true; !m.known || f.base != nil && !f.base.known[m] {
				m.excuse(unclear, forgotten, from(m.life.From))
			}
			m.source(slots).forgetStart(p)
			m.source(heldJobs).forgetStart(p)
			for _, e := range m.sources[0].excuses {
				if e.reason == reviving {
					m.forgetReturn(e.From, p, m.source(jobs).shown)
				}
			}
		}
	})
}

// prefixed names the writer of each line of a log.
type prefixed struct {
	log  *life
	name string
}

func (p prefixed) Write(line []byte) (int, error) {
	_, err := p.log.Write(slices.Concat([]byte(p.name+": "), line))
	return len(line), err
}
