// Package replica keeps a node's replicas of its shards, and replicates them without a leader.
// A fact is written, synced on two of three disks, known to be so, and only then acknowledged or
// shown. docs/internals/replication.md has the rules.
//
// This package is the shell: it gives the deterministic engine a clock, goroutines and a network,
// and callers a blocking interface.
package replica

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/warm"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
)

type (
	// Placement says which nodes hold a shard.
	Placement = protocol.Placement
	// Seat is one replica's place in a shard.
	Seat = protocol.Seat
	// Pardon ends the exclusion of a replica.
	Pardon = protocol.Pardon
	// View is the result of a barrier on one shard.
	View = engine.View
	// ShardStatus describes this node's copy of one shard.
	ShardStatus = engine.Status
)

// Every error of Write or Barrier that is no *model.Conflict wraps one of these, and promises nothing.
var (
	ErrUnavailable = protocol.ErrUnavailable
	ErrBusy        = protocol.ErrBusy
	ErrDisk        = protocol.ErrDisk
)

// Inventory is what the replicas need of the node's inventory.
type Inventory interface {
	// Durable returns the revision that is on this node's disk. It must be quick.
	Durable() uint64
	// SyncWith brings this node and another to the newer of their revisions.
	SyncWith(ctx context.Context, node string) error
}

// Config is what a Set is made of.
type Config struct {
	Name      string
	Dir       string
	FS        vfs.FS       // nil means the operating system's
	Reads     *vfs.Watched // if set, lies under FS
	Store     store.Options
	Transport *peer.Transport
	Inventory Inventory
	// Witness is needed if any placement is Witnessed.
	Witness Witness
	// Cores is how many cores the node has, and Memory how many bytes it may use.
	Cores  int
	Memory int64
	// Backlog, if set, returns for how long the queries in hand will keep all of them busy.
	Backlog func() time.Duration
	// Starved, if set, hints that questions are waiting for cores.
	Starved func() bool
	// Founding says that this disk was empty when the cluster formed, and has been kept since.
	Founding bool
	// TrustDisk is the operator's word that the disk is current. It lets each shard's first start
	// finish without peers that are absent or rebuilding.
	TrustDisk bool
	// Marker proves the replicas current, or shows that they are old. Nil proves nothing.
	Marker *marker.Marker
	// Now and CheckpointEvery, if set, replace the wall clock and the usual time between checkpoints.
	Now             func() time.Time
	CheckpointEvery time.Duration
	// IndexAtOnce has indexes saved however little that gains.
	IndexAtOnce bool
	// MayForget, if set, can put off the deletion of expired days.
	MayForget  store.MayForget
	Logger     *slog.Logger          // nil discards
	Registerer prometheus.Registerer // may be nil
}

const (
	method = "replica"
	tick   = 20 * time.Millisecond
	second = int(time.Second / tick)

	// The scrub reads every file at this pace, and then rests. It is scrubYield times slower while questions wait for cores.
	scrubBytesPerSecond = 16 << 20
	scrubYield          = 10
	scrubRest           = time.Minute
	scrubEvery          = 24 * time.Hour
)

func tuning(cores int) engine.Tuning {
	return engine.Tuning{
		Timing: protocol.Timing{
			Resend:   second / 10,
			Status:   second / 4,
			Silence:  3 * second / 2,
			Patience: 5 * second,
			FenceOut: 30 * second,
		},
		Limits: protocol.Limits{
			OpenBytes:      8 << 20,
			QueueBytes:     4 << 20,
			QueueBatches:   2048,
			Recent:         512,
			Barriers:       4096,
			BarriersAtOnce: 4,
		},
		LogBytes:         128 << 20,
		HeadBytes:        256 << 20,
		CheckpointEvery:  600 * second,
		HousekeepEvery:   60 * second,
		CopyBytesPerTick: mostGiving / int64(second),
		IndexBytes:       64 << 10,
		// Half the cores: questions about unconverted days cost ten times as much, so that should end soon.
		ChoresAtOnce: cores / 2,
		ChoreRest:    max(0, 2/float64(max(cores, 1))-1),
		Workers:      max(2, cores+1),
		AtOnce:       max(8, 2*cores+2),
	}
}

