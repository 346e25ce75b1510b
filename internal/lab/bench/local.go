package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// readyTimeout is how long a node of a local cluster may take to become ready.
const readyTimeout = 5 * time.Minute

// Local is a cluster on this machine that the benchmark starts, and can break.
type Local struct{ *localcluster.Cluster }

// StartLocal starts a cluster on the given CPUs, and waits until it is ready. memory may be nil.
func StartLocal(ctx context.Context, cfg localcluster.Config, cpus CPUs, memory MemoryGroups) (*Local, error) {
	cfg.Args = []string{"--retention", "forever"}
	cfg.Wrap = func(i int) []string { return append(memory.wrap(i), cpus.share(i, cfg.Nodes).Wrap()...) }
	cluster, err := localcluster.Start(cfg)
	if err != nil {
		return nil, err
	}
	l := &Local{cluster}
	if err := l.waitReady(ctx); err != nil {
		return nil, errors.Join(err, l.Stop())
	}
	return l, nil
}

func (l *Local) waitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return l.WaitReady(ctx)
}

// Populate declares a federation and loads it up to until, then waits, for so long at most, for the
// nodes to finish the work that loading left them.
func (l *Local) Populate(ctx context.Context, cfg sim.Config, until int64, patience time.Duration, log Log) (*sim.Federation, error) {
	c, err := client.New(client.Config{URLs: l.URLs()})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	f, err := sim.Establish(ctx, c, cfg)
	if err != nil {
		return nil, err
	}
	if err := f.Declare(ctx, c, f.AllSites); err != nil {
		return nil, err
	}
	if err := catchUp(ctx, c, f, sim.Part{}, until, log); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := waitQuiet(ctx, patience, l.PIDs()); err != nil {
		return nil, err
	}
	fmt.Fprintf(log.Notes, "the nodes worked for another %.0f s\n", time.Since(began).Seconds())
	return f, nil
}

// PIDs lists the nodes' processes.
func (l *Local) PIDs() []int {
	pids := make([]int, len(l.Nodes))
	for i, n := range l.Nodes {
		pids[i] = n.PID()
	}
	return pids
}

// victim is the node that faults strike.
func (l *Local) victim() *localcluster.Node { return l.Nodes[1] }

// victimsZone lists the nodes of the victim's zone, in a cluster with a zone for each replica.
func (l *Local) victimsZone() (nodes []*localcluster.Node) {
	for i := 1; i < len(l.Nodes); i += replicas {
		nodes = append(nodes, l.Nodes[i])
	}
	return nodes
}

// Restart starts nodes again, as after a crash, and returns how long the cluster took to be ready.
func (l *Local) Restart(ctx context.Context, nodes ...*localcluster.Node) (time.Duration, error) {
	for _, n := range nodes {
		n.Kill()
	}
	began := time.Now()
	for _, n := range nodes {
		if err := n.Restart(); err != nil {
			return 0, err
		}
	}
	err := l.waitReady(ctx)
	return time.Since(began), err
}

// Scenario is what happens in one run of the headline.
type Scenario string

// The scenarios. Only Unpaced does not pace the backlog, and only Kill and Freeze fail a node.
const (
	Kill    Scenario = "kill"
	Freeze  Scenario = "freeze"
	Calm    Scenario = "calm"
	Unpaced Scenario = "unpaced"
)

// Run runs the headline on the cluster, and leaves the cluster whole again.
func (l *Local) Run(ctx context.Context, h Headline, s Scenario) (*Record, error) {
	signal, fails := map[Scenario]syscall.Signal{Kill: syscall.SIGKILL, Freeze: syscall.SIGSTOP}[s]
	if fails {
		at := h.Duration / 2
		if h.Agents != nil {
			at = h.Agents.Return() + time.Second
		}
		h.Faults = []Fault{{at, func(context.Context) error { return l.victim().Signal(signal) }}}
	}
	h.Watch = func() func(*Record) { return watch(l.PIDs) }
	r, err := h.Run(ctx)
	if err != nil || !fails {
		return r, err
	}
	r.Fault = fmt.Sprintf("%s of one node in %d at %.0f s", s, len(l.Nodes), r.FaultAt.Seconds())
	if r.Ready, err = l.Restart(ctx, l.victim()); err != nil {
		return nil, err
	}
	return r, r.countSaved(ctx, h)
}

// usage is what some processes have used. One that is gone keeps its last figure.
type usage struct {
	seconds map[int]float64
	memory  uint64 // the highest sum seen
	fullest uint64 // the most that any one has held
}

// sample returns the processes' CPU seconds so far.
func (u *usage) sample(pids []int) (seconds float64) {
	if u.seconds == nil {
		u.seconds = map[int]float64{}
	}
	var memory uint64
	for _, pid := range pids {
		p := process.Process{Pid: int32(pid)}
		if times, err := p.Times(); err == nil {
			u.seconds[pid] = times.User + times.System
		}
		if info, err := p.MemoryInfo(); err == nil {
			own := info.RSS - min(mappedBytes(pid), info.RSS)
			memory, u.fullest = memory+own, max(u.fullest, own)
		}
	}
	for _, used := range u.seconds {
		seconds += used
	}
	u.memory = max(u.memory, memory)
	return seconds
}

// mappedBytes returns how much of a process's resident memory is the file cache's. Only Linux tells.
func mappedBytes(pid int) uint64 {
	p, _ := procfs.NewProc(pid)
	status, _ := p.NewStatus()
	return status.RssFile + status.RssShmem
}

// CPUSeconds returns the processor time that some processes have used.
func CPUSeconds(pids []int) float64 { return new(usage).sample(pids) }

// watch samples processes until the function that it returns is called.
func watch(pids func() []int) func(*Record) {
	var u usage
	began, before := time.Now(), u.sample(pids())
	stop := make(chan struct{})
	go func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Second / 2):
				u.sample(pids())
			}
		}
	}()
	return func(r *Record) {
		stop <- struct{}{}
		r.Cores = (u.sample(pids()) - before) / time.Since(began).Seconds()
		r.Memory, r.NodeMemory = u.memory, u.fullest
	}
}

// WaitQuiet waits, for three minutes at most, until each process has used less
// than a fifth of a core, on average, for two seconds.
func WaitQuiet(ctx context.Context, pids ...int) error { return waitQuiet(ctx, 3*time.Minute, pids) }

func waitQuiet(ctx context.Context, limit time.Duration, pids []int) error {
	const interval = 2 * time.Second
	var u usage
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); {
		before := u.sample(pids)
		if err := sleep.For(ctx, interval); err != nil {
			return err
		}
		if u.sample(pids)-before < interval.Seconds()*float64(len(pids))/5 {
			break
		}
	}
	return nil
}
