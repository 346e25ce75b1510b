package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type simCmd struct {
	Load   simLoadCmd   `cmd:"" help:"Declare a simulated federation and load its history at full speed."`
	Live   simLiveCmd   `cmd:"" help:"Feed the archive's federation as time passes, with flapping links."`
	Agents simAgentsCmd `cmd:"" help:"Run a client for each machine, as lacuna agent does from its first start on."`
	Verify simVerifyCmd `cmd:"" help:"Ask a question, and compare the whole answer with the truth."`
}

// FederationFlags describe a simulated federation. Embed them.
type FederationFlags struct {
	Seed        uint64       `default:"1" group:"Federation" help:"Determines every reading and every loss (default: ${default})."`
	Machines    int          `default:"4000" group:"Federation" help:"Number of machines (default: ${default})."`
	Sites       int          `group:"Federation" help:"Number of sites (default: one for every 133 machines)."`
	Grids       int          `default:"1" group:"Federation" help:"Divide the machines into this many parts of the same shape. No question of a benchmark spans two (default: ${default})."`
	Metrics     []sim.Metric `default:"running_jobs,free_cpus,queue_length,load,disk_free" group:"Federation" help:"Metrics that each machine publishes (default: ${default})."`
	Days        uint16       `default:"7" group:"Federation" help:"Whole days of history before today (default: ${default})."`
	OtherDays   uint16       `group:"Federation" help:"The same for all but the first metric, if fewer."`
	GapsPerWeek float64      `default:"24.7" group:"Federation" help:"Gaps that a source has in a week, on average (default: ${default})."`
	NoHolds     bool         `group:"Federation" help:"Declare no holds. Only questions that use over can then be judged."`
}

func (f *FederationFlags) federation() sim.Config {
	cfg := sim.Config{Seed: f.Seed, Machines: f.Machines, Sites: f.Sites, Grids: f.Grids, GapsPerWeek: f.GapsPerWeek}
	cfg.NoHolds = f.NoHolds
	for i, metric := range f.Metrics {
		days := f.Days
		if i > 0 && f.OtherDays > 0 {
			days = min(days, f.OtherDays)
		}
		cfg.Streams = append(cfg.Streams, sim.Stream{Metric: metric, Start: (time.Now().UnixMilli()/sim.Day - int64(days)) * sim.Day})
	}
	return cfg
}

// ShareFlags split a federation over hosts. Embed them.
type ShareFlags struct {
	Host  int `group:"Federation" help:"Which of --hosts this is, from 0."`
	Hosts int `default:"1" group:"Federation" help:"Number of hosts that share the sites, or the machines if there are more hosts than sites."`
}

func (s *ShareFlags) share(f *sim.Federation) ([]*sim.Site, error) {
	if s.Host < 0 || s.Host >= s.Hosts || s.Hosts > f.Machines {
		return nil, fmt.Errorf("host %d of %d cannot share %d machines: "+
			"count --host from 0, and give each host at least one", s.Host, s.Hosts, f.Machines)
	}
	return f.Share(s.Host, s.Hosts), nil
}

func (s *ShareFlags) part() sim.Part { return sim.Part{Host: s.Host, Hosts: s.Hosts} }

// progressOf returns where to draw a progress bar: nowhere, unless a person is watching.
func progressOf(console *Console) io.Writer {
	if isTerminal(console.Err) {
		return console.Err
	}
	return io.Discard
}

// parseTimes reads the flags --from and --to.
func parseTimes(from, to string) (fromMs, toMs int64, err error) {
	now := time.Now()
	fromMs, errFrom := client.ParseTime(from, now)
	toMs, errTo := client.ParseTime(to, now)
	return fromMs, toMs, errors.Join(errFrom, errTo)
}

type simLoadCmd struct {
	Connection
	FederationFlags
	ShareFlags
	From    string    `default:"0" help:"Load from this time (default: the beginning)."`
	To      string    `default:"now" help:"Load up to this time. Before a benchmark, use now-2h (default: ${default})."`
	Order   sim.Order `default:"forwards" enum:"forwards,backwards,random" help:"Order of the days, and of the runs in each write: ${enum}."`
	Lost    bool      `help:"Send only the readings that are otherwise lost, which fills the gaps. Answers can no longer be verified afterwards."`
	Writers uint16    `default:"32" help:"Writes in flight (default: ${default})."`
	JSON    bool      `name:"json" help:"Write JSON instead of the binary encoding."`
}

