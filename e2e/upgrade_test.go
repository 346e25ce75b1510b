package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	earlierProgram = flag.String("upgrade-from", "", "an earlier lacuna, from which a loaded cluster is upgraded")
	stopAll        = flag.Bool("stop-all", false, "the changelog asks for a stop of all nodes in that upgrade")
	changedKind    = flag.String("changed", "", "a kind of recorded request whose reply the changelog changes")
)

// nextRelease is the name under which the test binary claims one more set of features.
const nextRelease = "lacuna-next"

func TestAnUpgradeFromAnEarlierProgram(t *testing.T) {
	u := beginUpgrade(t, needEarlierProgram(t))
	if *stopAll {
		// An operator who rolls all the same is told what to do, and the other nodes carry on.
		u.restart(u.Nodes[0], os.Args[0])
		waittest.Eventually(t, "the new node says why it waits", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err := u.Nodes[0].WaitReady(ctx)
			return err != nil && strings.Contains(err.Error(), "stop all nodes")
		})
		u.carryOn()
		must(t, u.Stop())
		u.stoppedAt = u.recorded()
		for _, n := range u.Nodes {
			u.restart(n, os.Args[0])
		}
		must(t, u.WaitReady(t.Context()))
	} else {
		for _, n := range u.Nodes {
			u.roll(n, os.Args[0])
		}
	}
	u.finish(*changedKind)

	// This program's own check judges the changed replies, and what the earlier one cannot ask.
	u.program, u.record = os.Args[0], u.record+".later"
	u.beginCheck()
	u.finish("")
}

func TestAnUpgradeRollsAndThenSwitchesFeaturesOn(t *testing.T) {
	self, err := os.Executable()
	must(t, err)
	next := filepath.Join(t.TempDir(), nextRelease)
	must(t, os.Symlink(self, next))
	u := beginUpgrade(t, self)
	switchedOn := func() bool {
		return slices.ContainsFunc(u.Nodes, func(n *localcluster.Node) bool {
			return logHas(t, n, "switching features on")
		})
	}
	u.roll(u.Nodes[0], next)
	u.roll(u.Nodes[1], next)
	u.roll(u.Nodes[0], self) // until the last node has it, any may go back
	u.roll(u.Nodes[2], next)
	if switchedOn() {
		t.Fatal("features were switched on while a node lacked them")
	}
	u.roll(u.Nodes[0], next)
	waittest.Eventually(t, "the features are switched on", switchedOn)
	u.finish("")

	u.restart(u.Nodes[1], self)
	if err := u.Nodes[1].WaitReady(t.Context()); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("the older program on an upgraded folder: %v", err)
	}
}

// upgrade is a cluster that an earlier program has loaded, and that its lacuna check goes on working and judging.
type upgrade struct {
	*localcluster.Cluster
	t       *testing.T
	program string // that loads and checks
	loaded  model.Span
	before  contents
	record  string
	check   *exec.Cmd
	// stoppedAt is the size of the record when all nodes had stopped. Only later replies can have changed.
	stoppedAt int64
}

func beginUpgrade(t *testing.T, earlier string) *upgrade {
	u := loadedBy(t, earlier)
	u.beginCheck()
	return u
}

func loadedBy(t *testing.T, earlier string) *upgrade {
	cluster, err := localcluster.Start(localcluster.Config{Program: earlier, Nodes: 3, Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Stop()) })
	must(t, cluster.WaitReady(t.Context()))
	today := model.Floor(time.Now().UnixMilli(), model.Day)
	u := &upgrade{Cluster: cluster, t: t, program: earlier, record: filepath.Join(t.TempDir(), "record.jsonl"),
		loaded: model.Span{From: today - 2*model.Day, To: today}}
	u.run("sim", "load", "--machines", "24", "--sites", "6", "--days", "2", "--gaps-per-week", "100")
	if u.before = u.contents(); u.before.Readings.Stored == 0 || u.before.Readings.Complete {
		t.Fatal("the load should leave readings and holes")
	}
	return u
}

func (u *upgrade) beginCheck() {
	check := u.command("check", "run", u.record, "--for", "10m", "--sites", "12", "--rate", "60")
	must(u.t, check.Start())
	u.t.Cleanup(func() { _ = check.Process.Kill() }) // fails if it has ended
	u.check = check
	u.carryOn()
}

