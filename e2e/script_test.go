package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// world is the state of one script.
type world struct {
	t       testing.TB
	ts      *testscript.TestScript
	cluster *nodetest.Cluster
	admin   client.Config
}

type command func(w *world, args []string) error

var commands = map[string]command{
	"cluster": (*world).startCluster,
	"down":    eachNode((*nodetest.Cluster).Stop),
	"up":      eachNode((*nodetest.Cluster).Start),
	"wipe":    eachNode((*nodetest.Cluster).Wipe),
	"isolate": eachNode((*nodetest.Cluster).Isolate),
	"heal":    func(w *world, _ []string) error { w.cluster.Heal(); return nil },
	"ready":   func(w *world, _ []string) error { w.cluster.WaitReady(); return nil },
	"copydisk": func(w *world, args []string) error {
		return os.CopyFS(w.ts.MkAbs(args[0]+".copy"), os.DirFS(w.cluster.Config(index(args[0])).Dir))
	},
	"olddisk": func(w *world, args []string) error {
		w.cluster.Wipe(index(args[0]))
		return os.CopyFS(w.cluster.Config(index(args[0])).Dir, os.DirFS(w.ts.MkAbs(args[0]+".copy")))
	},
	"declare":  (*world).declare,
	"write":    (*world).write,
	"mark":     (*world).mark,
	"ask":      (*world).ask,
	"confined": (*world).confined,
	"token":    (*world).token,
	"http":     (*world).http,
	"lacuna":   (*world).lacuna,
}

func TestScripts(t *testing.T) {
	cmds := map[string]func(*testscript.TestScript, bool, []string){"eventually": adapt(eventually)}
	for name, c := range commands {
		cmds[name] = adapt(c)
	}
	testscript.Run(t, testscript.Params{Dir: "scripts", Cmds: cmds, Setup: func(env *testscript.Env) error {
		env.Values["world"] = &world{t: env.T().(testing.TB)}
		for m := range 11 {
			env.Setenv(fmt.Sprint("T", m), fmt.Sprint(minute(int64(m))))
		}
		env.Setenv("NOW", fmt.Sprint(time.Now().Truncate(time.Minute).UnixMilli()))
		return nil
	}})
}

// adapt prints a command's error, and fails the script unless that was expected.
func adapt(c command) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, mustFail bool, args []string) {
		w := ts.Value("world").(*world)
		w.ts = ts
		err := c(w, args)
		if err != nil {
			fmt.Fprintln(ts.Stderr(), err)
		}
		if mustFail != (err != nil) {
			ts.Fatalf("expected failure: %v; got: %v", mustFail, err)
		}
	}
}

func eventually(w *world, args []string) error {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err := commands[args[0]](w, args[1:]); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func index(node string) int { return int(number(strings.TrimPrefix(node, "n"))) - 1 }

func number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		panic(err) // the script is wrong
	}
	return n
}

func eachNode(do func(*nodetest.Cluster, int)) command {
	return func(w *world, nodes []string) error {
		for _, name := range nodes {
			do(w.cluster, index(name))
		}
		return nil
	}
}

func (w *world) startCluster(args []string) error {
	var options []nodetest.Option
	for _, arg := range args[1:] {
		if arg == "secured" {
			var secured nodetest.Option
			secured, w.admin = nodetest.Secured(w.t)
			w.ts.Setenv("TOKEN", w.admin.Token)
			options = append(options, secured)
			continue
		}
		retention, err := client.ParseDuration(strings.TrimPrefix(arg, "retention="))
		if err != nil {
			return err
		}
		options = append(options, func(cfg *node.Config) { cfg.Retention = retention.Std() })
	}
	w.cluster = nodetest.Start(w.t, int(number(args[0])), options...)
	return nil
}

func (w *world) lacuna(args []string) error {
	args = append(args, "--url", strings.Join(w.cluster.URLs(), ","))
	if code := cli.Main(w.t.Context(), args, &cli.Console{Out: w.ts.Stdout(), Err: w.ts.Stderr()}); code != 0 {
		return fmt.Errorf("exit code %d", code)
	}
	return nil
}
