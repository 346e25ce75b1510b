package manual

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

// patience allows for the manual's longest wait, of 40 seconds, on a busy machine.
const patience = 2 * time.Minute

// cluster is some nodes, and the readings that they have acknowledged.
type cluster struct {
	*desk
	*history
	name  string
	nodes []*node
}

// node has the flags of its usual command line.
type node struct {
	*localcluster.Node
	flags   map[string]string
	program string
	started bool
}

func (n *node) entry() string { return n.Name + "=" + n.flags["--peer-listen"] }

func (n *node) running() bool {
	if !n.started {
		return false
	}
	select {
	case <-n.Exited():
		return false
	default:
		return true
	}
}

func peers(nodes ...*node) string {
	var entries []string
	for _, n := range nodes {
		entries = append(entries, n.entry())
	}
	return strings.Join(entries, ",")
}

// plan makes the command lines of some founders, which all have the given pairs of flags and values.
func (d *desk) plan(name string, founders int, flags ...string) *cluster {
	c := &cluster{desk: d, history: newHistory(), name: name}
	for range founders {
		c.add(flags...)
	}
	for _, n := range c.nodes {
		n.flags["--peers"] = peers(c.nodes...)
	}
	return c
}

// found starts a cluster, and gives it readings.
func (d *desk) found(founders int, flags ...string) *cluster {
	c := d.plan("real", founders, flags...)
	c.begin()
	return c
}

func (c *cluster) begin() {
	c.Helper()
	c.start(c.nodes...)
	c.ready()
	c.declare()
	c.write(5)
}

// add plans a node under a new name, with no peers.
func (c *cluster) add(flags ...string) *node {
	name := localcluster.Name(len(c.nodes))
	n := &node{Node: &localcluster.Node{Name: name, Dir: c.path(c.name + "-" + name)}}
	n.Log = n.Dir + ".log"
	n.flags = map[string]string{"--name": name, "--data": n.Dir, "--listen": c.address(), "--peer-listen": c.address()}
	for pair := range slices.Chunk(flags, 2) {
		n.flags[pair[0]] = pair[1]
	}
	c.nodes = append(c.nodes, n)
	c.Cleanup(func() {
		if !n.started {
			return
		}
		if n.Kill(); c.Failed() {
			log := c.read(n.Log)
			c.Logf("%s ends with:\n%s", n.Log, log[max(0, len(log)-3000):])
		}
	})
	return n
}

func (d *desk) address() string {
	reserved, err := ports.Reserve(1)
	d.must(err)
	d.Cleanup(func() { _ = reserved.Close() })
	return reserved.Address(0)
}

// startWith starts a node with some flags that hold for this start alone.
func (c *cluster) startWith(n *node, once ...string) {
	n.Command = []string{c.path("bin/" + cmp.Or(n.program, "lacuna")), "serve"}
	for flag, value := range n.flags {
		n.Command = append(n.Command, flag, value)
	}
	n.Command = append(n.Command, once...)
	if n.URL = "http://" + n.flags["--listen"]; n.flags["--credentials"] != "" {
		n.URL = "https://" + n.flags["--listen"]
	}
	c.must(n.Restart())
	n.started = true
	c.point()
}

// point has the desk's commands go to the nodes that run.
func (c *cluster) point() { c.env["LACUNA_URL"] = strings.Join(urls(c.running()), ",") }

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		c.startWith(n)
	}
}

// stop sends SIGTERM to some nodes at once. Each must exit with status 0.
func (c *cluster) stop(nodes ...*node) {
	c.Helper()
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { errs[i] = n.Stop() })
	}
	all.Wait()
	c.must(errors.Join(errs...))
}

func (c *cluster) crash(nodes ...*node) {
	for _, n := range nodes {
		c.must(n.Signal(os.Kill))
	}
	for _, n := range nodes {
		<-n.Exited()
	}
}

// reboot takes the markers of some nodes that do not run.
func (c *cluster) reboot(nodes ...*node) {
	files, err := filepath.Glob(filepath.Join(cmp.Or(os.Getenv("LACUNA_MARKER_DIR"), string(marker.UsersFolder())), "*"))
	c.must(err)
	for _, file := range files {
		text, _ := os.ReadFile(file) // another test's may be gone by now
		if slices.ContainsFunc(nodes, func(n *node) bool { return strings.Contains(string(text), n.Dir+"\x00") }) {
			c.must(os.Remove(file))
		}
	}
}

