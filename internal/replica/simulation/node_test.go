package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// disk is all that a node keeps: the engine's files, and what stands in for the inventory.
type disk struct {
	fs       *memfs.FS
	founding bool
	revision int
}

func newDisk(founding bool) disk { return disk{fs: memfs.New(), founding: founding} }

// node is a machine. Its engine is nil while it is down.
type node struct {
	*world
	name string
	disk
	backups []disk
	host    *marker.Memory // nil from a reboot until the next start
	marker  *marker.Marker // while the process runs
	// unproved says that it has had no marker, or no disk for it, at some start since it was last ready.
	unproved, lifeUnsaved bool

	engine          *engine.Engine
	life            int
	period          int  // of its clock
	trust           bool // for the next start
	applied         int  // the revision that it follows, which may not be on its disk yet
	uninformedUntil int  // it learns of no revision
	unsavedUntil    int  // it saves none
	frozenUntil     int
	slowUntil       int
	jobsTake        int // at the least
	failUntil       int
	fuse            int // operations that change the disk before the power fails; 0 means no limit
	dark            bool
	connections     map[string]*connection // by node; they end with the process
	lostTime        int                    // by which its uptime has been put back
	unreadable      []string               // it fails to read the files whose names end so
}

var errPower = errors.New("the power is off")

func (n *node) fault(op memfs.Op, name string) error {
	if op == memfs.OpRead {
		if slices.ContainsFunc(n.unreadable, func(ending string) bool { return strings.HasSuffix(name, ending) }) {
			return syscall.EIO
		}
		return nil
	}
	if n.fuse > 0 {
		n.fuse--
		n.dark = n.fuse == 0
	}
	switch {
	case n.dark:
		return errPower
	case n.now < n.failUntil && n.chance(0.4):
		n.seen["failed "+string(op)]++
		return syscall.EIO
	}
	return nil
}

// format follows the switch, which the nodes learn of one after another.
func (n *node) format() int {
	if n.now < n.switchedOn+int(n.name[0]-'A')*30*tick {
		return 2
	}
	return 3
}

// sealBefore differs between nodes and lives. Most have all their holes on disk, and some only those of the first days.
func (n *node) sealBefore() int64 {
	if n.allRecent {
		return 0
	}
	return [...]int64{model.MaxTime, 102 * model.Day, model.MaxTime}[(int(n.name[0])+n.life)%3]
}

func (n *node) start() {
	if n.engine != nil {
		return
	}
	n.tell("%s starts (trusted: %v)", n.name, n.trust)
	n.life++
	n.connections = map[string]*connection{}
	n.fs.SetFault(n.fault)
	n.takeMarker()
	e, err := engine.Open(engine.Config{
		Store:   store.Options{Format: n.format, SealBefore: n.sealBefore, VolumeDays: 1},
		Healthy: func(string) bool { return true },
		Name:    n.name, FS: n.fs, Dir: "data", Founding: n.founding, TrustDisk: n.trust, Tuning: n.tuning,
		Marker: n.marker, Go: n.spawn, Witness: n, Random: n.Uint64, Logger: slog.New(listener{node: n}),
		Revision: func() uint64 { return uint64(n.revision) },
		Gone:     func(name string) bool { return n.seesCrashes && n.node(name).engine == nil },
		Busy:     func() bool { return n.now/tick%8 < 4 },
		Send: func(to string, _ bool, frame []byte) {
			if !n.dark {
				n.send(n, n.node(to), frame)
			}
		},
	})
	switch n.trust = false; {
	case n.dark:
		n.losePower()
	case errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC):
		n.kill()
		n.after(10*tick, n.start)
	case err != nil:
		n.failf("%s cannot start: %v", n.name, err)
	default:
		n.engine = e
		n.applied = n.revision
		e.SetPlacement(n.history[n.applied])
		n.period = tick/2 + n.IntN(tick) // clocks run at different speeds
		n.keepTime()
	}
}

func (n *node) takeMarker() {
	if n.host == nil || !n.hasMarkers {
		n.host, n.unproved = new(marker.Memory), true
	}
	before, _ := vfs.ReadFile(n.fs, "life")
	var err error
	if n.marker, err = marker.Open(n.host, "cluster", n.name, 0, n.fs, "."); err != nil {
		n.failf("%s gets no marker: %v", n.name, err)
	}
	after, _ := vfs.ReadFile(n.fs, "life")
	n.lifeUnsaved, n.unproved = bytes.Equal(before, after), n.unproved || n.lifeUnsaved
}

func (n *node) keepTime() {
	n.later(n.period, func() {
		n.engine.Tick(int64(n.now) * model.Day / (10 * tick))
		n.keepTime()
	})
}

