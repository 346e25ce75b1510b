package cli

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Spooling holds the flags that the agent and the relay share.
type Spooling struct {
	Connection
	Site      string            `required:"" help:"The site to which the machines belong."`
	Label     map[string]string `placeholder:"NAME=VALUE" help:"A label for each machine that is declared. May be repeated."`
	Scrape    []string          `sep:"none" placeholder:"NAME=URL[,whole_replies][,ignore_stamps]" help:"A Prometheus exporter to scrape, such as node=http://127.0.0.1:9100/metrics. NAME is its job. With whole_replies, a reply counts even if it does not show where it ends. With ignore_stamps, a sample counts even if its own time is not the present. May be repeated."`
	Series    []string          `sep:"none" placeholder:"SELECTOR[,min=X][,max=X][,total_max=X][,max_series=N][,health=SERIES][,error=SERIES]" help:"Series to store with their labels, such as {__name__=~\"node_.*\"}, and the limits of each metric: on a sample, on their sum in a scrape, and on their number. The metrics are a hole while the exporter's health series is 0, or its error series is not. May be repeated."`
	Preset    []string          `sep:"none" placeholder:"NAME[{MATCHERS}]" help:"The --series that suit an exporter: node_exporter or slurm. May be repeated."`
	Spool     string            `type:"path" placeholder:"DIR" help:"Folder for unsent readings (default: under $STATE_DIRECTORY, or else ~/.local/state/lacuna)."`
	SpoolSize string            `default:"1GiB" help:"The most to keep unsent. Beyond it, an agent's oldest readings become a gap, and a relay refuses samples."`

	kernel   string
	hasTwin  func() bool
	hardware []string
	copyable bool
	board    string
	replaces bool
	names    *naming.Told
	// lingers keeps the spool forwarding after a stop, until the producer has returned.
	lingers bool
}

// checkNames refuses at once what the archive would refuse to declare.
func checkNames(site, machine string, labels map[string]string, limits map[string]spool.Limits) error {
	streams := map[string]client.Stream{}
	for metric, l := range limits {
		streams[metric] = client.Stream{Period: client.Second, Min: l.Min, Max: l.Max}
	}
	return catalog.Validate(&client.Declaration{Machines: []client.Machine{{Name: machine, Site: site, Labels: labels, Streams: streams}}})
}

func (f *Spooling) selectors() (selection.Set, error) {
	specs, err := selection.Expand(f.Preset)
	if err != nil {
		return nil, err
	}
	return selection.ParseAll(append(specs, f.Series...))
}

// spoolWhile opens the spool, and forwards what produce puts into it until either of them ends.
func (f *Spooling) spoolWhile(ctx context.Context, role string, limits map[string]spool.Limits, log *slog.Logger,
	produce func(context.Context, *spool.Spool) error) error {
	size, err := humanize.ParseBytes(f.SpoolSize)
	if err != nil || size < 1024 || size > math.MaxInt64 {
		return fmt.Errorf("--spool-size %q: give a size of at least 1KiB, such as 100MiB or 2GB", f.SpoolSize)
	}
	dir, err := f.folder(role)
	if err != nil {
		return err
	}
	cfg, err := f.Config()
	if err != nil {
		return err
	}
	cfg.Producer = true
	archive, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer archive.Close()
	host, _ := os.Hostname() // only people read it
	archive.Introduce(func(p *client.Introduction) { p.Site, p.Name, p.Version = f.Site, role+" on "+host, programVersion() })
	var unnamed string
	var reserve int64
	if role != agentRole {
		unnamed, reserve = f.unnamed(), int64(min(size/64, 256<<20)) // for the requests of open scrapes
	}
	readings, err := spool.Open(spool.Config{
		Dir: dir, Limit: int64(size), Site: f.Site, Labels: f.Label, Limits: limits, OwnMachine: role == agentRole, Log: log,
		Kernel: f.kernel, HasTwin: f.hasTwin, Hardware: f.hardware, Copyable: f.copyable, Board: f.board,
		Replaces: f.replaces, Unnamed: unnamed, Reserve: reserve, Names: f.names, KernelClock: kernelclock.System,
	})
	if err != nil {
		return err
	}
	defer readings.Close()
	waiting, _ := readings.Status()
	log.Info("opened the spool", "folder", dir, "unsent", humanize.IBytes(uint64(waiting)))
	group, ctx := errgroup.WithContext(ctx)
	forwarding, stop := ctx, func() {}
	if f.lingers {
		forwarding, stop = context.WithCancel(context.WithoutCancel(ctx))
	}
	group.Go(func() error { return readings.Forward(forwarding, archive) })
	group.Go(func() error { defer stop(); return produce(ctx, readings) })
	return group.Wait()
}

// unnamed returns the machine that stands for a relay's samples whose own is not known.
func (f *Spooling) unnamed() string { return wire.Unnamed(f.Site) }

func (f *Spooling) folder(role string) (string, error) {
	if f.Spool != "" {
		return f.Spool, nil
	}
	if dir := os.Getenv("STATE_DIRECTORY"); dir != "" {
		return filepath.Join(dir, role), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("%w: name a folder with --spool", err)
	}
	return filepath.Join(home, ".local", "state", "lacuna", role), nil
}