func (c *cluster) wipe(nodes ...*node) {
	for _, n := range nodes {
		c.must(os.RemoveAll(n.Dir))
	}
}

// exit waits until a node ends by itself.
func (c *cluster) exit(n *node) error {
	c.Helper()
	select {
	case <-n.Exited():
	case <-time.After(patience):
		c.Fatal(n.Name, " runs on")
	}
	return n.Wait()
}

func (c *cluster) running() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.running() })
}

func (c *cluster) others(than ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(than, n) })
}

func urls(nodes []*node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// client has the credentials of the desk's shell. The caller closes it.
func (c *cluster) client(patience time.Duration, nodes ...*node) *client.Client {
	c.Helper()
	cfg, err := (&cli.Connection{URL: urls(nodes), CA: c.env["LACUNA_CA"], TokenFile: c.env["LACUNA_TOKEN_FILE"]}).Config()
	c.must(err)
	cfg.Patience = patience
	archive, err := client.New(cfg)
	c.must(err)
	return archive
}

// readiness is what a node's /v1/ready says.
func (c *cluster) readiness(n *node) error {
	c.Helper()
	if !n.running() {
		c.Fatal(n.Name, " has exited")
	}
	archive := c.client(-1, n)
	defer archive.Close()
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	return archive.Ready(ctx)
}

// ready waits for the given nodes, or else for all that run.
func (c *cluster) ready(nodes ...*node) {
	c.Helper()
	if len(nodes) == 0 {
		nodes = c.running()
	}
	for _, n := range nodes {
		c.await(n.Name+" is ready", func() error { return c.readiness(n) })
	}
}

// unready waits until a node's /v1/ready has some words.
func (c *cluster) unready(n *node, why string) {
	c.Helper()
	c.await(n.Name+" says "+why, func() error {
		err := c.readiness(n)
		if client.HasCode(err, client.CodeUnavailable) && strings.Contains(err.Error(), why) {
			return nil
		}
		return cmp.Or(err, errors.New("it is ready"))
	})
}

func (c *cluster) logs(n *node, words string, times int) {
	c.Helper()
	c.await(n.Name+" logs "+words, func() error {
		if got := strings.Count(c.read(n.Log), words); got < times {
			return fmt.Errorf("%d times of %d", got, times)
		}
		return nil
	})
}

// members waits until the list of nodes meets a condition, and returns it.
func (c *cluster) members(what string, holds func([]client.Member) bool) (members []client.Member) {
	c.Helper()
	archive := c.client(-1, c.running()...)
	defer archive.Close()
	c.await(what, func() (err error) {
		if members, err = archive.Members(c.Context()); err == nil && !holds(members) {
			return fmt.Errorf("%+v", members)
		}
		return err
	})
	return members
}

// shares waits until the members have just these numbers of replicas, and none is moving.
func (c *cluster) shares(shares ...int) {
	c.Helper()
	c.members(fmt.Sprint("the shares are ", shares), func(members []client.Member) bool {
		return slices.EqualFunc(members, shares, func(m client.Member, share int) bool { return m.Replicas == share && m.Moving == 0 })
	})
}

// voters waits until the inventory has three voters that all run, and returns them.
func (c *cluster) voters() (voters []*node) {
	c.Helper()
	c.members("three nodes that run have the votes", func(members []client.Member) bool {
		voters = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
			return !slices.ContainsFunc(members, func(m client.Member) bool { return m.Name == n.Name && m.Voter })
		})
		return len(voters) == 3 && !slices.ContainsFunc(voters, func(n *node) bool { return !n.running() })
	})
	return voters
}

// leaderOf waits until one of some nodes leads the inventory.
func (c *cluster) leaderOf(nodes []*node) (leader *node) {
	c.Helper()
	c.await("a node leads", func() error {
		for _, leader = range nodes {
			if said, _ := c.try("curl -sf " + leader.URL + "/metrics"); strings.Contains(said, "\nlacuna_inventory_leader 1") {
				return nil
			}
		}
		return errors.New("none does")
	})
	return leader
}
