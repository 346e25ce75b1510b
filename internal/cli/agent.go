package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// agentRole names the agent's spool.
const agentRole = "agent"

type agentCmd struct {
	Spooling
	Machine        string          `help:"This machine's name (default: its host name)."`
	Period         client.Duration `default:"30s" help:"Time between readings."`
	Disk           string          `default:"/" placeholder:"DIR" help:"A folder on the file system whose free space is published (default: ${default})."`
	RunningJobs    string          `placeholder:"COMMAND" help:"A bash command that prints the number of running jobs."`
	MaxRunningJobs *float64        `placeholder:"N" help:"The most jobs that can run. Without it, holes have no upper bound."`
	QueueLength    string          `placeholder:"COMMAND" help:"A bash command that prints the number of waiting jobs."`
	MaxQueueLength *float64        `placeholder:"N" help:"The most jobs that can wait."`
	Pool           string          `placeholder:"NAME" help:"This machine comes and goes with a pool. It gets the label pool=NAME, and ends when the agent is stopped, unless systemd stops only the agent."`
	Replaces       bool            `help:"This machine takes the place of the one that had its name, which runs no more. Give it for one start, and never in an image."`
	TrustShutdowns bool            `help:"Count the machine as off while it is suspended, and from a shutdown to the next boot. Only if it is never rolled back."`
}

// Machine is what an agent finds where it runs.
type Machine struct {
	Host     agent.Host
	Kernel   string
	Hardware []string
	Copyable bool
	Board    string
	HasTwin  func() bool
	// Collectors are those that need no flag, and Command makes the others.
	Collectors []agent.Collector
	Command    func(metric, command string, most *client.Float) agent.Collector
	// Exporters, if set, takes the place of the network on the way to them.
	Exporters *http.Client
}

func (c *agentCmd) Run(ctx context.Context, console *Console) (err error) {
	if c.Period < 100*client.Millisecond {
		return errors.New("--period must be at least 100ms")
	}
	if c.Machine == "" {
		if c.Machine, err = os.Hostname(); err != nil {
			return fmt.Errorf("%w: name the machine with --machine", err)
		}
	}
	if c.Pool != "" {
		if c.Label["pool"] != "" {
			return errors.New("--pool gives the label pool: leave out that --label")
		}
		c.lingers, c.Label = true, maps.Collect(maps.All(c.Label))
		c.Label["pool"] = c.Pool
	}
	series, err := c.selectors()
	if err != nil {
		return err
	}
	if len(series) > 0 && len(c.Scrape) == 0 {
		return errors.New("say which exporter has the selected series, with --scrape NAME=URL")
	}
	adviser := selection.NewAdviser(series)
	exporters, err := exporter.All(c.Scrape, c.Machine, func(string) string { return c.Machine }, series, adviser)
	if err != nil {
		return err
	}
	machine := console.Machine
	if machine == nil {
		presence, err := agent.ShowPresence(c.Site, c.Machine)
		if err != nil {
			return err
		}
		defer presence.Close()
		machine = &Machine{Host: agent.Linux{}, Kernel: agent.Kernel(), HasTwin: presence.HasTwin, Command: agent.Command}
		if machine.Kernel != "" { // a container may see the cards of its host
			machine.Hardware, machine.Copyable = agent.Hardware()
			machine.Board = agent.Board()
		}
		if machine.Collectors, err = c.system(ctx); err != nil {
			return err
		}
	}
	for _, e := range exporters {
		e.Client = cmp.Or(machine.Exporters, e.Client)
	}
	collectors := machine.Collectors
	if c.RunningJobs != "" {
		collectors = append(collectors, machine.Command(agent.RunningJobs, c.RunningJobs, (*client.Float)(c.MaxRunningJobs)))
	}
	if c.QueueLength != "" {
		collectors = append(collectors, machine.Command(agent.QueueLength, c.QueueLength, (*client.Float)(c.MaxQueueLength)))
	}
	limits := map[string]spool.Limits{}
	var metrics []string
	for _, collector := range collectors {
		limits[collector.Metric], metrics = collector.Limits, append(metrics, collector.Metric)
	}
	if err := checkNames(c.Site, c.Machine, c.Label, limits); err != nil {
		return err
	}
	c.kernel, c.hasTwin, c.replaces = machine.Kernel, machine.HasTwin, c.Replaces
	c.hardware, c.copyable, c.board = machine.Hardware, machine.Copyable, machine.Board
	log := slog.New(slog.NewTextHandler(console.Err, nil))
	return c.spoolWhile(ctx, agentRole, limits, log, func(ctx context.Context, readings *spool.Spool) error {
		log.Info("taking readings", "machine", c.Machine, "site", c.Site, "period", c.Period, "metrics", metrics)
		exporter.KeepNames(exporters, readings)
		a := &agent.Agent{
			Machine: c.Machine, Period: c.Period, Collectors: collectors, Host: machine.Host, Spool: readings, Log: log,
			TrustShutdowns: c.TrustShutdowns, Exporters: exporters, Adviser: adviser,
		}
		a.Run(ctx)
		if c.Pool != "" && (!agent.IsService() || a.Host.ShuttingDown()) {
			a.Leave(context.WithoutCancel(ctx))
		}
		return nil
	})
}

// system returns the collectors that every agent has.
func (c *agentCmd) system(ctx context.Context) ([]agent.Collector, error) {
	dir, err := c.folder(agentRole)
	if err != nil {
		return nil, err
	}
	disk, err := agent.Disk(c.Disk, filepath.Join(dir, "mount"))
	if err != nil {
		return nil, err
	}
	processors, err := agent.Processors(ctx, c.Period.Std())
	return append(processors, disk), err
}