func (l *simLoadCmd) Run(ctx context.Context, console *Console) error {
	from, to, err := parseTimes(l.From, l.To)
	if err != nil {
		return err
	}
	cfg, err := l.Config()
	if err != nil {
		return err
	}
	cfg.JSON = l.JSON
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := sim.Establish(ctx, c, l.federation())
	if err != nil {
		return err
	}
	sites, err := l.share(f)
	if err != nil {
		return err
	}
	if err := f.Declare(ctx, c, sites); err != nil {
		return err
	}
	from, to = max(from, f.Start), min(to, time.Now().UnixMilli())
	sent, err := f.Load(ctx, sim.History{
		From: from, To: to, Sites: sites, Order: l.Order,
		Unruly: !l.Lost, Lost: l.Lost, Writers: int(l.Writers), Progress: progressOf(console),
	}, sim.ClientSink(c).Patiently)
	if err == nil && !l.Lost {
		err = f.LeaveReceipt(ctx, c, l.part(), from, to)
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "saved %s\n", sent)
	return err
}

type simLiveCmd struct {
	Connection
	ShareFlags
	Pace uint16 `default:"20" help:"How many times faster than it was taken a backlog is sent (default: ${default})."`
}

// Run sends, as backlog, whatever was taken since the archive was last fed.
// Running it after a pause is therefore a reconnection storm.
func (l *simLiveCmd) Run(ctx context.Context, console *Console) error {
	c, err := l.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := sim.Discover(ctx, c)
	if err != nil {
		return err
	}
	sites, err := l.share(f)
	if err != nil {
		return err
	}
	frontier, err := f.Unsent(ctx, c, sites, time.Now().UnixMilli())
	if err != nil {
		return err
	}
	now := time.Now()
	fmt.Fprintf(console.Err, "feeding %d machines at %d sites, with a backlog of %s, until interrupted\n",
		len(sim.MachinesOf(sites)), len(sites), now.Sub(time.UnixMilli(frontier)).Round(time.Minute))
	err = f.Run(ctx, sim.Feed{Sites: sites, From: now, OwedFrom: frontier, OwedTo: now.UnixMilli(), Pace: int64(l.Pace), Send: sim.Persistently(c)})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

type simVerifyCmd struct {
	Connection
	Metric string          `arg:"" help:"The metric to ask about."`
	From   string          `default:"now-7d" help:"Start of the range (default: ${default})."`
	To     string          `default:"now" help:"End of the range (default: ${default})."`
	Step   client.Duration `help:"Width of a bucket (default: one bucket)."`
	Match  string          `help:"Label matchers."`
	By     []string        `help:"Labels to group by."`
	Then   string          `help:"How to reduce a group's level over a bucket (default: avg)."`
	Over   string          `help:"Instead of --then: how to reduce each source's readings in a bucket."`
	Across string          `help:"How to reduce the sources of a group (default: sum)."`
	Detail string          `help:"sources, holes or summary (default: sources)."`
}

func (v *simVerifyCmd) Run(ctx context.Context, console *Console) (err error) {
	q := client.Query{
		Metric: v.Metric, Step: v.Step, Match: v.Match, By: v.By,
		Then: v.Then, Over: v.Over, Across: v.Across, Detail: v.Detail,
	}
	if q.From, q.To, err = parseTimes(v.From, v.To); err != nil {
		return err
	}
	c, err := v.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := sim.Discover(ctx, c)
	if err != nil {
		return err
	}
	if q.Over == "" && f.NoHolds {
		return sim.ErrNoHolds
	}
	settled, err := f.Settled(ctx, c)
	if err != nil {
		return err
	}
	began := time.Now()
	answer, err := c.Query(ctx, q)
	if err != nil {
		return err
	}
	took := time.Since(began)
	sample, err := f.Sample(q, answer, math.MaxInt, rand.New(rand.NewPCG(0, 0)))
	if err != nil {
		return fmt.Errorf("the answer contradicts itself: %w", err)
	}
	checked, err := f.Verify(sample, &sim.Oracle{Settled: settled}, math.MaxInt64)
	if err != nil {
		return fmt.Errorf("the answer is wrong: %w", err)
	}
	_, err = fmt.Fprintf(console.Out, "answered in %s, with %d readings stored and %d missing; the totals, %d cells and %d sources agree with the truth\n",
		took.Round(time.Millisecond/10), answer.Stored, answer.Missing, checked.Cells, checked.Reports)
	return err
}