func (u *upgrade) command(args ...string) *exec.Cmd {
	cmd := exec.Command(u.program, args...)
	cmd.Env = append(os.Environ(), "LACUNA_URL="+strings.Join(u.URLs(), ","))
	cmd.Stdout = new(bytes.Buffer)
	cmd.Stderr = cmd.Stdout
	return cmd
}

func (u *upgrade) run(args ...string) {
	cmd := u.command(args...)
	if err := cmd.Run(); err != nil {
		u.t.Fatalf("%v: %v\n%s", args, err, cmd.Stdout)
	}
}

func (u *upgrade) client() *client.Client {
	c, err := client.New(client.Config{URLs: u.URLs()})
	must(u.t, err)
	u.t.Cleanup(c.Close)
	return c
}

// contents leaves out the machines and the inventory's version, since the check declares more.
func (u *upgrade) contents() contents {
	c := contentsOf(u.t, u.client(), "load", u.loaded)
	c.Machines, c.Readings.Inventory = nil, 0
	return c
}

func (u *upgrade) recorded() int64 {
	if info, err := os.Stat(u.record); err == nil {
		return info.Size()
	}
	return 0
}

// carryOn waits until the check has recorded more, and compares what was loaded.
func (u *upgrade) carryOn() {
	before := u.recorded()
	waittest.Eventually(u.t, "the record grows", func() bool { return u.recorded() > before })
	u.before.check(u.t, "during the upgrade", u.contents())
}

func (u *upgrade) restart(n *localcluster.Node, program string) {
	must(u.t, n.Stop())
	n.Command[0] = program
	must(u.t, n.Restart())
}

func (u *upgrade) roll(n *localcluster.Node, program string) {
	u.restart(n, program)
	must(u.t, u.WaitReady(u.t.Context()))
	u.carryOn()
}

// finish ends the check, and has it judge all but the upgraded nodes' answers to one kind of request.
func (u *upgrade) finish(unjudged string) {
	u.before.checkThroughConversion(u.t, u.client(), u.contents)
	u.carryOn()
	must(u.t, u.check.Process.Signal(syscall.SIGTERM))
	if err := u.check.Wait(); err != nil {
		u.t.Fatalf("%v\n%s", err, u.check.Stdout)
	}
	record, err := os.ReadFile(u.record)
	must(u.t, err)
	var lines [][]byte
	var read int64
	for line := range bytes.Lines(record) {
		var e struct {
			Kind   string
			Status int
		}
		must(u.t, json.Unmarshal(line, &e))
		if read += int64(len(line)); read <= u.stoppedAt || e.Kind != unjudged || e.Status != http.StatusOK {
			lines = append(lines, line)
		}
	}
	verify := func(program string, lines [][]byte) {
		must(u.t, os.WriteFile(u.record, slices.Concat(lines...), 0o600))
		checker := *u
		checker.program = program
		checker.run("check", "verify", u.record)
	}
	if u.program == *earlierProgram {
		// Earlier nodes refuse a level just after the horizon even for sources that had not begun, and later ones answer it.
		// Each check expects its own program's reply. So the earlier judges those refusals, this one those answers, and both the rest.
		verify(os.Args[0], withoutLevelsAtTheHorizon(u.t, lines, http.StatusUnprocessableEntity))
		lines = withoutLevelsAtTheHorizon(u.t, lines, http.StatusOK)
	}
	verify(u.program, lines)
	u.before.check(u.t, "after the upgrade", u.contents())
}

// withoutLevelsAtTheHorizon leaves out the replies of a status to questions about a level that begin just after the oldest day does.
func withoutLevelsAtTheHorizon(t *testing.T, lines [][]byte, status int) [][]byte {
	const longestReach = 6 * model.Hour
	var horizons []int64
	return slices.DeleteFunc(slices.Clone(lines), func(line []byte) bool {
		var e struct {
			Status  int
			Cluster *client.Cluster
			Query   *client.Query
		}
		if must(t, json.Unmarshal(line, &e)); e.Cluster != nil {
			horizons = append(horizons, e.Cluster.Horizon)
		}
		return e.Status == status && e.Query != nil && e.Query.Then != "" &&
			slices.ContainsFunc(horizons, func(h int64) bool { return h <= e.Query.From && e.Query.From < h+longestReach })
	})
}

func logHas(t *testing.T, n *localcluster.Node, text string) bool {
	log, err := os.ReadFile(n.Log)
	must(t, err)
	return bytes.Contains(log, []byte(text))
}