// Set is the replicas of one node. It is safe for concurrent use.
type Set struct {
	cfg     Config
	engine  *engine.Engine
	ctx     context.Context
	cancel  context.CancelFunc
	syncing sync.Map // of the nodes whose inventory is being fetched
	pace    givingPace

	// Calls from outside hold open for reading while they enter the engine, so that none starts
	// work once Close waits for it.
	open    sync.RWMutex
	work    sync.WaitGroup
	workers warm.Pool
}

// Open restores the replicas in cfg.Dir. They start once SetPlacement has been called.
func Open(cfg Config) (*Set, error) {
	t := tuning(cfg.Cores)
	if cfg.Memory > 0 {
		// The heads may hold twice this, and garbage doubles that again. A start reads the whole log.
		t.HeadBytes = min(max(cfg.Memory/32, 32<<20), 1<<30)
		t.LogBytes = min(t.HeadBytes/2, 256<<20)
	}
	return open(cfg, t)
}

func open(cfg Config, tuning engine.Tuning) (*Set, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	tuning.CheckpointEvery = cmp.Or(int(cfg.CheckpointEvery/tick), tuning.CheckpointEvery)
	if cfg.IndexAtOnce {
		tuning.IndexBytes = 0
	}
	set := &Set{cfg: cfg}
	var err error
	set.engine, err = engine.Open(engine.Config{
		Name:      cfg.Name,
		FS:        cmp.Or(cfg.FS, vfs.OS),
		Reads:     cfg.Reads,
		Store:     cfg.Store,
		Dir:       cfg.Dir,
		Founding:  cfg.Founding,
		TrustDisk: cfg.TrustDisk,
		Marker:    cfg.Marker,
		MayForget: cfg.MayForget,
		Tuning:    tuning,
		Go:        set.spawn,
		Send:      set.send,
		Healthy:   cfg.Transport.Healthy,
		Quicker:   cfg.Transport.Quicker,
		Gone:      cfg.Transport.Gone,
		Starved:   cfg.Starved,
		Busy:      func() bool { return cfg.Backlog != nil && cfg.Backlog() >= tick },
		Revision:  cfg.Inventory.Durable,
		Witness:   witness{set},
		Random:    rand.Uint64,
		Logger:    cfg.Logger,
	})
	if err != nil {
		set.workers.Close()
		return nil, err
	}
	set.ctx, set.cancel = context.WithCancel(context.Background())
	if cfg.Registerer != nil {
		cfg.Registerer.MustRegister(set.metrics()...)
	}
	cfg.Transport.Receive(method, set.receive)
	set.work.Go(set.keepTime)
	set.work.Go(set.scrub)
	return set, nil
}

// spawn runs a job of the engine, which Close waits for.
func (set *Set) spawn(job func()) {
	set.work.Add(1)
	set.workers.Go(func() {
		defer set.work.Done()
		job()
	})
}

// enter runs a call into the engine, and reports whether the node was still open for it.
func (set *Set) enter(call func()) bool {
	set.open.RLock()
	defer set.open.RUnlock()
	if set.ctx.Err() != nil {
		return false
	}
	call()
	return true
}

func (set *Set) send(node string, bulk bool, frame []byte) {
	lane := peer.Live
	if bulk {
		lane = peer.Bulk
	}
	set.cfg.Transport.Send(node, lane, method, frame)
}

func (set *Set) receive(from string, frame []byte) {
	set.enter(func() {
		revision, err := set.engine.Receive(from, frame)
		if err != nil {
			set.cfg.Logger.Warn("a peer's message cannot be read", "peer", from, "error", err)
		} else if revision > set.cfg.Inventory.Durable() {
			set.syncInventory(from)
		}
	})
}

// syncInventory catches up with a peer, since a start does not finish on an older inventory.
func (set *Set) syncInventory(node string) {
	if _, busy := set.syncing.LoadOrStore(node, true); busy {
		return
	}
	set.work.Go(func() {
		defer set.syncing.Delete(node)
		ctx, cancel := context.WithTimeout(set.ctx, time.Minute)
		defer cancel()
		_ = set.cfg.Inventory.SyncWith(ctx, node) // the peer's next message tries again
	})
}

