// Package engine runs all the replicas of one node over one log: it restores them, routes their
// messages, syncs and trims the log, and copies, flushes and compacts their stores.
//
// It has no clock or socket, and runs all that is concurrent through Config.Go, so that a
// simulation can replay it exactly. Shards run in parallel; each handles one event at a time.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/replica/wal"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// Config is what an engine is made of. Its functions must be safe for concurrent use.
type Config struct {
	Name                string
	FS                  vfs.FS
	Reads               *vfs.Watched // if set, lies under FS
	Store               store.Options
	Dir                 string
	Founding, TrustDisk bool
	Marker              *marker.Marker // nil proves nothing
	Tuning

	// Go runs a function later, or concurrently.
	Go func(func())
	// Send sends a frame to a node's Receive, or loses it. It never blocks, and may keep the frame.
	Send func(node string, bulk bool, frame []byte)
	// Healthy hints that a node answers.
	Healthy func(node string) bool
	// Quicker, if set, hints that one node answers sooner than another.
	Quicker func(node, other string) bool
	// Gone, if set, hints that nothing listens at a node's address.
	Gone func(node string) bool
	// Busy, if set, hints that the cores have queries in hand for a whole tick, so that none idles if others wait.
	Busy func() bool
	// Starved, if set, hints that questions are waiting for cores.
	Starved func() bool
	// Revision returns the durable revision of the node's inventory.
	Revision func() uint64
	// Witness is that inventory, for placements that are Witnessed. It may call back on any goroutine.
	Witness protocol.Witness
	Random  func() uint64
	Logger  *slog.Logger
	// MayForget, if set, can put off the deletion of expired days.
	MayForget store.MayForget
}

// Tuning holds the times, in ticks, and the sizes, in bytes.
type Tuning struct {
	protocol.Timing
	protocol.Limits
	// A checkpoint begins when the log has grown by LogBytes, the stores' heads hold HeadBytes, or
	// CheckpointEvery has passed, or once the log has stopped growing after a sizeable backlog. At twice HeadBytes backlog is refused.
	LogBytes, HeadBytes int64
	CheckpointEvery     int
	HousekeepEvery      int
	CopyBytesPerTick    int64
	// A shard's index is saved once a start would have to read IndexBytes of its files' directories.
	IndexBytes int64
	// ChoresAtOnce chores may run. After one, the node rests ChoreRest times as long as that took.
	ChoresAtOnce int
	ChoreRest    float64
	Workers      int // for each kind of background job
	AtOnce       int // shards that are opened, or flushed at a stop, at once
}

// Counters only grow.
type Counters struct {
	Dropped, Salvages, Syncs, SyncFailures, Checkpoints, PulledBytes, GivenFileBytes atomic.Int64
}

// Engine is safe for concurrent use.
type Engine struct {
	Counters Counters

	cfg      Config
	log      *wal.Log
	old      bool // the log was behind the marker
	logNote  logNote
	replicas atomic.Pointer[roster]
	outboxes outboxes
	crew     crew
	round    round
	now      atomic.Int64 // ticks
	closed   atomic.Bool

	syncing, noting, placing, checkpointing, housekeeping solo
	flushes, gives, takes                                 pool
	chores                                                chores

	synced               atomic.Uint64
	syncBegan            atomic.Int64 // one more than the tick at which the running sync began, or 0
	readsEnded           atomic.Int64 // the last tick at which no read was long under way
	nextSync             int64        // the tick at which a failed sync is tried again
	logError, flushError atomic.Pointer[error]
	logDamaged           atomic.Bool // until a checkpoint has replaced the damaged segments
	noteFailed           bool        // so that a run of failures is logged once; belongs to noteLength
	inCheckpoint         atomic.Bool
	nextCheckpoint       atomic.Int64
	logSize, logGrew     int64        // the log's size at the last tick, and the tick at which it last changed
	carried              atomic.Int64 // how much of that size the last checkpoint has logged again: votes, and the heads of unopened stores
	backlogBytes         atomic.Int64 // that have come since the last checkpoint
	headBytes            atomic.Int64
	clock, horizon       atomic.Int64 // Unix milliseconds
	copyBudget, copying  atomic.Int64
	giving               giving
	yielding             yielding
	replies              sync.Map // node → lastReply

	mu         sync.Mutex
	placements []protocol.Placement
	// firstPlacements names the seats that the node had when it started. TrustDisk is about those alone.
	firstPlacements []protocol.Placement
	placeError      error
	placed          bool // the roster follows placements
}

