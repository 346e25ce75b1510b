// Package cli holds the commands of the lacuna program, one to a file. A command
// is a struct of flags with a Run method, which may ask for a [context.Context]
// and a *[Console].
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/alecthomas/kong"
)

// root lists the commands.
type root struct {
	// Asking.
	Query        queryCmd        `cmd:"" group:"Ask:" help:"Ask for figures, with bounds where readings are missing."`
	Now          nowCmd          `cmd:"" group:"Ask:" help:"Show the state now: the newest instant that has settled, with its bounds and age."`
	Eval         evalCmd         `cmd:"" group:"Ask:" help:"Evaluate a PromQL expression, with bounds."`
	Readings     readingsCmd     `cmd:"" group:"Ask:" help:"Print the stored readings."`
	Holes        holesCmd        `cmd:"" group:"Ask:" help:"List the gaps and unknown tails."`
	Availability availabilityCmd `cmd:"" group:"Ask:" help:"Report the shares of time that machines were reporting, off, lost and unknown."`
	Sites        sitesCmd        `cmd:"" group:"Ask:" help:"Show when each site was last heard, with its backlog, refusals and versions."`

	Agent  agentCmd  `cmd:"" group:"Collect:" help:"Publish this machine's readings, through a spool on disk."`
	Relay  relayCmd  `cmd:"" group:"Collect:" help:"Scrape a site's exporters or take its remote write or OTLP, and pass that on."`
	Import importCmd `cmd:"" group:"Collect:" help:"Load history from CSV files."`
	Copy   copyCmd   `cmd:"" group:"Collect:" help:"Copy history from a Prometheus or a VictoriaMetrics, under the relay's names."`

	Machines    machinesCmd    `cmd:"" group:"Correct:" help:"List, declare and retire machines."`
	Corrections correctionsCmd `cmd:"" group:"Correct:" help:"List the corrections of the past, and reverse voids."`

	Up        upCmd        `cmd:"" group:"Run a cluster:" help:"Run a cluster on this machine, one process a node."`
	Serve     serveCmd     `cmd:"" group:"Run a cluster:" help:"Run one node."`
	Init      initCmd      `cmd:"" group:"Run a cluster:" help:"Make a cluster's credentials."`
	Status    statusCmd    `cmd:"" group:"Run a cluster:" help:"Show the nodes, and any shard that is short of a copy."`
	Token     tokenCmd     `cmd:"" group:"Run a cluster:" help:"Create, list and revoke tokens."`
	Top       topCmd       `cmd:"" group:"Run a cluster:" help:"Show who asks how much, by token and user, and the slow questions."`
	Node      nodeCmd      `cmd:"" group:"Run a cluster:" help:"List, drain, remove and trust nodes."`
	Spread    spreadCmd    `cmd:"" group:"Run a cluster:" help:"Give a region more cells of nodes, or fewer."`
	Retention retentionCmd `cmd:"" group:"Run a cluster:" help:"Show or change how long readings are kept."`
	Upgrade   upgradeCmd   `cmd:"" group:"Run a cluster:" help:"Decide about the pauses that lacuna status says an upgrade has left unknown."`
	Clock     clockCmd     `cmd:"" group:"Run a cluster:" help:"Confirm the time after the clocks have jumped."`
	Version   versionCmd   `cmd:"" group:"Run a cluster:" help:"Print the version of this program."`

	Backup  backupCmd  `cmd:"" group:"Back up:" help:"Copy a running archive into a file, or add what has changed to a folder or a bucket."`
	Restore restoreCmd `cmd:"" group:"Back up:" help:"Load a backup into an archive of any size."`
	Backups backupsCmd `cmd:"" group:"Back up:" help:"List, verify and prune the nightly backups in a folder or a bucket."`

	Sim   simCmd   `cmd:"" group:"Test:" help:"Feed an archive from a simulated federation, and verify its answers."`
	Bench benchCmd `cmd:"" group:"Test:" help:"Measure an archive under a simulated federation's load."`
	Check checkCmd `cmd:"" group:"Test:" help:"Record real clients while nodes fail, and check the promises."`
}

// Console is a command's standard streams. Results go to Out; notes and progress go to Err.
type Console struct {
	In       io.Reader
	Out, Err io.Writer

	// Tests replace the way to the archive, a relay's socket and an agent's machine with these.
	Transport http.RoundTripper
	Listen    func(address string) (net.Listener, error)
	Machine   *Machine
	// Senders and RunCommand replace the way to those of a relay, and the shell for its rosters.
	Senders    http.RoundTripper
	RunCommand func(ctx context.Context, command string) (string, error)
}

// Exit codes.
const (
	exitFailed     = 1
	exitUsage      = 2
	exitIncomplete = 3
	exitGivenUp    = 4
)

// exitError is an error with an exit code of its own.
type exitError struct {
	error
	code int
}

// Main runs the command that args name, and returns the exit code. Ending ctx
// asks the command to stop cleanly.
func Main(ctx context.Context, args []string, console *Console) int {
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "--version" {
		args = []string{"version"}
	}
	command, err := parseFlags(ctx, &root{}, args, console)
	if command == nil && err == nil {
		return 0
	}
	if err != nil {
		fmt.Fprintf(console.Err, "lacuna: %s (see --help)\n", printableLines(err.Error()))
		return exitUsage
	}
	outliveTerminal(command.Command())
	if err := command.Run(); err != nil {
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = errors.New("interrupted")
		}
		fmt.Fprintf(console.Err, "lacuna: %s\n", printableLines(err.Error()))
		if exit := (exitError{}); errors.As(err, &exit) {
			return exit.code
		}
		return exitFailed
	}
	return 0
}

// parseFlags fills in the command that args name. It returns none if it has printed help instead.
func parseFlags(ctx context.Context, commands *root, args []string, console *Console) (*kong.Context, error) {
	helped := false
	parser := kong.Must(commands,
		kong.Name("lacuna"),
		kong.Description("A replicated monitoring archive that says what it is missing."),
		kong.Writers(console.Out, console.Err),
		kong.Exit(func(int) { helped = true }),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(console, rereadFlags(func() (*root, error) {
			again := &root{}
			_, err := parseFlags(ctx, again, args, console)
			return again, err
		})),
		pairsMapper,
	)
	all, err := withConfigFile(args)
	if err != nil {
		return nil, err
	}
	command, err := parser.Parse(all)
	if helped {
		return nil, nil
	}
	if err == nil {
		err = cmp.Or(checkRepeats(command), checkEmpty(command), chooseToken(command))
	}
	return command, err
}