func (set *Set) keepTime() {
	_ = sleep.Poll(set.ctx, tick) // the loop tests the context
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for n := 0; ; n++ {
		select {
		case <-ticker.C:
			if n%paceEvery == 0 {
				set.engine.PaceGiving(set.pace.step(set.engine.Counters.GivenFileBytes.Load()) / int64(second))
			}
			set.engine.Tick(set.cfg.Now().UnixMilli())
		case <-set.ctx.Done():
			return
		}
	}
}

// scrub looks for damage that no query has met. The engine repairs whatever a store has noticed.
// It rests in proportion to its work, so a small archive is checked often and a large one daily.
func (set *Set) scrub() {
	for rest := scrubRest; sleep.For(set.ctx, rest) == nil; {
		began := time.Now()
		for _, st := range set.engine.Stores() {
			_ = st.Scrub(func(bytes int) error {
				pause := time.Duration(bytes) * time.Second / scrubBytesPerSecond
				if set.cfg.Starved != nil && set.cfg.Starved() {
					pause *= scrubYield
				}
				return sleep.For(set.ctx, pause)
			})
		}
		rest = min(scrubRest+100*time.Since(began), scrubEvery)
	}
}

// SetPlacement says where every shard of the cluster is. In the background, the node then opens
// the shards that name it, and deletes those that do not.
func (set *Set) SetPlacement(placements []Placement) {
	set.enter(func() { set.engine.SetPlacement(placements) })
}

// Expire has the days before a horizon dropped, in the background.
func (set *Set) Expire(horizon int64) { set.enter(func() { set.engine.Expire(horizon) }) }

// Outcasts names the peers that the replica of a shard knows to be fenced out.
func (set *Set) Outcasts(shard int) []string { return set.engine.Outcasts(shard) }

// Witnessed tells whether the replica of a shard has been told that fence-outs have a witness.
func (set *Set) Witnessed(shard int) bool { return set.engine.Witnessed(shard) }

// DiskError tells why the node can take no more facts, if so.
func (set *Set) DiskError() error { return set.engine.DiskError() }

// SyncHangs tells whether the log has waited for its disk for over a second.
func (set *Set) SyncHangs() bool { return set.engine.SyncHangs() }

// ReadsHang tells whether a read of a stored file has lasted for some seconds.
func (set *Set) ReadsHang() bool { return set.engine.ReadsHang() }

// Unreadable returns the error of some file that cannot be read at present, or nil.
func (set *Set) Unreadable() error { return set.engine.Unreadable() }

// Unopened tells whether failing reads keep the store of some shard from being opened.
func (set *Set) Unopened() bool { return set.engine.Unopened() }

// Store returns this node's copy of a shard, or nil. It has passed no barrier, so it may lack saved facts.
func (set *Set) Store(shard int) *store.Shard { return set.engine.Store(shard) }

// ProofStands tells whether the peers have let a replica serve on the marker's proof.
func (s *Set) ProofStands() bool { return s.engine.ProofStands() }

// Serving tells whether this node's replica of a shard votes and answers.
func (set *Set) Serving(shard int) bool { return set.engine.Serving(shard) }

// Ready returns nil if the node votes and answers for all its seats, and otherwise the reason.
func (set *Set) Ready() error { return set.engine.Ready() }

// Status describes every shard of which the node has a copy, in order.
func (set *Set) Status() []ShardStatus { return set.engine.Status() }

// PrepareToStop has the replicas leave their shards so that the node can restart, also beside an absent
// peer. They go on serving. The function that it returns tells whether they are done.
func (set *Set) PrepareToStop() (done func() bool) {
	done = func() bool { return true }
	set.enter(func() { done = set.engine.PrepareToStop() })
	return done
}

// ResignedFor names an absent peer that may return without this node, as PrepareToStop has arranged, or is "".
func (set *Set) ResignedFor() (outcast string) {
	set.enter(func() { outcast = set.engine.ResignedFor() })
	return outcast
}

// Close stops the replicas. Writes and barriers that are waiting fail.
func (set *Set) Close() error {
	set.open.Lock()
	first := set.ctx.Err() == nil
	set.cancel()
	set.open.Unlock()
	if !first {
		return nil
	}
	set.engine.Stop()
	set.work.Wait()
	set.workers.Close()
	return set.engine.Close()
}