// roster is the replicas that are open. It is replaced, never changed.
type roster struct {
	byShard map[int]*replica
	sorted  []*replica
}

func (e *Engine) changeRoster(change func(byShard map[int]*replica)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	byShard := maps.Clone(e.replicas.Load().byShard)
	change(byShard)
	sorted := slices.SortedFunc(maps.Values(byShard), func(a, b *replica) int { return a.shard - b.shard })
	e.replicas.Store(&roster{byShard, sorted})
}

func (e *Engine) all() []*replica           { return e.replicas.Load().sorted }
func (e *Engine) find(shard int) *replica   { return e.replicas.Load().byShard[shard] }
func (e *Engine) shardsDir() string         { return filepath.Join(e.cfg.Dir, "shards") }
func (e *Engine) shardDir(shard int) string { return filepath.Join(e.shardsDir(), strconv.Itoa(shard)) }

func logDir(dir string) string { return filepath.Join(dir, "log") }

// maxShard bounds the shard numbers that are read from disks and frames.
const maxShard = 1 << 30

// Open restores the replicas in a folder. They stay idle until SetPlacement.
func Open(cfg Config) (*Engine, error) {
	cfg.Marker = cmp.Or(cfg.Marker, marker.Blank())
	cfg.Store.Room = series.NewRoom(2 * cfg.HeadBytes)
	e := &Engine{cfg: cfg}
	e.replicas.Store(&roster{byShard: map[int]*replica{}})
	e.syncing.init(e, e.sync)
	e.noting.init(e, e.noteLength)
	e.placing.init(e, e.place)
	e.checkpointing.init(e, e.checkpoint)
	e.housekeeping.init(e, e.housekeep)
	e.chores.engine, e.crew.engine = e, e
	e.flushes.engine, e.gives.engine, e.takes.engine = e, e, e
	e.nextCheckpoint.Store(int64(cfg.CheckpointEvery))

	log, records, err := wal.Open(cfg.FS, logDir(cfg.Dir))
	if err != nil {
		return nil, fmt.Errorf("opening the log: %w", err)
	}
	if e.log = log; log.Damage() != nil {
		cfg.Logger.Error("the log is damaged; every shard of this node will be rebuilt from its peers", "error", log.Damage())
		e.logDamaged.Store(true)
	}
	e.judgeLog()
	if err := e.restore(records); err != nil {
		return nil, err
	}
	for _, r := range e.all() {
		r.mail.release()
	}
	return e, nil
}

