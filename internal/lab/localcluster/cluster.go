// Package localcluster runs a cluster on loopback, one process a node.
//
// A node's standard input is a pipe from the process that started it, and the
// node stops when that closes. So no node outlives its starter, however that ends.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
)

// Config describes a local cluster.
type Config struct {
	// Program is the lacuna executable. The default is the running one.
	Program string
	Nodes   int
	// Dir holds a data folder n1, n2, … and a log n1.log, n2.log, … for each node.
	Dir string
	// BasePort is the first of 2×Nodes ports: those for HTTP, then those for
	// peers. Zero takes free ports.
	BasePort int
	// Zones, if set, is how many failure zones there are. Node i is in the zone i mod Zones.
	Zones int
	// Args are added to every node's "serve" command line.
	Args []string
	// Wrap, if set, returns a command to run node i under, such as taskset.
	Wrap func(i int) []string
}

// Cluster is a set of node processes.
type Cluster struct {
	Nodes []*Node
}

// Start starts every node, without waiting for them to be ready.
func Start(cfg Config) (*Cluster, error) {
	if cfg.Program == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		cfg.Program = self
	}
	if err := vfs.OS.MkdirAll(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{}
	if cfg.BasePort == 0 {
		reserved, err := ports.Reserve(2 * cfg.Nodes)
		if err != nil {
			return nil, err
		}
		// The ports are kept beyond Stop, since the nodes may be started again.
		runtime.AddCleanup(c, func(b *ports.Block) { _ = b.Close() }, reserved)
		cfg.BasePort = reserved.First
	}
	addresses, err := addressesFrom(cfg.BasePort, 2*cfg.Nodes)
	if err != nil {
		return nil, err
	}
	peers := make([]string, cfg.Nodes)
	for i := range peers {
		peers[i] = Name(i) + "=" + addresses[cfg.Nodes+i]
	}
	for i := range cfg.Nodes {
		n := &Node{Name: Name(i), URL: "http://" + addresses[i], Dir: filepath.Join(cfg.Dir, Name(i))}
		n.Log = n.Dir + ".log"
		if cfg.Wrap != nil {
			n.Command = append(n.Command, cfg.Wrap(i)...)
		}
		n.Command = append(n.Command, cfg.Program, "serve", "--name", n.Name, "--data", n.Dir,
			"--listen", addresses[i], "--peer-listen", addresses[cfg.Nodes+i], "--peers", strings.Join(peers, ","))
		if cfg.Zones > 0 {
			n.Command = append(n.Command, "--zone", "z"+strconv.Itoa(i%cfg.Zones+1))
		}
		n.Command = append(n.Command, cfg.Args...)
		if err := n.Restart(); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
		c.Nodes = append(c.Nodes, n)
	}
	return c, nil
}

// Name returns the name of the node with index i.
func Name(i int) string { return "n" + strconv.Itoa(i+1) }

// addressesFrom finds out now, rather than from a node's log, whether ports are taken.
func addressesFrom(base, n int) ([]string, error) {
	addresses := make([]string, n)
	for i := range addresses {
		addresses[i] = "127.0.0.1:" + strconv.Itoa(base+i)
		l, err := net.Listen("tcp", addresses[i])
		if err != nil {
			return nil, fmt.Errorf("the cluster needs ports %d to %d; stop what uses them, or choose another --port: %w", base, base+n-1, err)
		}
		l.Close()
	}
	return addresses, nil
}

// URLs lists the nodes' HTTP addresses.
func (c *Cluster) URLs() []string {
	urls := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		urls[i] = n.URL
	}
	return urls
}

// WaitReady waits until every node is ready, and fails as soon as one has exited.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	return c.each(func(n *Node) error {
		err := n.WaitReady(ctx)
		if err != nil && ctx.Err() == nil {
			fail(errors.New("gave up waiting"))
		}
		return err
	})
}

// Stop stops every node that still runs, and waits for them.
func (c *Cluster) Stop() error { return c.each((*Node).Stop) }

func (c *Cluster) each(do func(*Node) error) error {
	errs := make([]error, len(c.Nodes))
	var all sync.WaitGroup
	for i, n := range c.Nodes {
		all.Go(func() { errs[i] = do(n) })
	}
	all.Wait()
	return errors.Join(errs...)
}
