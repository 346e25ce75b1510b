package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/drive"
	"github.com/lacuna-archive/lacuna/internal/lab/check/judge"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
)

type checkCmd struct {
	Run    checkRunCmd    `cmd:"" help:"Write and ask through every node, and record it all. What is written stays, so use an archive that is for testing."`
	Verify checkVerifyCmd `cmd:"" help:"Check a record against each promise."`
}

type checkRunCmd struct {
	Connection
	Record string            `arg:"" help:"The file to write, which must not exist."`
	For    time.Duration     `default:"1m" help:"How long to run. An interrupt ends the run early, and leaves a whole record."`
	Names  []string          `placeholder:"NAME" help:"The nodes' names, in the order of --url (default: n1,n2,…)."`
	Sites  int               `default:"96" help:"How many sites to feed. More sites reach more shards; the verdict says how many."`
	Rate   int               `default:"100" help:"Writes a second, and about as many questions."`
	Settle time.Duration     `default:"2m" help:"How long to wait at the end for what is outstanding."`
	Relay  string            `placeholder:"URL" help:"Also feed this remote-write URL, of a relay run with --metric check_relayed --interval 1s."`
	Agent  map[string]string `placeholder:"MACHINE=FILE" help:"Also follow an agent run with --running-jobs 'date +%s%3N | tee -a FILE'."`

	RestoreTo []string `placeholder:"URL" help:"Also make backups, and restore them in the end into this empty archive, which takes the same credentials."`
}

func (c *checkRunCmd) Run(ctx context.Context, console *Console) error {
	if c.Sites < 1 || c.Sites > 10_000 || c.Rate < 1 || c.Rate > 10_000 {
		return errors.New("--sites and --rate must be from 1 to 10000")
	}
	cfg, err := c.Config()
	if err != nil {
		return err
	}
	if c.Names == nil {
		for i := range c.URL {
			c.Names = append(c.Names, localcluster.Name(i))
		}
	}
	file, err := os.OpenFile(c.Record, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	run := drive.Config{
		Client: cfg, Names: c.Names, Sites: c.Sites, Rate: c.Rate, Settle: c.Settle, Relay: c.Relay, Agents: c.Agent,
	}
	if c.RestoreTo != nil {
		run.RestoreTo = new(cfg)
		run.RestoreTo.URLs = c.RestoreTo
	}
	err = drive.Run(ctx, run, file)
	if info, statErr := file.Stat(); statErr == nil && info.Size() == 0 {
		return errors.Join(err, file.Close(), os.Remove(c.Record))
	}
	fmt.Fprintf(console.Err, "Next: lacuna check verify %s\n", printable(c.Record))
	return errors.Join(err, file.Close())
}

type checkVerifyCmd struct {
	Record    *os.File        `arg:"" help:"A file that lacuna check run wrote."`
	Faults    *os.File        `placeholder:"FILE" help:"What was done to the cluster, a line each: a time, a name, and any nodes that were cut off."`
	Retention client.Duration `default:"4d" placeholder:"DURATION" help:"The nodes' --retention at the end of the run, to check that nothing expired early. The default, ${default}, is the least that a run allows."`
	Examples  uint16          `default:"5" help:"How many violations of each promise to spell out."`
}

func (c *checkVerifyCmd) Run(console *Console) error {
	defer c.Record.Close()
	var faults []judge.Fault
	if c.Faults != nil {
		defer c.Faults.Close()
		var err error
		if faults, err = judge.ReadFaults(c.Faults); err != nil {
			return fmt.Errorf("--faults: %w", err)
		}
	}
	events, err := record.Read(c.Record)
	if err != nil {
		return err
	}
	verdict := judge.Judge(events, faults, time.Duration(c.Retention)*time.Millisecond)
	fmt.Fprint(console.Out, printableLines(verdict.Text(int(c.Examples))))
	if n := len(verdict.Violations); n > 0 {
		return fmt.Errorf("the record shows %d violations", n)
	}
	return nil
}