func (e *Engine) restore(records [][]byte) error {
	if err := e.cfg.FS.MkdirAll(e.shardsDir()); err != nil {
		return err
	}
	folders, err := e.cfg.FS.List(e.shardsDir())
	if err != nil {
		return err
	}
	byShard := map[int][][]byte{}
	for _, name := range folders {
		if shard, err := strconv.Atoi(name); err == nil && shard >= 0 {
			byShard[shard] = nil
		}
	}
	for _, record := range records {
		r := codec.Reader{B: record}
		shard := r.Int(maxShard)
		if r.Err() != nil {
			return fmt.Errorf("a log record names no shard: %w", r.Err())
		}
		byShard[shard] = append(byShard[shard], r.B)
	}
	var group errgroup.Group
	group.SetLimit(e.cfg.AtOnce)
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		group.Go(func() error {
			r, err := e.openReplica(shard, e.cfg.TrustDisk)
			if vfs.IsFull(err) && protocol.HoldsNothing(byShard[shard]) && !e.logDamaged.Load() {
				// Only a store that was never begun, or has been deleted, needs room to open. If the shard is
				// wanted, place begins it once there is some.
				return nil
			}
			if err != nil {
				return err
			}
			e.changeRoster(func(byShard map[int]*replica) { byShard[shard] = r })
			intact := !e.logDamaged.Load() && slices.Contains(folders, strconv.Itoa(shard))
			err = r.core.Restore(byShard[shard], intact)
			if err == nil && e.old {
				r.core.Old(errOld)
			}
			if err == nil && r.waiting != nil {
				r.waiting.confirmed, err = protocol.ConfirmedRecords(byShard[shard], e.cfg.Random())
			}
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		e.Stop()
		return errors.Join(err, e.closeFiles())
	}
	e.syncing.kick()
	return nil
}

// ErrNotHere is the error for a shard of which this node has no replica.
var ErrNotHere = fmt.Errorf("%w: this node has no replica of it; try again shortly", protocol.ErrUnavailable)

// Write is protocol.Replica.Write for a shard. Done must not block.
func (e *Engine) Write(shard int, facts []model.Fact, payload []byte, bulk bool, done protocol.WriteDone) {
	refuse := func(err error) { done(slices.Repeat([]error{err}, len(facts)), 0) }
	switch r := e.find(shard); {
	case r == nil:
		refuse(ErrNotHere)
	case bulk && e.headsFull():
		refuse(protocol.ErrBusy)
	default:
		r.mail.share(bulk, len(payload), func() { r.core.Write(facts, payload, bulk, done) })
	}
}

// Serving tells whether this node's replica of a shard votes and answers.
func (e *Engine) Serving(shard int) bool {
	r := e.find(shard)
	return r != nil && r.serving.Load()
}

// Expire has the days before a horizon dropped, in the background.
func (e *Engine) Expire(horizon int64) {
	if e.horizon.Swap(horizon) != horizon {
		e.housekeeping.kick()
	}
}

// Tick moves time on by one tick. The clock, in Unix milliseconds, only guides compaction.
func (e *Engine) Tick(clock int64) {
	e.clock.Store(clock)
	now := int(e.now.Add(1))
	e.watchReads(int64(now))
	if e.copyBudget.Add(e.cfg.CopyBytesPerTick) > e.cfg.CopyBytesPerTick {
		e.copyBudget.Store(e.cfg.CopyBytesPerTick)
	}
	for _, r := range e.all() {
		if !r.ticking.Swap(true) {
			r.mail.run(r.tickEvent)
		}
	}
	e.countHeads()
	e.beginRound() // after the replicas' ticks, which would have its barriers ask their second peers at once
	e.flushOutboxes()

	if now%e.cfg.Resend == 0 {
		e.syncing.kick() // for records that were not urgent, and after a failure
		e.placing.kick()
	}
	if now%e.cfg.Patience == 0 {
		e.noting.kick()
	}
	if now%e.cfg.HousekeepEvery == 0 {
		e.housekeeping.kick()
	}
	e.releaseGifts(1)
	e.paceMerges()
	e.chores.begin()
	if e.checkpointDue() && !e.inCheckpoint.Swap(true) {
		e.checkpointing.kick()
	}
}

// Stop ends every wait, and lets no further background job begin.
func (e *Engine) Stop() {
	e.closed.Store(true)
	for _, r := range e.all() {
		r.mail.queue(false, r.close)
	}
	e.beginRound() // which the closed replicas refuse
}

// Close empties the log into the stores, and closes the files. It follows Stop, once all that was
// passed to Go has returned.
func (e *Engine) Close() error {
	if err := e.lastCheckpoint(); err != nil {
		e.cfg.Logger.Warn("the log could not be emptied; the next start will read it", "error", err)
	}
	if err := e.closeFiles(); !vfs.IsFull(err) { // what a full disk does not take was never acknowledged
		return err
	}
	return nil
}

func (e *Engine) closeFiles() error {
	for _, r := range e.all() {
		r.store.Close()
	}
	return e.log.Close()
}
