// Package keeper keeps a node's inventory current, and changes it.
//
// Changes are planned by the Raft leader and committed in one order. Every node then takes them
// into its own ledger, from Raft or from any peer, so reads, writes and restarts need no leader.
// A change is acknowledged once it is spread: durable on two holders of every shard. Any barrier
// therefore meets a node that has it.
package keeper

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"iter"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
	"github.com/lacuna-archive/lacuna/internal/inventory/raftgroup"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// DefaultReplaceAfter is how long a node may be silent before its seats go to others.
const DefaultReplaceAfter = 10 * time.Minute

// EndsFunc handles End facts, and returns a verdict on each: nil, or a *model.Conflict. Any other
// error means that nothing is known.
type EndsFunc func(context.Context, *inventory.Snapshot, []model.Fact) ([]error, error)

// Config describes a node.
type Config struct {
	Name string
	Zone string
	// CellLabel, if set, divides a new cluster into cells. An existing one must have been founded with it.
	CellLabel string
	// Addr is where peers reach this node, if Peers does not say.
	Addr string
	// Dir is the folder for the inventory.
	Dir string
	// ReplicaDir, if set, is the folder of the replicas, which must be of the same cluster.
	ReplicaDir string
	// Peers gives nodes' addresses by name, and overrides those in the inventory. If it names this
	// node and all of them are empty, they found a cluster. Otherwise this node joins theirs.
	Peers map[string]string
	// Retention is how long this node asks that readings be kept: zero for ever, or NoRetention. The
	// founders' is recorded, and later it can only lengthen the cluster's.
	Retention time.Duration
	// ReplaceAfter overrides DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// TrustDisk vouches that the disk is current, for this start.
	TrustDisk bool
	// Markers, if set, keeps the marker of the data folder, which is the one around Dir.
	Markers marker.Host
	// FirstAdmin, if set, gives a token that is added unless the inventory has ever held it.
	FirstAdmin func() *inventory.Token
	// Key, if set, gives the kind of key that the node has now.
	Key func() placement.Key

	Transport *peer.Transport
	// Account is the memory for declarations that other nodes pass on. Default: 2 GiB.
	Account *memory.Account
	// CheckEnds judges End facts and saves none. SaveEnds saves them.
	CheckEnds, SaveEnds EndsFunc
	Extents             ExtentsFunc
	Search              SearchFunc
	// Shards reports on the shards that this node holds or is copying.
	Shards func() map[int]placement.ShardReport
	// Full, if set, tells whether the disk has no room left, or fails writes.
	Full func() bool
	// Disk, if set, tells what room the replicas have.
	Disk func() placement.Disk
	// Unopened, if set, tells whether failing reads keep the node from opening its replicas.
	Unopened func() bool
	// Idle, if set, tells whether the replicas are not open yet, or their disk hangs, or fails writes though it has room.
	Idle func() bool
	// HeldSources, if set, returns the sources of which the replicas have any fact. It is called at most once, and
	// before Await has returned.
	HeldSources func() ([]model.SourceID, error)
	// OldReplicas, if set, tells whether the marker shows the replicas to be an old copy. It is called before Await has returned.
	OldReplicas func() bool
	// ProofStands, if set, tells whether the peers have let a replica serve on the marker's proof.
	ProofStands func() bool
	// Serving, if set, tells whether all the replicas vote and answer.
	Serving func() bool
	// Standing, if set, says how the replica of a shard stands with its peers at this very moment.
	Standing func(shard int) Standing
	// Outliers returns the extremes of this node's sources that break a limit which the snapshot
	// takes to hold or, with all, that it does not cover.
	Outliers func(s *inventory.Snapshot, all bool) []catalog.Extremes

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Now replaces the wall clock.
	Now func() time.Time
	// MachineUptime replaces the system's.
	MachineUptime func() steady.Micros
	// KernelClock, if set, tells whether a time service keeps the wall clock.
	KernelClock kernelclock.Reader
	// FS replaces the file system of the ledger and the identity.
	FS vfs.FS
	// Reserve, if set, lets Raft write on a full disk.
	Reserve *vfs.Reserve

	lostAfter time.Duration // replaces defaultLostAfter
	features  featureRange  // replaces this program's
}

