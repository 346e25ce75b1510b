package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type benchCmd struct {
	Headline benchHeadlineCmd `cmd:"" default:"withargs" help:"Ask the mix of questions during a storm and a node's failure (the default)."`
	Full     benchFullCmd     `cmd:"" help:"Run the whole headline at full size, in 8 GiB a node, and compare it with its goals."`
	Overload benchOverloadCmd `cmd:"" help:"Ask that archive up to ten times as much as it can answer, and see it recover."`
	Agents   benchAgentsCmd   `cmd:"" help:"Give each machine of that archive an agent: an ordinary day, and the return of all from a partition."`
	Years    benchYearsCmd    `cmd:"" help:"Compare five years of history with 90 days: the heap, a start, and reports over all of it."`
	Single   benchSingleCmd   `cmd:"" help:"Ask each class of question one at a time, also with a node killed and after a restart."`
	Growth   benchGrowthCmd   `cmd:"" help:"Measure the CPU that each kind of work costs, and its spread over the nodes."`
	Peers    benchPeersCmd    `cmd:"" help:"Run other stores beside Lacuna, on the same readings and CPUs."`
	Merge    benchMergeCmd    `cmd:"" help:"Print one table from the records of several hosts."`
}

// BenchTarget is the archive that a benchmark runs against: a local cluster of
// its own, or one that `lacuna sim load` has loaded. Embed it.
type BenchTarget struct {
	Connection
	FederationFlags
	Nodes   uint8      `group:"Local cluster" help:"Start this many nodes and load the federation into them, instead of using --url."`
	CPUs    bench.CPUs `name:"cpus" placeholder:"0-23" group:"Local cluster" help:"Confine the nodes to these CPUs, and this program to the others."`
	Data    string     `type:"path" placeholder:"DIR" group:"Local cluster" help:"Keep the nodes' data here, and use it again (default: a temporary folder)."`
	Port    uint16     `default:"7800" group:"Local cluster" help:"First of the ports that the nodes take, two each; 0 for any (default: ${default})."`
	Program string     `type:"existingfile" placeholder:"FILE" group:"Local cluster" help:"The lacuna program that the nodes run (default: this one)."`
	JSON    bool       `name:"json" help:"Ask and write in JSON instead of the binary encoding."`
}

// benchArchive is a BenchTarget that is ready. local is nil unless it was started here.
type benchArchive struct {
	config     client.Config
	federation *sim.Federation
	local      *bench.Local
}

func (a benchArchive) canJudge(mixes ...bench.Mix) error {
	if a.federation.NoHolds && slices.Contains(mixes, bench.LevelMix) {
		return fmt.Errorf("%w (--mix over)", sim.ErrNoHolds)
	}
	return nil
}

