package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	period = time.Duration(sim.Period) * time.Millisecond
	// agentsEach is how many agents one process runs, so that it has descriptors for several connections each.
	agentsEach     = 5000
	agentsMemory   = "1GiB"
	agentsDistance = 40 * time.Millisecond
	// agentsLead is how long those processes get to start.
	agentsLead = 10 * time.Second
	idleFor    = 10 * time.Second
	// liveGoal is how soon all should be live again. The next period begins just then.
	liveGoal  = 5 * time.Second
	crowdRate = 500
)

// Crowd gives each machine an agent with a TLS connection of its own. It measures idle nodes, an ordinary day,
// and the return of all agents with their backlog, beside questions and a dead node.
type Crowd struct {
	Rig
	// AgentProgram defaults to the running one.
	AgentProgram string
	// Rate is the level questions a second during the return.
	Rate float64
	// Ordinary is how long the agents run before the cut, in whole periods, and Duration how long after it.
	Ordinary, Duration time.Duration
	Seed               uint64
}

// crowdRun is a Crowd under way.
type crowdRun struct {
	*Crowd
	archive *archive
	// begin is when the agents start, and back when their links return.
	begin, back time.Time

	idle, ordinary, storm use
	agents, questions     *Record
}

// use is what the nodes have used together, over some time.
type use struct {
	cores float64
	// written is in bytes a second, and fullest is the most resident bytes of any node.
	written float64
	fullest uint64
}

// Run prints the figures beside their goals. It returns how many answers were wrong.
func (c *Crowd) Run(ctx context.Context, out io.Writer) (wrong int, err error) {
	r := &crowdRun{Crowd: c}
	err = c.with(ctx, []content{fiveMetrics}, func() error {
		return c.withCopy(ctx, fiveMetrics, func(a *archive) error {
			r.archive = a
			return r.run(ctx)
		})
	})
	if err != nil {
		return 0, err
	}
	return r.agents.Wrong() + r.questions.Wrong(), r.print(out)
}

func (r *crowdRun) run(ctx context.Context) (err error) {
	if err := r.archive.secure(ctx); err != nil {
		return err
	}
	if err := waitQuiet(ctx, time.Minute, r.archive.PIDs()); err != nil {
		return err
	}
	r.begin = time.Now().Add(idleFor + agentsLead + liveGoal + period).Truncate(period).Add(-liveGoal)
	r.back = r.begin.Add(r.Ordinary + cutFor)
	fmt.Fprintf(r.Log.Notes, "the agents start at %s, and return at %s\n", r.begin.Format(time.TimeOnly), r.back.Format(time.TimeOnly))
	if r.idle, err = r.measure(ctx, r.begin.Add(-agentsLead-idleFor), idleFor); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context) error{r.runAgents, r.ask, r.direct} {
		group.Go(func() error { return part(ctx) })
	}
	return group.Wait()
}

// direct watches the nodes, and kills one.
func (r *crowdRun) direct(ctx context.Context) (err error) {
	if r.ordinary, err = r.measure(ctx, r.begin.Add(period), r.Ordinary-period); err != nil {
		return err
	}
	if err := sleep.Until(ctx, r.back.Add(-cutFor/2)); err != nil {
		return err
	}
	r.archive.victim().Kill()
	r.storm, err = r.measure(ctx, r.back, r.Duration)
	return err
}

func (r *crowdRun) measure(ctx context.Context, from time.Time, length time.Duration) (use, error) {
	if err := sleep.Until(ctx, from); err != nil || length == 0 {
		return use{}, err
	}
	var u usage
	pids := r.archive.PIDs()
	seconds, bytes := u.sample(pids), bytesWritten(pids)
	for end := from.Add(length); time.Now().Before(end); u.sample(pids) {
		if err := sleep.For(ctx, min(time.Until(end), time.Second)); err != nil {
			return use{}, err
		}
	}
	return use{(u.sample(pids) - seconds) / length.Seconds(), (bytesWritten(pids) - bytes) / length.Seconds(), u.fullest}, nil
}

// bytesWritten returns what the kernel has counted of some processes' writes to disks.
func bytesWritten(pids []int) (bytes float64) {
	for _, pid := range pids {
		if counters, err := (&process.Process{Pid: int32(pid)}).IOCounters(); err == nil {
			bytes += float64(counters.DiskWriteBytes)
		}
	}
	return bytes
}

func (r *crowdRun) ask(ctx context.Context) (err error) {
	r.questions, err = Headline{
		Archive: r.archive.config, Federation: r.archive.federation, Begin: r.back, Warmup: cutFor * 2 / 3, Duration: r.Duration,
		Rate: r.Rate, Mix: LevelMix, Seed: r.Seed, BacklogAge: r.back.Sub(r.begin), Agents: &Agents{RoundTrip: agentsDistance},
		Log: Log{Notes: io.Discard},
	}.Run(ctx)
	return err
}