// Keeper is a node's inventory service. It is safe for concurrent use.
type Keeper struct {
	cfg      Config
	log      *slog.Logger
	peers    *peer.Transport
	ledger   *ledger.Ledger
	saves    sharedCall[struct{}]
	group    *raftgroup.Group
	identity atomic.Pointer[identity]
	signer   ed25519.PrivateKey // nil without credentials
	life     string             // tells this process from others of the same name

	replicasOf string // the cluster that the replicas' folder named at the start, if any
	wasBehind  bool   // the ledger was empty or damaged at some start, and had not caught up by this one
	proof      proof
	receipts   receipts
	progress   progress
	callers    callers
	claim      atomic.Pointer[claim]
	answers    sync.Map // node → the introduction with which it answered the last dial
	parting    sync.Map // node → its kind of key, if it runs while it leaves, until revokedGrace after its removal

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	admitted chan struct{} // closed once the node is a member
	failed   chan error
	waiting  atomic.Pointer[string]
	caughtUp atomic.Bool
	ready    atomic.Bool
	leaving  atomic.Bool

	clock     clock
	sites     siteClocks
	lease     lease
	links     sync.Map // node → *link
	refreshes sharedCall[*inventory.Snapshot]
	admins    sharedCall[[][32]byte]

	leader       atomic.Pointer[leader] // while this node leads
	lastLeader   atomic.Pointer[string]
	declarations chan struct{} // holds a token for each declaration under way here
}

// Open reads the node's copy, and begins to form, join or catch up in the background.
func Open(cfg Config) (*Keeper, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	k := &Keeper{
		cfg: cfg, log: cfg.Logger, peers: cfg.Transport, life: randomID(),
		admitted: make(chan struct{}), failed: make(chan error, 1), declarations: make(chan struct{}, maxDeclarations),
	}
	id, err := loadIdentity(cfg.FS, cfg.Dir, cfg.Name, k.log)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(k.loadClock(), k.loadUnmet(), k.loadSigner()); err != nil {
		return nil, err
	}
	k.identity.Store(id)
	if k.ledger, err = ledger.Open(cfg.FS, cfg.Dir, k.log); err != nil {
		return nil, err
	}
	if needed := k.Current().Features; needed > cfg.features.Newest {
		return nil, errors.Join(errTooOld(cfg.Name, cfg.features.Newest, needed), k.ledger.Close())
	}
	if err := errors.Join(k.readReplicaMark(), k.checkOneCluster()); err != nil {
		return nil, errors.Join(err, k.ledger.Close())
	}
	k.noteWhetherBehind()
	k.peers.SetCluster(cmp.Or(id.Cluster, k.replicasOf))
	k.group, err = raftgroup.Open(raftgroup.Config{
		Dir: filepath.Join(cfg.Dir, "raft"), Transport: k.peers, Ledger: k.ledger, TrustDisk: k.TrustsDisk(), Logger: k.log,
		Reserve: cfg.Reserve,
	})
	if err != nil {
		return nil, errors.Join(err, k.ledger.Close())
	}
	k.takeMarker()
	k.loadProgress()
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.waitFor("it is starting")
	k.lastLeader.Store(new(""))
	k.callers.since = time.Now()
	k.peers.SetScreen(screen{k})
	k.setPeers(k.Current().Cluster)
	k.serve()
	k.registerMetrics()
	k.tasks.Go(k.followCluster)
	k.tasks.Go(k.run)
	k.tasks.Go(k.stopIfTold)
	return k, nil
}