// with calls run with the archive. A local one is loaded up to lag before now.
func (t *BenchTarget) with(ctx context.Context, console *Console, lag time.Duration, run func(benchArchive) error) (err error) {
	defer collectSeldom()()
	var a benchArchive
	if t.Nodes == 0 {
		if a.config, err = t.Config(); err != nil {
			return err
		}
		a.config.JSON = t.JSON
		c, err := client.New(a.config)
		if err != nil {
			return err
		}
		defer c.Close()
		if a.federation, err = sim.Discover(ctx, c); err != nil {
			return fmt.Errorf("%w; or pass --nodes 3 to start and load a cluster here", err)
		}
		return run(a)
	}
	if t.Nodes < 3 {
		return errors.New("--nodes must be at least 3, one for each replica")
	}
	if _, err := sim.New(t.federation()); err != nil {
		return err
	}
	dir := t.Data
	if dir == "" {
		if dir, err = os.MkdirTemp("", "lacuna-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	a.local, err = bench.StartLocal(ctx, localcluster.Config{Program: t.Program, Nodes: int(t.Nodes), Dir: dir, BasePort: int(t.Port)}, t.CPUs, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.local.Stop()) }()
	if err := t.CPUs.Avoid(); err != nil {
		return err
	}
	a.config = client.Config{URLs: a.local.URLs(), JSON: t.JSON}
	if a.federation, err = a.local.Populate(ctx, t.federation(), time.Now().Add(-lag).UnixMilli(), 3*time.Minute, benchLog(console)); err != nil {
		return err
	}
	return run(a)
}

func benchLog(console *Console) bench.Log {
	return bench.Log{Notes: console.Err, Bar: progressOf(console)}
}

type benchHeadlineCmd struct {
	BenchTarget
	ShareFlags
	Runs       []bench.Scenario `enum:"kill,freeze,calm,unpaced" help:"Runs to make, one after another: ${enum} (default: kill with --nodes, otherwise calm)."`
	Mix        []bench.Mix      `enum:"over,levels" help:"Kinds of question, each in a run of its own: ${enum} (default: both; over with --begin, --agents or --no-holds)."`
	Rate       float64          `default:"200" help:"Questions a second from this process (default: ${default})."`
	Duration   time.Duration    `default:"60s" help:"Length of a run (default: ${default})."`
	Warmup     time.Duration    `default:"10s" help:"How long questions are asked, unmeasured, before a run (default: ${default})."`
	Schedulers uint16           `help:"Programs that meanwhile wait for the backlog, each with one question a minute."`
	Questions  uint64           `help:"Seed of the questions (default: from the clock)."`
	Agents     bool             `group:"Agents" help:"Give each machine a client and connections of its own, as lacuna agent has."`
	Ordinary   time.Duration    `default:"60s" group:"Agents" help:"How long they run before a cut of 30 s, after which --duration begins (default: ${default})."`
	RoundTrip  time.Duration    `default:"40ms" group:"Agents" help:"Added to each round trip (default: ${default})."`
	RealSite   string           `group:"Agents" placeholder:"SITE" help:"A site of real agents that run beside them, which the questions leave out."`
	NoSources  bool             `group:"Several hosts" help:"Only ask. For a host that only feeds, pass --rate 0."`
	Begin      time.Time        `placeholder:"TIME" group:"Several hosts" help:"When the run begins, in RFC 3339: the same on every host."`
	BacklogAge time.Duration    `group:"Several hosts" help:"Flush two hours that ended this long ago, to leave later hours for another run."`
	Record     string           `type:"path" placeholder:"FILE" group:"Several hosts" help:"Write every wait of the last run here, as JSON, for lacuna bench merge."`
}

func (b *benchHeadlineCmd) Validate() error {
	switch {
	case !(b.Rate >= 0 && b.Rate <= 100_000) || b.Rate == 0 && b.NoSources:
		return errors.New("--rate must be from 0 to 100000, and above 0 with --no-sources")
	case b.Duration < time.Second || b.Warmup < 0 || b.BacklogAge < 0:
		return errors.New("--duration must be at least 1s, and --warmup and --backlog-age must not be negative")
	case b.Ordinary < 0 || b.RoundTrip < 0:
		return errors.New("--ordinary and --round-trip must not be negative")
	case b.Nodes == 0 && (slices.Contains(b.Runs, bench.Kill) || slices.Contains(b.Runs, bench.Freeze)):
		return errors.New("only a cluster started with --nodes can be killed or frozen from here; use --runs calm and fail a node yourself")
	case max(len(b.Runs), len(b.Mix)) > 1 && !b.Begin.IsZero():
		return errors.New("--begin times one run; name one in --runs, and one in --mix")
	}
	return nil
}

func (b *benchHeadlineCmd) Run(ctx context.Context, console *Console) error {
	if len(b.Runs) == 0 {
		b.Runs = []bench.Scenario{bench.Calm}
		if b.Nodes > 0 {
			b.Runs[0] = bench.Kill
		}
	}
	if len(b.Mix) == 0 {
		b.Mix = []bench.Mix{bench.OverMix, bench.LevelMix}
		if !b.Begin.IsZero() || b.Agents || b.NoHolds {
			b.Mix = b.Mix[:1]
		}
	}
	runs := len(b.Runs) * len(b.Mix)
	// Each run flushes two hours of its own, the oldest first.
	age := func(runsLeft int) time.Duration {
		return b.BacklogAge + time.Duration(runsLeft)*client.Duration(bench.Partition).Std()
	}
	return b.with(ctx, console, age(runs), func(a benchArchive) (wrong error) {
		if err := a.canJudge(b.Mix...); err != nil {
			return err
		}
		for i := range runs {
			record, err := b.runOnce(ctx, console, a, b.Runs[i/len(b.Mix)], b.Mix[i%len(b.Mix)], age(runs-1-i))
			if err != nil {
				return err
			}
			if err := saveRecord(b.Record, record); err != nil {
				return err
			}
			wrong = errors.Join(wrong, record.Print(console.Out), wrongAnswers(record))
		}
		return wrong
	})
}

func (b *benchHeadlineCmd) runOnce(
	ctx context.Context, console *Console, a benchArchive, s bench.Scenario, mix bench.Mix, age time.Duration,
) (_ *bench.Record, err error) {
	h := bench.Headline{
		Archive: a.config, Federation: a.federation, Begin: b.Begin, Warmup: b.Warmup, Duration: b.Duration, Rate: b.Rate,
		Seed: questionSeed(b.Questions) + uint64(age), BacklogAge: age, Unpaced: s == bench.Unpaced, Log: benchLog(console),
		Mix: mix, RealSite: b.RealSite, Part: b.part(), Schedulers: int(b.Schedulers),
	}
	if b.Agents {
		h.Agents = &bench.Agents{Ordinary: b.Ordinary, RoundTrip: b.RoundTrip}
		h.Duration += h.Agents.Return()
	}
	if !b.NoSources {
		if h.Sites, err = b.share(a.federation); err != nil {
			return nil, err
		}
	}
	if a.local != nil {
		return a.local.Run(ctx, h, s)
	}
	return h.Run(ctx)
}

func saveRecord(file string, record *bench.Record) error {
	if file == "" {
		return nil
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return os.WriteFile(file, encoded, 0o644)
}

func questionSeed(chosen uint64) uint64 {
	if chosen != 0 {
		return chosen
	}
	return uint64(time.Now().UnixNano())
}

func wrongAnswers(record *bench.Record) error { return wrongCount(record.Wrong()) }

type benchSingleCmd struct {
	BenchTarget
	Mix       []bench.Mix `default:"over,levels" enum:"over,levels" help:"Kinds of question, each in a table of its own (default: ${default})."`
	Each      uint16      `default:"9" help:"Questions in each class (default: ${default})."`
	Questions uint64      `help:"Seed of the questions (default: from the clock)."`
}

func (b *benchSingleCmd) Run(ctx context.Context, console *Console) error {
	return b.with(ctx, console, 0, func(a benchArchive) (wrong error) {
		if err := a.canJudge(b.Mix...); err != nil {
			return err
		}
		for _, mix := range b.Mix {
			record, err := bench.Single{
				Archive: a.config, Federation: a.federation, Local: a.local,
				Each: max(1, int(b.Each)), Mix: mix, Seed: questionSeed(b.Questions),
			}.Run(ctx, console.Out)
			if err != nil {
				return err
			}
			wrong = errors.Join(wrong, wrongAnswers(record))
		}
		return wrong
	})
}

type benchMergeCmd struct {
	Files []string `arg:"" type:"existingfile" help:"Files written with --record."`
}

func (b *benchMergeCmd) Run(console *Console) error {
	var merged *bench.Record
	for _, name := range b.Files {
		encoded, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		var record bench.Record
		if err := json.Unmarshal(encoded, &record); err != nil || record.Duration <= 0 {
			return errors.Join(fmt.Errorf("%s was not written with --record", name), err)
		}
		if merged == nil {
			merged = &record
		} else if err := merged.Merge(&record); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return errors.Join(merged.Print(console.Out), wrongAnswers(merged))
}
