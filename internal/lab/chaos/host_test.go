package chaos

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// host is a machine that runs one node.
type host struct {
	world *world
	name  string
	cfg   node.Config
	disk  *memfs.FS
	// backup is an earlier state of the disk, if one was taken.
	backup *image
	// ahead is how far the wall clock is ahead of the true time.
	ahead atomic.Int64
	// booted is when its power last came on, in Unix milliseconds.
	booted atomic.Int64
	// features, if set, is the newest set that its program has.
	features placement.Features
	// tripIn, if set, becomes its life's crashIn when that next makes a day file.
	tripIn atomic.Int64
	// damaged is set once one of its day files has been.
	damaged atomic.Bool
	// inUse is set once the host has been given to the cluster.
	inUse bool
	// askingSince is when the node began to ask for --trust-disk.
	askingSince time.Time
	// life is nil while the node is stopped.
	life *life
}

// life is one run of a node's program.
type life struct {
	node    *node.Node
	log     *logbook
	process *memnet.Process
	stop    context.CancelCauseFunc
	ended   chan struct{}
	// crashed is set from the moment of a crash. What the node does after that reaches nobody.
	crashed atomic.Bool
	// crashIn, while positive, counts down the disk operations until a crash.
	crashIn atomic.Int64
	// syncsFail makes every sync fail.
	syncsFail atomic.Bool
	// readsFail makes every read of a day file fail.
	readsFail atomic.Bool
}

// image is a copy of a data folder. Raft's libraries need real files, so it has two halves.
type image struct {
	disk   *memfs.FS
	folder string
}

// address is where host number i listens: at port 7700 for clients, and 7701 for peers.
func address(i, port int) string { return fmt.Sprintf("127.0.0.%d:%d", i+1, port) }

func (w *world) newHost(name string, number int, peers map[string]string) *host {
	h := &host{world: w, name: name, disk: memfs.New()}
	h.cfg = node.Config{
		Name: name, Dir: filepath.Join(w.newFolder(), "data"), Resources: node.Resources{Cores: 2, Memory: 8 << 30},
		Listen: address(number, 7700), PeerListen: address(number, 7701), Peers: peers,
		Retention: retention, ReplaceAfter: replaceAfter, Markers: new(marker.Memory),
		AuditTotals: true, AlwaysKeepSteps: true,
		SealAtOnce: number%3 != 1, // so answers are compared between nodes that seal and one that does not
		Now:        func() time.Time { return time.Now().Add(time.Duration(h.ahead.Load())).Round(0) },
		MachineUptime: func() steady.Micros {
			return steady.Of(time.Second + time.Since(time.UnixMilli(h.booted.Load())).Truncate(time.Second))
		},
	}
	h.booted.Store(time.Now().Add(-time.Hour).UnixMilli())
	return h
}

// start runs the node, unless it runs already.
func (h *host) start() {
	if h.life != nil {
		return
	}
	h.damageTotals()
	l := &life{log: &h.world.log, process: h.world.network.Start(h.name), ended: make(chan struct{})}
	h.disk.SetFault(func(op memfs.Op, name string) error {
		if op == memfs.OpCreate && filepath.Ext(name) == ".part" && h.tripIn.Load() > 0 {
			l.crashIn.Store(h.tripIn.Swap(0))
		}
		if op == memfs.OpRename && strings.HasSuffix(name, ".part.damaged") && !h.damaged.Load() && !l.crashed.Load() {
			h.world.failf("no sound day file is set aside: %s makes %s", h.name, name) // repair would hide such a bug
		}
		return l.beforeOperation(op, name)
	})
	if h.features != 0 { // only lists do this, and each has a process of its own
		defer func(newest placement.Features) { placement.NewestFeatures = newest }(placement.NewestFeatures)
		placement.NewestFeatures = h.features
	}
	cfg := h.cfg
	cfg.FS, cfg.Bind = mounted{h.disk, cfg.Dir}, l.process.Listen
	cfg.Logger = slog.New(slog.NewTextHandler(l, nil)).With("node", h.name)
	cfg.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return l.process.Dial(ctx, address) }
	var err error
	if l.node, err = node.Start(cfg); err != nil {
		h.world.log.note("%s does not start: %v", h.name, err)
		return
	}
	var running context.Context
	running, l.stop = context.WithCancelCause(context.Background())
	h.life = l
	go func() {
		defer close(l.ended)
		defer l.process.Kill()
		if err := l.node.Run(running); err != nil && !l.crashed.Load() {
			h.world.log.note("%s exited: %v", h.name, err)
		}
	}()
}

