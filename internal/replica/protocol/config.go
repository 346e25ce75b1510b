package protocol

import (
	"errors"
	"log/slog"

	"github.com/lacuna-archive/lacuna/model"
)

// The errors of a write or barrier that promise nothing. It is always safe to try again.
var (
	ErrUnavailable = errors.New("the shard is unavailable")
	ErrBusy        = errors.New("the shard has too much work in flight; try again shortly")
	ErrDisk        = errors.New("a replica's disk is full or failing; make room on it, or replace it")

	ErrContested  = unavailable("a conflicting fact is being decided; send it again")
	ErrBehind     = unavailable("this replica is catching up with its peers; try again shortly")
	errCannotSync = unavailable("this node's disk is full or failing, so it cannot catch up; ask another node")
	errNoPeer     = unavailable("neither of its other two replicas is serving; bring one of them back")
	errStarting   = unavailable("its replica on this node is not serving; see /v1/ready")
)

type unavailable string

func (u unavailable) Error() string { return ErrUnavailable.Error() + ": " + string(u) }
func (u unavailable) Unwrap() error { return ErrUnavailable }

// Store holds the confirmed facts.
type Store interface {
	Check(f *model.Fact) (news bool, err error)
	// Continuing finds, more cheaply, some of the facts that Check would call news.
	Continuing(facts []model.Fact, found func(i int))
	Apply(facts []model.Fact)
}

// Env is the world around a replica. No method calls the replica back at once: each done is
// called later, one at a time with all other calls.
type Env interface {
	Witness
	// Send sends a message, or loses it. It does not keep m.
	Send(node string, m *Message)
	// Log appends a record, in two parts, and returns its position. Synced follows an urgent one.
	Log(head, tail []byte, urgent bool) uint64
	// DiskError tells why the log cannot be synced just now, if so.
	DiskError() error
	// SyncHangs tells whether a sync of the log, for any shard, has lasted as long as makes a peer absent.
	SyncHangs() bool
	// Pull gives the store all that a node's store holds. It fails unless that replica is in the
	// given life throughout.
	Pull(node string, life uint64, done func(error))
	// Flush makes the store durable.
	Flush(done func(error))
	// Salvage sets the store's damaged parts aside, and names their days, which may be none. Nil means any.
	Salvage(done func(days []int64, err error))
	// Revision returns the revision of the node's inventory.
	Revision() uint64
	// Living says that a life has begun, in which the replica does not serve yet.
	Living(life uint64)
	// Serving says that the replica serves for the rest of its life.
	Serving()
	// Proved says whether the next process may take the disk for current, if it finds all that this one has synced.
	Proved(bool)
	// Dropped reports a fact that was never confirmed, and is now forgotten.
	Dropped(f *model.Fact, why string)
}

// Timing is in ticks. Safety depends on none of it.
type Timing struct {
	Resend   int // between repeats of an unanswered message
	Status   int // between messages that say that the replica is alive
	Silence  int // after which a peer is taken for absent
	Patience int // after which a barrier fails
	FenceOut int // after which an absent peer is fenced out
}

// Limits bound a replica's memory.
type Limits struct {
	OpenBytes    int // Weight of undecided facts, live and backlog each, at which writes get ErrBusy
	QueueBytes   int // of batches kept for a slow peer, beyond which it must pull from the store
	QueueBatches int
	Recent       int // forgotten batches whose names are remembered
	Barriers     int // queries that wait
	// BarriersAtOnce are asked before queries begin to share one. Each lists the open batches, and
	// every message is held against each, so without a limit a slow replica would only get slower.
	BarriersAtOnce int
}

// Config is what a replica is made of.
type Config struct {
	Node string
	// Founding says that this disk was empty when the cluster formed, and has been kept since.
	Founding bool
	// TrustDisk lets the first start finish without peers that are absent or rebuilding.
	TrustDisk bool
	// Proved says that the disk is known to be no old copy. It may still know of a loss.
	Proved bool
	Timing Timing
	Limits Limits
	Store  Store
	Env    Env
	// Quicker, if set, hints that one node answers sooner than another. A barrier asks that one first.
	Quicker func(node, other string) bool
	// Gone, if set, hints that nothing listens at a node's address.
	Gone   func(node string) bool
	Random func() uint64
	Logger *slog.Logger
}