// later runs something in the node's present life, once it is not frozen.
func (n *node) later(delay int, do func()) {
	life := n.life
	n.afterFor(n, delay, func() {
		switch {
		case n.life != life || n.engine == nil:
		case n.now < n.frozenUntil:
			n.later(n.frozenUntil-n.now+n.IntN(tick), do)
		default:
			if do(); n.dark {
				n.losePower()
			}
		}
	})
}

func (n *node) spawn(job func()) {
	if n.now < n.slowUntil && n.chance(0.3) {
		n.later(n.IntN(8*tick), job)
	} else {
		n.later(n.jobsTake+n.IntN(150), job)
	}
}

func (n *node) receive(from *node, frame []byte) {
	n.later(0, func() {
		revision, err := n.engine.Receive(from.name, frame)
		if err != nil {
			n.failf("%s cannot read a frame: %v", n.name, err)
		}
		if int(revision) > n.revision && n.chance(0.2) {
			n.later(n.IntN(3*tick), func() { n.learn(int(revision)) })
		}
	})
}

func (n *node) learn(revision int) {
	if n.now < n.uninformedUntil {
		return
	}
	if revision > n.applied {
		n.tell("%s learns revision %d", n.name, revision)
		n.applied = revision
		n.engine.SetPlacement(n.history[revision])
	}
	if n.now >= n.unsavedUntil {
		n.revision = n.applied
	}
}

// kill ends the process. What it wrote stays in the system's memory.
func (n *node) kill() {
	n.tell("%s stops", n.name)
	n.life++
	if n.marker != nil {
		_ = n.marker.Close()
	}
	n.engine, n.marker, n.frozenUntil = nil, nil, 0
}

// stopPatience is the ticks for which a node that is told to stop waits for its peers.
const stopPatience = 150

// stop ends the process once its replicas have prepared for that, and then calls stopped.
func (n *node) stop(stopped func()) {
	if n.engine == nil {
		return
	}
	n.tell("%s is told to stop", n.name)
	done, end := n.engine.PrepareToStop(), n.now+stopPatience*tick
	var check func()
	check = func() {
		if !done() && n.now < end {
			n.later(tick/2, check)
			return
		}
		n.kill()
		stopped()
	}
	n.later(0, check)
}

func (n *node) cutPower() {
	n.kill()
	n.fs, n.host, n.fuse, n.dark = n.fs.PowerCut(n.Rand), nil, 0, false
}

func (n *node) losePower() {
	n.note("power lost in mid-operation", n)
	n.cutPower()
	n.after(n.IntN(30*tick), n.start)
}

func (n *node) ready() error {
	if n.engine == nil {
		return fmt.Errorf("%s is down", n.name)
	}
	if n.revision < len(n.history)-1 {
		return fmt.Errorf("%s has an old inventory", n.name)
	}
	if err := n.engine.Ready(); err != nil {
		return fmt.Errorf("%s: %w", n.name, err)
	}
	for _, p := range n.placements() {
		if seat := p.SeatOf(n.name); seat >= 0 && !n.serves(p, seat) {
			return fmt.Errorf("%s has yet to take its seat", n.name)
		}
	}
	return nil
}

func (n *node) serves(p protocol.Placement, seat int) bool {
	st := n.status(p.Shard)
	return st.Serving && st.Generation == p.Seats[seat].Generation
}

func (n *node) statuses() []engine.Status {
	if n.engine == nil {
		return nil
	}
	return n.engine.Status()
}

func (n *node) status(shard int) engine.Status {
	all := n.statuses()
	if i := slices.IndexFunc(all, func(s engine.Status) bool { return s.Shard == shard }); i >= 0 {
		return all[i]
	}
	return engine.Status{}
}

// listener reads a node's log, for the story and for things that must never be said.
type listener struct {
	node *node
	with string
}

func (listener) Enabled(context.Context, slog.Level) bool { return true }
func (l listener) WithGroup(string) slog.Handler          { return l }

func (l listener) WithAttrs(attrs []slog.Attr) slog.Handler {
	return listener{l.node, l.with + fmt.Sprint(attrs)}
}

func (l listener) Handle(_ context.Context, r slog.Record) error {
	n, text := l.node, r.Message
	r.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		if a.Key == "why" {
			n.seen["dropped: "+a.Value.String()]++
		}
		return true
	})
	n.seen[r.Message]++
	n.tell("%s %s %s", n.name, l.with, text)
	switch {
	case n.dark:
	case strings.Contains(text, "a rival is settled too"), strings.Contains(text, "cannot be read"),
		strings.Contains(r.Message, "is damaged") && n.hurt != n && !n.anyMayBeHurt:
		// Restore runs on another goroutine, so the failure is raised from the next event.
		n.after(0, func() { n.failf("%s logged: %s", n.name, text) })
	}
	return nil
}