func (l *life) beforeOperation(op memfs.Op, name string) error {
	if op == memfs.OpRead && l.readsFail.Load() && filepath.Ext(name) == ".part" {
		return syscall.EIO
	}
	if op != memfs.OpRead && l.crashIn.Add(-1) == 0 {
		l.crash()
	}
	if l.crashed.Load() && op != memfs.OpRead || l.syncsFail.Load() && op == memfs.OpSync {
		return syscall.EIO
	}
	return nil
}

// Write takes a line of the node's log.
func (l *life) Write(line []byte) (int, error) {
	if l.crashed.Load() {
		return len(line), nil
	}
	if text := string(line); strings.Contains(text, "running totals give") { // another replica would answer, and hide it
		go func() { panic(text) }()
	}
	return l.log.Write(line)
}

func (l *life) crash() {
	l.crashed.Store(true)
	l.process.Kill()
}

// vouchIfAsked is the operator of a node that has lost data while a peer has rebooted, or that runs on
// an old disk as all others do, and has long said so.
func (h *host) vouchIfAsked(unready error) {
	says := func(text string) bool { return unready != nil && strings.Contains(unready.Error(), text) }
	hasLoss := h.world.loser != nil || h.world.rolledBack // power cuts alone need no operator
	asks := hasLoss && says("this replica has lost data, and nothing proves") || h.world.rolledBack && says("the nodes run on old data folders")
	switch {
	case !asks:
		h.askingSince = time.Time{}
	case h.askingSince.IsZero():
		h.askingSince = time.Now()
	case time.Since(h.askingSince) > 10*time.Second:
		h.world.log.note("restart %s with --trust-disk", h.name)
		h.stop()
		h.cfg.TrustDisk = true
		h.start()
		h.cfg.TrustDisk, h.askingSince = false, time.Time{}
	}
}

// exited reports whether the program has ended by itself.
func (l *life) exited() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// stop ends the node in good order.
func (h *host) stop() {
	if l := h.life; l != nil {
		if l.crashed.Load() {
			l.stop(node.ErrAbrupt)
		}
		l.stop(nil)
		<-l.ended
		h.life = nil
	}
}

// cutPower ends the node in the middle of whatever it does. The disk keeps some of what was not synced.
func (h *host) cutPower() {
	l := h.life
	if l == nil {
		return
	}
	l.crashIn.Store(1 + h.world.detail.Int64N(8))
	for waited := 0; waited < 20 && !l.crashed.Load(); waited++ {
		time.Sleep(time.Millisecond)
	}
	h.crash()
}

// crash ends the node at once, for all that others can tell. Its goroutines go on until stop.
func (h *host) crash() {
	if l := h.life; l != nil {
		l.crash()
		h.booted.Store(time.Now().UnixMilli())
		h.disk, h.cfg.Markers = h.disk.PowerCut(h.world.detail), new(marker.Memory)
	}
}

func (h *host) kill() {
	h.crash()
	h.stop()
}

// killProcess ends the program alone, so the machine keeps its markers and all that was written.
func (h *host) killProcess() {
	if l := h.life; l != nil {
		l.crash()
		h.stop()
	}
}

// copyDisk takes a snapshot, at a moment when every goroutine waits.
func (h *host) copyDisk() *image {
	synctest.Wait()
	copied := &image{disk: h.disk.Clone(), folder: filepath.Join(h.world.newFolder(), "data")}
	h.world.must(os.MkdirAll(h.cfg.Dir, 0o700))
	h.world.must(os.CopyFS(copied.folder, os.DirFS(h.cfg.Dir)))
	return copied
}

// replaceDisk gives a stopped node a copy of an image, or an empty disk for nil.
func (h *host) replaceDisk(from *image) {
	h.world.must(os.RemoveAll(h.cfg.Dir))
	h.disk = memfs.New()
	if from != nil {
		h.disk = from.disk.Clone()
		h.world.must(os.CopyFS(h.cfg.Dir, os.DirFS(from.folder)))
	}
}
