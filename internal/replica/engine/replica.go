package engine

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// replica is this node's copy of one shard, and the protocol.Env of its core.
type replica struct {
	engine    *Engine
	shard     int
	prefix    []byte // of its log records
	store     *store.Shard
	logger    *slog.Logger
	mail      mailbox
	tickEvent func() // is tick
	cell      *marker.Cell
	keptProof atomic.Bool // the marker proved it at its start, and nothing has overruled that
	noting    sync.Mutex  // orders the notes in cell

	life                     atomic.Uint64
	serving, ticking, closed atomic.Bool
	awaited                  atomic.Uint64 // the position of its last urgent record
	logged                   atomic.Int64  // the bytes of facts in urgent records since it was last told of a sync
	told                     uint64        // the last position passed to Synced; belongs to Engine.sync
	tidy                     atomic.Bool   // no damaged file has been set aside since DropDamaged
	mayStop, witnessed       atomic.Bool
	resignedFor              atomic.Pointer[string]
	inChore                  atomic.Bool
	cramped                  atomic.Bool // a background job has found the disk full since the last housekeeping
	headBytes                atomic.Int64
	mailLoad                 [2]atomic.Int64 // bytes waiting: live, and bulk
	status                   published
	outcasts                 atomic.Pointer[[protocol.Seats]string]

	// The rest belongs to the mailbox's events.
	core            *protocol.Replica
	placement       protocol.Placement
	now             int
	pulls           []*pull
	learner         learner
	takingOverUntil int // tick
	rereading       rereading
	waiting         *waiting // while its store is unopened
}

// openReplica opens a shard. Trusted says that the operator has vouched for this copy of it.
func (e *Engine) openReplica(shard int, trusted bool) (*replica, error) {
	st, err := store.Open(e.cfg.FS, e.shardDir(shard), e.cfg.Store)
	if err != nil {
		return nil, fmt.Errorf("opening shard %d: %w", shard, err)
	}
	r := &replica{
		engine: e,
		shard:  shard,
		prefix: binary.AppendUvarint(nil, uint64(shard)),
		store:  st,
		logger: e.cfg.Logger.With("shard", shard),
		cell:   e.cfg.Marker.Shard(shard),
	}
	if r.mail.engine = e; st.Unopened() {
		r.waiting = &waiting{served: map[string]int{}, trades: map[string]bool{}}
	}
	r.core = protocol.New(protocol.Config{
		Node: e.cfg.Name, Founding: e.cfg.Founding && !e.old, TrustDisk: trusted, Proved: r.isProved(),
		Timing: e.cfg.Timing, Limits: e.cfg.Limits,
		Store: st, Env: r, Quicker: e.cfg.Quicker, Gone: e.cfg.Gone, Random: e.cfg.Random, Logger: r.logger,
	})
	r.tickEvent = r.tick
	r.publish()
	return r, nil
}

func (r *replica) tick() {
	r.ticking.Store(false)
	if r.closed.Load() {
		return
	}
	if r.now++; r.waiting != nil {
		r.reopen()
		r.publish()
		return
	}
	if r.now%r.engine.cfg.Resend == 1%r.engine.cfg.Resend {
		if err := r.store.Damage(); err != nil {
			r.core.Damaged(err)
		}
		r.reread()
	}
	r.core.Tick()
	if int(r.engine.now.Load())%r.engine.cfg.Status == 0 {
		r.core.Announce()
	}
	r.tickPulls()
	r.tickLearner()
	r.headBytes.Store(r.store.HeadBytes())
	r.publish()
}

func (r *replica) close() {
	r.core.Close()
	r.closed.Store(true)
}

// background runs a job in a pool, and passes its result to an event.
func (r *replica) background(p *pool, job func() error, done func(error)) {
	p.add(func() {
		err := job()
		if vfs.IsFull(err) {
			r.cramped.Store(true)
		}
		r.mail.queue(false, func() { done(err) })
	})
}

func (r *replica) Send(node string, m *protocol.Message) {
	r.engine.send(node, m.Bulk(), r.shard, itemMessage, m.Append)
}

func (r *replica) Log(head, tail []byte, urgent bool) uint64 {
	r.publishOutcasts() // a peer hears of a fence-out only once it is logged
	position := uint64(r.engine.log.Append(r.prefix, head, tail))
	if urgent {
		r.awaited.Store(position)
		r.logged.Add(int64(len(tail)))
		r.engine.outboxes.syncDue.Store(true)
	}
	return position
}

func (r *replica) DiskError() error { return r.engine.DiskError() }
func (r *replica) SyncHangs() bool  { return r.engine.SyncHangs() }
func (r *replica) Revision() uint64 { return r.engine.cfg.Revision() }

func (r *replica) Flush(done func(error)) { r.background(&r.engine.flushes, r.flush, done) }

func (r *replica) Salvage(done func([]int64, error)) {
	r.engine.Counters.Salvages.Add(1)
	r.learner.copied = false
	r.tidy.Store(false)
	var days []int64
	r.background(&r.engine.flushes, func() (err error) {
		defer r.noteStore()
		days, err = r.store.Salvage()
		return err
	}, func(err error) { done(days, err) })
}

func (r *replica) Living(life uint64) {
	r.serving.Store(false)
	r.life.Store(life)
}

func (r *replica) Serving() {
	r.publishOutcasts()
	r.serving.Store(true)
	r.publish()
	r.logger.Debug("serving")
	r.engine.housekeeping.kick()
}

func (r *replica) Dropped(f *model.Fact, why string) {
	r.engine.Counters.Dropped.Add(1)
	r.logger.Warn("dropped a fact that this node never acknowledged", "why", why,
		"metric", f.Source.Metric(), "machine", f.Source.Machine(), "epoch", f.Epoch, "seq", f.Seq, "time", f.Time,
		"readings", f.Len(), "first_values", f.Values[:min(f.Len(), 4)])
}

// View is the result of a barrier on one shard.
type View struct {
	// Err is nil if the barrier passed. Otherwise it wraps ErrUnavailable or ErrBusy.
	Err error
	// Peer is the node with which it passed, and Revision that of its inventory.
	Peer     string
	Revision uint64

	replica *replica
	life    uint64
}

// Extremes is [store.Shard.Extremes], over at least the facts acknowledged before the barrier began.
func (v View) Extremes(ids []model.SourceID, visit func(i int, least, greatest float64)) {
	if v.Err == nil {
		v.replica.store.Extremes(ids, visit)
	}
}

// Read takes a snapshot that holds every fact acknowledged or shown before the barrier began.
func (v View) Read(sources []model.SourceID, span model.Span) (*store.Reader, error) {
	if v.Err != nil {
		return nil, v.Err
	}
	reader, err := v.replica.store.Read(sources, span)
	if v.replica.life.Load() == v.life {
		return reader, err
	}
	if err == nil {
		reader.Close()
	}
	return nil, fmt.Errorf("%w: its replica on this node has just stopped serving; try again", protocol.ErrUnavailable)
}