// runAgents runs the agents in processes of their own, and merges their records.
func (r *crowdRun) runAgents(ctx context.Context) error {
	records := make([]Record, (r.Machines+agentsEach-1)/agentsEach)
	group, ctx := errgroup.WithContext(ctx)
	for i := range records {
		group.Go(func() error { return r.runShare(ctx, i, len(records), &records[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.agents = &records[0]
	for i := 1; i < len(records); i++ {
		if err := r.agents.Merge(&records[i]); err != nil {
			return err
		}
	}
	return nil
}

func (r *crowdRun) runShare(ctx context.Context, host, hosts int, record *Record) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	dir := filepath.Dir(r.archive.Nodes[0].Dir)
	file := filepath.Join(dir, fmt.Sprintf("agents%d.json", host))
	command := exec.CommandContext(ctx, cmp.Or(r.AgentProgram, self), "bench", "headline", "--agents", "--rate", "0", "--warmup", "0s",
		"--begin", r.begin.Format(time.RFC3339), "--ordinary", r.Ordinary.String(), "--duration", r.Duration.String(),
		"--round-trip", agentsDistance.String(), "--host", strconv.Itoa(host), "--hosts", strconv.Itoa(hosts), "--record", file,
		"--url", strings.Join(r.archive.URLs(), ","), "--ca", filepath.Join(dir, "credentials", auth.CAFile),
		"--token-file", filepath.Join(dir, "credentials", auth.AdminTokenFile))
	command.Env = append(os.Environ(), "GOMEMLIMIT="+agentsMemory)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("a process of agents has failed: %w\n%s", err, output)
	}
	encoded, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, record)
}

func (r *crowdRun) print(out io.Writer) error {
	departures := r.departures()
	if r.Rate*float64(wholeSize.Machines) < crowdRate*float64(r.Machines) {
		departures = append(departures, "a lower --rate")
	}
	var card scorecard
	add := func(key, about string, value, goal float64) {
		card.add(figure{key: key, about: about, value: value, bar: bar{goal: goal}})
	}
	of := func(class Class) waits { return r.agents.waits(period, math.MaxInt64, class) }
	share := float64(r.Nodes) / float64(wholeSize.Nodes)
	add("idle", "idle nodes, cores", r.idle.cores, 0.15*share)
	if live := of(AgentLive); len(live) > 0 {
		readings := float64(len(live)*len(r.archive.federation.Streams)) / (r.Ordinary - period).Seconds()
		add("ordinary", "an ordinary day, cores", r.ordinary.cores, 0.8*share)
		add("live_p50", "  a live write with its round trip, median, ms", live.quantile(0.5), 0)
		add("live", "  the same, p99", live.quantile(0.99), 100)
		add("written", "  bytes written to all disks for a reading", r.ordinary.written/readings, 0)
		add("memory", "  the fullest node, GiB", float64(r.ordinary.fullest)/(1<<30), 0)
	}
	add("back_p50", "the return: half are live after, s", of(AgentHeldUp).quantile(0.5)/1000, 0)
	add("back", "  all are", of(AgentHeldUp).quantile(1)/1000, liveGoal.Seconds())
	add("saved", "  every backlog is saved after, s", of(AgentBacklog).quantile(1)/1000, 10)
	add("live_after", "  later live writes, p99, ms", of(AgentLiveAfter).quantile(0.99), 250)
	add("connections", "  connections that an agent opened after its first", float64(r.agents.Dials)/float64(r.agents.Agents)-1, 3)
	add("light", "  light questions, p99, ms", r.questions.waits(0, math.MaxInt64, Light).quantile(0.99), 0)
	asked := r.questions.waits(0, math.MaxInt64, append([]Class{NewConnection}, questionClasses...)...)
	answered, _ := slices.BinarySearch(asked, math.Inf(1))
	add("slowest", "  the slowest answer, ms", asked[:answered].quantile(1), 0)
	card.add(figure{key: "unanswered", about: "  questions that failed", value: float64(len(asked) - answered), none: true})
	add("storm", "  the nodes' cores", r.storm.cores, 0)
	add("storm_memory", "  the fullest node, GiB", float64(r.storm.fullest)/(1<<30), 0)
	title := fmt.Sprintf("%sagents of %s and %g questions a second, on %d cores\n\nagents",
		r.title(departures), cmp.Or(r.AgentProgram, "this program"), r.Rate, runtime.GOMAXPROCS(0))
	if err := card.report(out, title, r.agents); err != nil {
		return err
	}
	if err := card.report(out, "questions", r.questions); err != nil {
		return err
	}
	return card.print(out, fmt.Sprintf("agents trial=%d nodes=%d", min(1, len(departures)), r.Nodes))
}
