package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

type upCmd struct {
	Nodes     int      `default:"3" help:"Number of nodes, from 3 to 100 (default: ${default})."`
	Data      string   `default:"lacuna-data" placeholder:"DIR" help:"Folder for the nodes' data and logs, kept from one run to the next (default: ${default})."`
	Port      int      `default:"7700" help:"First port. The nodes take one each for clients, then one each for peers (default: ${default})."`
	Retention string   `help:"How long a new cluster keeps readings, such as 90d (default: forever). Later it can only lengthen that."`
	AllowUser []string `placeholder:"USER" help:"The users who may read and write besides this one and root, or all."`
	TrustDisk bool     `help:"For this start, vouch that no later copy of the folder is to be had. On an older copy, this gives up what was saved since."`
	Demo      bool     `help:"Feed the cluster from a simulated federation whose links flap."`
}

// demoPage shows a site whose link goes down and comes back every few minutes.
var demoPage = url.Values{"metric": {"running_jobs"}, "match": {`site="` + sim.DemoSite + `"`}, "from": {"now-15m"}}

// Validate is called by the flag parser.
func (c *upCmd) Validate() error {
	if c.Nodes < 3 || c.Nodes > 100 {
		return fmt.Errorf("--nodes must be from 3 to 100, not %d: every reading is kept on three", c.Nodes)
	}
	if c.Port < 1 || c.Port+2*c.Nodes > 1<<16 {
		return fmt.Errorf("--port must be from 1 to %d", 1<<16-2*c.Nodes)
	}
	return new(retention).UnmarshalText([]byte(cmp.Or(c.Retention, "forever")))
}

// retentionArgs leaves the retention of a cluster that has run before alone, unless the flag is given.
func (c *upCmd) retentionArgs() []string {
	if _, err := os.Stat(filepath.Join(c.Data, localcluster.Name(0), "replica")); err == nil && c.Retention == "" {
		return nil
	}
	return []string{"--retention", cmp.Or(c.Retention, "forever")}
}

// Run runs the cluster until ctx ends or every node has gone.
func (c *upCmd) Run(ctx context.Context, console *Console) error {
	if err := c.checkData(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go stopWithGoRun(ctx, stop)
	args := c.retentionArgs()
	if err := localuser.Check(c.AllowUser); err != nil {
		return err
	}
	for _, name := range c.AllowUser {
		args = append(args, "--allow-user="+name)
	}
	if c.TrustDisk {
		args = append(args, "--trust-disk")
	}
	cluster, err := localcluster.Start(localcluster.Config{
		Nodes: c.Nodes, Dir: c.Data, BasePort: c.Port, Args: args,
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "Starting %d nodes, with data and logs in %s\n", c.Nodes, printable(c.Data))
	if err = c.attend(ctx, console, cluster); ctx.Err() != nil {
		err = nil
	}
	fmt.Fprintln(console.Err, "Stopping the nodes")
	return errors.Join(err, cluster.Stop())
}

// checkData refuses a folder that a cluster of another size has left.
func (c *upCmd) checkData() error {
	founded := 0
	for {
		if _, err := os.Stat(filepath.Join(c.Data, localcluster.Name(founded)+".log")); err != nil {
			break
		}
		founded++
	}
	if founded != 0 && founded != c.Nodes {
		return fmt.Errorf("%s holds a cluster of %d nodes: use --nodes %d, or another --data", c.Data, founded, founded)
	}
	return nil
}

func (c *upCmd) attend(ctx context.Context, console *Console, cluster *localcluster.Cluster) error {
	if err := awaitNodes(ctx, console, cluster); err != nil {
		return err
	}
	exited := make(chan *localcluster.Node, c.Nodes)
	for _, n := range cluster.Nodes {
		fmt.Fprintf(console.Out, "%s is ready at %s (process %d)\n", n.Name, n.URL, n.PID())
		go func() {
			<-n.Exited()
			exited <- n
		}()
	}
	ctx, stopDemo := context.WithCancel(ctx)
	defer stopDemo()
	demo := make(chan error, 1)
	if c.Demo {
		go func() {
			demo <- sim.Demo(ctx, cluster.URLs(), progressOf(console), func() {
				c.suggest(console, cluster, "query running_jobs --by site --from now-1h --step 30m", "/?"+demoPage.Encode())
			})
		}()
	} else {
		c.suggest(console, cluster, "status", "")
	}
	for range c.Nodes {
		select {
		case <-ctx.Done():
			return nil
		case err := <-demo:
			return fmt.Errorf("the simulated federation has stopped: %w", err)
		case n := <-exited:
			fmt.Fprintf(console.Err, "%s has exited; its log is %s. The others carry on. To start it again:\n  %s\n",
				n.Name, printable(n.Log), printable(shellWords(n.Command)))
		}
	}
	return errors.New("every node has exited")
}

// awaitNodes waits until the nodes are ready, and says now and then what they wait for.
func awaitNodes(ctx context.Context, console *Console, cluster *localcluster.Cluster) error {
	for {
		patience, cancel := context.WithTimeout(ctx, 15*time.Second)
		err := cluster.WaitReady(patience)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		fmt.Fprintln(console.Err, printableLines(err.Error()))
	}
}

func (c *upCmd) suggest(console *Console, cluster *localcluster.Cluster, command, page string) {
	program := shellWords(os.Args[:1])
	if underGoRun() {
		program = "go run ./cmd/lacuna"
	}
	if c.Port != 7700 {
		command += " --url " + cluster.Nodes[0].URL
	}
	fmt.Fprintf(console.Out, "\nIn another terminal, try:\n  %s %s\nOr open in a browser:\n  %s\nCtrl-C stops the cluster.\n",
		printable(program), command, cluster.Nodes[0].URL+page)
}

// shellWords spells a command line so that a POSIX shell reads it back.
func shellWords(words []string) string {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./:=,"
	quoted := make([]string, len(words))
	for i, word := range words {
		if quoted[i] = word; word == "" || strings.Trim(word, plain) != "" {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

func underGoRun() bool {
	parent, err := process.NewProcess(int32(os.Getppid()))
	if err != nil {
		return false
	}
	name, _ := parent.Name()
	return name == "go"
}

// stopWithGoRun calls stop when the "go run" that started this program dies,
// because it does not pass on the signal that killed it.
func stopWithGoRun(ctx context.Context, stop func()) {
	parent := os.Getppid()
	if !underGoRun() {
		return
	}
	for ctx.Err() == nil && os.Getppid() == parent {
		time.Sleep(100 * time.Millisecond)
	}
	stop()
}