func (cfg *Config) complete() error {
	if addr, ok := cfg.Peers[cfg.Name]; ok {
		cfg.Addr = addr
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.MachineUptime == nil {
		cfg.MachineUptime = machineUptime
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.HeldSources != nil {
		cfg.HeldSources = sync.OnceValues(cfg.HeldSources)
	}
	cfg.FS = cmp.Or(cfg.FS, vfs.OS)
	cfg.features = cmp.Or(cfg.features, featureRange{placement.OldestFeatures, placement.NewestFeatures})
	if cfg.ReplaceAfter == 0 {
		cfg.ReplaceAfter = DefaultReplaceAfter
	}
	if cfg.lostAfter == 0 {
		cfg.lostAfter = min(defaultLostAfter, cfg.ReplaceAfter)
	}
	err := cfg.self().Validate()
	for name, addr := range cfg.Peers {
		if err == nil {
			err = placement.Node{Name: name, Addr: addr}.Validate()
		}
	}
	return err
}

func (cfg *Config) self() placement.Node {
	return placement.Node{Name: cfg.Name, Addr: cfg.Addr, Zone: cfg.Zone, Retention: cfg.Retention.Milliseconds()}
}

// Close stops the service.
func (k *Keeper) Close() error {
	if l := k.leader.Load(); l != nil {
		l.abdicate()
	}
	k.stop()
	k.tasks.Wait()
	k.saveRecordsAtStop()
	return k.ledger.Close()
}

// Await returns once the node is a member of a formed cluster and has synced with the peers that
// it can reach.
func (k *Keeper) Await(ctx context.Context) error {
	select {
	case <-k.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-k.ctx.Done():
		return errStopped
	}
}

// Ready returns nil once the node has done its part in starting, and else what it waits for.
func (k *Keeper) Ready() error {
	if !k.ready.Load() {
		return errors.New(k.Waiting())
	}
	if k.progress.unsettled.Load() {
		return cmp.Or(k.ledger.Unsaved(), errUnsettled)
	}
	return k.ledger.Unsaved()
}

// Waiting returns what Await, and after it Ready, waits for.
func (k *Keeper) Waiting() string { return *k.waiting.Load() }

// Failed delivers the reason why the node cannot go on, such as ErrRemoved.
func (k *Keeper) Failed() <-chan error { return k.failed }

// ErrRemoved says that the node is no longer a member.
var ErrRemoved = errors.New("this node has been removed from the cluster, and its data is no longer needed; " +
	"to join again, start it on an empty --data folder and, if it has credentials, with a new name and key")

var errStopped = wire.Unavailablef("this node is stopping; ask another")

func (k *Keeper) fail(err error) {
	k.waitFor(err.Error())
	k.ready.Store(false)
	select {
	case k.failed <- err:
	default:
	}
}

func (k *Keeper) waitFor(reason string) { k.waiting.Store(&reason) }

// Founding reports whether this very disk was counted as empty when the cluster formed.
func (k *Keeper) Founding() bool {
	n, _ := k.Current().Node(k.cfg.Name)
	return n.FoundingDisk == k.identity.Load().Disk
}

// Current returns this node's latest snapshot, which may be stale.
func (k *Keeper) Current() *inventory.Snapshot { return k.ledger.Current() }

// Durable returns the latest revision on this node's disk.
func (k *Keeper) Durable() uint64 { return k.ledger.Durable() }

// Watch yields the current snapshot, and then the latest after each change, until ctx ends.
func (k *Keeper) Watch(ctx context.Context) iter.Seq[*inventory.Snapshot] {
	return func(yield func(*inventory.Snapshot) bool) {
		for {
			s, changed := k.ledger.Watch()
			if !yield(s) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			case <-k.ctx.Done():
				return
			}
		}
	}
}

// At returns the snapshot of exactly one revision, which the node named from holds.
func (k *Keeper) At(ctx context.Context, revision uint64, from string) (*inventory.Snapshot, error) {
	if k.Current().Revision < revision {
		if _, err := k.sync(ctx, from); err != nil {
			return nil, err
		}
	}
	if s := k.ledger.At(revision); s != nil {
		return s, nil
	}
	return nil, wire.Unavailablef("node %s is at inventory revision %d and does not hold revision %d; try again", k.cfg.Name, k.Current().Revision, revision)
}

// Decided returns the snapshot on which to plan a query whose range ends at to. That is the current
// one, unless a half-done declaration could add a source or a doubt to the answer; then it waits for the outcome.
func (k *Keeper) Decided(ctx context.Context, metric string, matchers catalog.Matchers, to int64) (*inventory.Snapshot, error) {
	if s := k.Current(); !s.Undecided(metric, matchers, to) {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for s := range k.Watch(ctx) {
		if !s.Undecided(metric, matchers, to) {
			return s, nil
		}
	}
	return nil, wire.Unavailablef("a declaration that changes this selection is half done, and the inventory has no leader to finish it; try again, or ask about an earlier range")
}

// followCluster tells the transport of changes in membership.
func (k *Keeper) followCluster() {
	var last *placement.Cluster
	for s := range k.Watch(k.ctx) {
		if s.Cluster != last {
			k.followKeys(last, s.Cluster)
			last = s.Cluster
			k.setPeers(last)
		}
		if _, member := s.Node(k.cfg.Name); !member && k.identity.Load().removedBy(s) {
			_ = sleep.For(k.ctx, time.Second) // so that whoever follows the removal through this node sees it end
			k.fail(ErrRemoved)
		}
	}
}
