package manual

import (
	"bufio"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

func TestStartingANodeOfUpAgainAsItSays(t *testing.T) {
	d := open(t, "operations.md", "reference/cluster.md")
	reserved, err := ports.Reserve(6)
	d.must(err)
	defer reserved.Close()
	up := d.command("exec " + d.quote("lacuna up") + " --port " + strconv.Itoa(reserved.First) + " 2>&1")
	pipe, err := up.StdoutPipe()
	d.must(err)
	d.must(up.Start())
	defer func() { _, _ = up.Process.Signal(syscall.SIGTERM), up.Wait() }()
	lines := bufio.NewScanner(pipe)
	expect := func(pattern string) []string {
		for lines.Scan() {
			if found := regexp.MustCompile(pattern).FindStringSubmatch(lines.Text()); found != nil {
				return found
			}
		}
		t.Fatal("up never printed " + pattern)
		return nil
	}
	first := expect(`is ready at (\S+) \(process (\d+)\)`)
	d.env["LACUNA_URL"] = first[1]
	question := d.importTwoHours("jobs", "m", newYear2020)
	before := d.run(question)

	d.run("kill -KILL " + first[2])
	expect("To start it again")
	again := d.command("exec " + expect(".* serve .*")[0])
	d.must(again.Start())
	defer func() { _, _ = again.Process.Kill(), again.Wait() }()
	d.awaitSaying(question, before)
	d.awaitSaying("lacuna status | grep -c '^n[123] *ready'", "3")
}

func TestRestartingOneNodeAtATime(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(3)
	stop := c.traffic()
	for _, n := range c.nodes {
		c.stop(n)
		c.start(n)
		c.ready(n)
	}
	stop()
	c.sound()
}

func TestUpgradingBesideADeadMember(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(4)
	c.crash(c.nodes[0])
	c.quote("remove a dead member first")
	c.step("lacuna node remove NAME", "NAME", "n1")
	stop := c.traffic()
	for _, n := range c.running() {
		c.stop(n)
		n.program = e2etest.NextRelease
		c.start(n)
		c.ready(n)
	}
	c.awaitSaying("cat real-n*.log", "switching features on")
	stop()
	c.sound()
}

func TestAddingDrainingAndRetiringNodes(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(3)
	stop := c.traffic()
	n1, n4 := c.nodes[0], c.add()
	n4.flags["--peers"] = peers(n1, n4)
	c.start(n4)
	c.shares(36, 36, 36, 36)

	c.step("lacuna node drain NAME", "NAME", "n2")
	c.shares(48, 0, 48, 48)
	c.whole()
	c.step("lacuna node activate NAME", "NAME", "n2")
	c.shares(36, 36, 36, 36)

	c.step("lacuna node remove NAME", "NAME", "n1")
	c.must(c.exit(n1))
	c.shares(48, 48, 48)
	c.fails("lacuna node remove n2", "add a node first")
	stop()
	c.sound()

	// The command lines never need to change, although they name the node that has gone.
	c.stop(c.running()...)
	c.start(c.others(n1)...)
	c.sound()

	c.wipe(n1)
	c.start(n1)
	c.shares(36, 36, 36, 36)
	c.sound()
}

func TestAddingANodeThatLeavesItsOwnEntryOut(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(3)
	c.start(c.add("--peers", peers(c.nodes[1])))
	c.shares(36, 36, 36, 36)
	c.says(c.quote("lacuna node list"), c.nodes[3].flags["--peer-listen"])
	c.sound()
}

func TestChangingANodesAddressAndZone(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(3)
	stop, n := c.traffic(), c.nodes[2]
	c.stop(n)
	n.flags["--peer-listen"], n.flags["--zone"] = c.address(), "rack9"
	n.flags["--peers"] = peers(c.nodes[0], n)
	c.start(n)
	c.members("the move is recorded", func(m []client.Member) bool { return m[2].Address == n.flags["--peer-listen"] && m[2].Zone == "rack9" })
	c.ready()
	stop()

	// The others need no change.
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.sound()
}

func TestMovingAllNodesAtOnce(t *testing.T) {
	c := open(t, "operations.md", "reference/cluster.md").found(3)
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		n.flags["--peer-listen"], n.flags["--listen"] = c.address(), c.address()
	}
	for _, n := range c.nodes {
		n.flags["--peers"] = peers(c.nodes...)
	}
	c.start(c.nodes...)
	c.sound()
}

func TestRehearsingOnACopy(t *testing.T) {
	d := open(t, "operations.md", "reference/cluster.md")
	real, trial := d.found(3), d.plan("trial", 3)
	real.stop(real.nodes...)
	for i, n := range real.nodes {
		d.run("cp -a " + n.Dir + " " + trial.nodes[i].Dir)
	}
	d.run("cp -a real-n1 stray-n1")
	real.start(real.nodes...)
	trial.origin = real.origin
	trial.rounds.Store(real.rounds.Load())
	stop := real.traffic()

	trial.start(trial.nodes...)
	trial.sound()
	d.run("lacuna machines retire m01 --yes; lacuna retention set 1d --yes")
	trial.stop(trial.nodes...)
	trial.wipe(trial.nodes...)

	// A copy that is pointed at a real node exits, since its original is running.
	stray := d.plan("stray", 1)
	stray.nodes[0].flags["--peers"] = peers(stray.nodes[0], real.nodes[1], real.nodes[2])
	stray.start(stray.nodes...)
	if stray.exit(stray.nodes[0]) == nil {
		t.Error("the copy has exited with status 0")
	}

	stop()
	real.point()
	d.says("lacuna retention", "90d")
	if listing := d.run("lacuna machines --format json"); strings.Contains(listing, "extra") || strings.Contains(listing, `"end"`) {
		t.Errorf("the real cluster has taken over what was done in the trial: %s", listing)
	}
	real.sound()
}
