// Package node puts one archive node together: the transport to its peers, its
// copy of the inventory, its replicas, the query service and the HTTP API.
//
// A node starts in three stages. It listens at once, and says what it waits
// for. Once it has an inventory it takes every request, and passes on what it
// cannot serve. Once its replicas have caught up, it is ready.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/ingest"
	"github.com/lacuna-archive/lacuna/internal/ingest/contact"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/query/usage"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

// drainTimeout is how long a stopping node waits for the requests in progress.
const drainTimeout = 20 * time.Second

// Node is a running archive node.
type Node struct {
	// assembly lasts until all parts are in place. The keeper calls back before then.
	assembly sync.WaitGroup

	cfg      Config
	log      *slog.Logger
	registry *prometheus.Registry
	lock     *flock.Flock
	reads    vfs.Watched
	reserve  *vfs.Reserve
	room     room

	account     *memory.Account
	connections *connections
	excess      *api.Excess
	// handshaking counts the askers' TLS handshakes that wait.
	handshaking func() int

	transport *peer.Transport
	keeper    *keeper.Keeper
	ingest    *ingest.Service
	queries   *query.Service
	ledger    *usage.Ledger
	contacts  *contact.Book
	http      *http.Server
	// replica is set once the node has an inventory and has read its disk.
	replica atomic.Pointer[replica.Set]
	// unopened is why it could not read its disk at the last try.
	unopened atomic.Pointer[error]
	guard    expiryGuard
	proof    proof

	member, stopping atomic.Bool
	hasReadAhead     atomic.Bool
	cachesAll        atomic.Bool
	told             toldLoad
	load             atomic.Int64 // in percent of its cores
	// ctx ends when the node stops; its cause is the failure, if there was one.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup
}

// Start starts a node, without waiting for its peers.
func Start(cfg Config) (_ *Node, err error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if cfg.Credentials != nil {
		if err := cfg.Credentials.CheckHolder(cfg.Name); err != nil {
			return nil, err
		}
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	n := &Node{cfg: cfg, log: cfg.Logger, registry: prometheus.NewRegistry()}
	if n.lock, err = lockFolder(cfg.Dir); err != nil {
		return nil, err
	}
	clients, peers, err := cfg.listen()
	if err != nil {
		return nil, errors.Join(err, n.lock.Unlock())
	}
	n.account = memory.NewAccount(cfg.requestMemory())
	n.excess = api.NewExcess(cfg.Cores)
	clients = newPorch(clients, n.excess, n.hasSpareQuestions, min(porchPlacesEachCore*cfg.Cores, cfg.maxConnections()/8), n.registry)
	n.connections = limitConnections(clients, cfg.maxConnections(), n.account)
	clients = n.connections
	links := peer.Config{Name: cfg.Name, Listener: peers, Dial: cfg.Dial, Logger: n.log, AwaitScreen: true}
	n.handshaking = func() int { return 0 }
	if cfg.Credentials != nil {
		links.TLS, links.Trust = cfg.Credentials.PeerTLS(), cfg.Credentials
		clients, n.handshaking = listenTLS(clients, cfg.Credentials.ServerTLS(), cfg.Cores, n.crowded, n.starved, n.crowdedByQuestions, n.excess, n.registry)
	}
	n.transport = peer.New(links)
	if err := n.assemble(); err != nil {
		return nil, errors.Join(err, clients.Close(), n.transport.Close(), n.lock.Unlock())
	}
	n.queries.CountArriving(n.waitingOutside)
	n.log.Info("listening", "clients", clients.Addr(), "peers", peers.Addr(), "tls", cfg.Credentials != nil, "data", cfg.Dir)

	n.ctx, n.stop = context.WithCancelCause(context.Background())
	tellProgress(n.http)
	n.connections.part(n.http)
	n.spawn(func() error { return serveLines(n.http, clients) })
	n.spawn(n.run)
	n.spawn(n.logReadiness)
	n.spawn(n.logWarnings)
	n.spawn(n.measureLoad)
	n.spawn(n.tellLoad)
	n.spawn(func() error {
		select {
		case err := <-n.keeper.Failed():
			return err
		case <-n.ctx.Done():
			return nil
		}
	})
	return n, nil
}

// Serve runs a node until ctx ends or the node fails. A node starts again if it finds itself put back in time, or gets the word of [Trust].
func Serve(ctx context.Context, cfg Config) error {
	for {
		n, err := Start(cfg)
		if err != nil {
			return err
		}
		running, stop := context.WithCancelCause(ctx)
		var watching sync.WaitGroup
		watching.Go(func() { n.awaitTrust(running, func() { stop(errTrusted) }) })
		err = n.Run(running)
		stop(nil)
		watching.Wait()
		// The operator's word is about one start.
		cfg.TrustDisk = err == nil && errors.Is(context.Cause(running), errTrusted)
		if ctx.Err() != nil || !cfg.TrustDisk && !errors.Is(err, peer.ErrPutBack) {
			return err
		}
	}
}

const lockFile = "lock"

// lockFolder keeps other processes out of a data folder, until this one unlocks it or dies.
func lockFolder(dir string) (*flock.Flock, error) {
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("cannot make the data folder: %w", err)
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("cannot lock the data folder: %w", err)
	}
	if !locked {
		return nil, fmt.Errorf("another process is using the data folder %s: stop it, or give each node its own --data", dir)
	}
	return lock, nil
}

// assemble builds every part that needs no inventory to exist.
func (n *Node) assemble() (err error) {
	cfg := n.cfg
	n.reads.FS = cmp.Or(cfg.FS, vfs.OS)
	n.reserve = vfs.NewReserve(&n.reads, filepath.Join(cfg.Dir, "reserve"))
	n.ingest = ingest.New(ingest.Config{
		Transport: n.transport, Cores: cfg.Cores, Account: n.account, Connections: cfg.maxConnections(), Now: cfg.Now, Registerer: n.registry,
		Arriving: n.connections.arriving,
	})
	var firstAdmin func() *inventory.Token
	var key func() placement.Key
	if cfg.Credentials != nil {
		firstAdmin, key = cfg.Credentials.FirstAdmin, cfg.Credentials.Key
	}
	n.assembly.Add(1)
	defer n.assembly.Done()
	n.keeper, err = keeper.Open(keeper.Config{
		Name: cfg.Name, Zone: cfg.Zone, Addr: cfg.PeerListen, Dir: filepath.Join(cfg.Dir, "inventory"),
		CellLabel: cfg.CellLabel, ReplicaDir: n.replicaDir(), Standing: n.standing, Full: n.isFull, Disk: n.disk,
		Unopened: n.hasUnopened, Idle: n.isIdle, HeldSources: n.heldSources, OldReplicas: n.isOldCopy, ProofStands: n.proofStands, Serving: n.isServing,
		Peers: cfg.Peers, Retention: cfg.Retention, ReplaceAfter: cfg.ReplaceAfter, TrustDisk: cfg.TrustDisk, Markers: cfg.Markers,
		FirstAdmin: firstAdmin, Key: key, Transport: n.transport, Logger: n.log, Registerer: n.registry, Now: cfg.Now, FS: cfg.FS,
		CheckEnds: n.ingest.CheckEnds, SaveEnds: n.ingest.SaveEnds, Extents: n.ingest.Extents, Search: n.ingest.Search,
		Shards: n.shardReports, Outliers: n.outliers,
		Account: n.account, Reserve: n.reserve, MachineUptime: cfg.MachineUptime, KernelClock: cfg.KernelClock,
	})
	if err != nil {
		return err
	}
	n.ingest.SetInventory(n.keeper)
	n.ledger = usage.NewLedger(cfg.Name, cfg.SlowQuestion, n.log)
	programs := expr.NewProgram
	if cfg.NoPrograms {
		programs = nil
	}
	n.queries = query.New(query.Config{
		Transport: n.transport, Inventory: n.keeper, Cores: cfg.Cores, Account: n.account, Logger: n.log, Registerer: n.registry,
		CachesAll: n.cachesAll.Load,
		Asked:     n.ingest.NoteQuestion, Worked: n.noteWork, Now: n.keeper.Now, Connections: cfg.maxConnections(),
		Programs: programs, KeepToCores: cfg.ownsProcess && runtime.NumCPU() > cfg.Cores,
		Totals: totals.Config{Memory: cfg.totalsMemory(), Audit: cfg.AuditTotals},
	})
	if cfg.ownsProcess {
		processTenant.Store(new(tenant(n.queries)))
	}
	n.reads.Waiting = n.queries.DiskWait
	n.queries.OnStarved(n.ingest.NoteStarved)
	n.transport.Handle(methodStatus, n.serveStatus)
	n.transport.Handle(methodUsage, n.serveUsage)
	n.contacts = contact.NewBook(n.keeper.Now)
	n.transport.Handle(methodContacts, n.serveContacts)
	n.registerMetrics()
	kept := expr.NewKept(cfg.stepsMemory(), n.registry)
	kept.Always = cfg.AlwaysKeepSteps
	n.http = &http.Server{
		Handler: api.New(api.Config{
			Node: n, Keeper: n.keeper, Ingest: n.ingest, Queries: n.queries, Kept: kept, Account: n.account, Ledger: n.ledger, Excess: n.excess,
			Registry: n.registry, Logger: n.log, Tokens: cfg.Credentials != nil, Guests: cfg.Guests, Contacts: n.contacts,
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return localuser.WithCaller(withDistance(withGathering(ctx, c), c), c)
		},
		ConnState:         n.connections.track,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       2 * time.Minute,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	return nil
}

func (n *Node) replicaDir() string { return filepath.Join(n.cfg.Dir, "replica") }

// spawn runs a task whose failure stops the node.
func (n *Node) spawn(task func() error) {
	n.tasks.Go(func() {
		if err := task(); err != nil && !n.stopping.Load() {
			n.stop(err)
		}
	})
}

// run opens the replicas once there is an inventory, and keeps them in step with it.
func (n *Node) run() error {
	if err := n.keeper.Await(n.ctx); err != nil {
		return err
	}
	n.member.Store(true)
	n.guard.settled.Store(n.keeper.Current())
	n.spawn(n.settle)
	r, err := n.openReplicas(replica.Config{
		Name: n.cfg.Name, Dir: n.replicaDir(), Transport: n.transport, Inventory: n.keeper,
		Cores: n.cfg.Cores, Memory: n.cfg.Memory, Founding: n.keeper.Founding(), TrustDisk: n.keeper.TrustsDisk(), MayForget: n.mayForget,
		FS: n.reserve, Reads: &n.reads, Store: n.storeOptions(), Logger: n.log, Registerer: n.registry, Witness: witness{n.keeper},
		Backlog: n.queries.Backlog, Now: n.cfg.Now, CheckpointEvery: n.cfg.TidyEvery, IndexAtOnce: n.cfg.SealAtOnce, Marker: n.keeper.Marker(),
		Starved: n.starved,
	})
	if err != nil {
		return err
	}
	follow := follower{replica: r}
	follow.update(n.keeper.Current())
	n.replica.Store(r)
	n.spawn(n.holdRoom)
	n.ingest.SetReplica(r)
	n.queries.Serve(barrier(r))
	n.tasks.Go(func() { n.readAhead(r) })
	n.spawn(func() error { return n.prove(r) })
	for snapshot := range n.keeper.Watch(n.ctx) {
		follow.update(snapshot)
	}
	return nil
}

// Run waits until ctx ends or the node fails, and then closes it.
func (n *Node) Run(ctx context.Context) error {
	select {
	case <-ctx.Done():
		if !errors.Is(context.Cause(ctx), ErrAbrupt) {
			n.prepareToStop()
		}
		return n.Close()
	case <-n.ctx.Done():
		cause := context.Cause(n.ctx)
		if errors.Is(cause, keeper.ErrRemoved) {
			// That is no failure, and a supervisor should not start the node again.
			n.log.Warn("this node has no more to do", "reason", cause)
			cause = nil
		}
		return errors.Join(cause, n.Close())
	}
}

// Close finishes the requests in progress, and then stops every part.
// It must be called once.
func (n *Node) Close() error {
	n.stopping.Store(true)
	n.log.Info("stopping")
	n.queries.EndWaits()
	drain, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if n.http.Shutdown(drain) != nil {
		n.log.Warn("cutting off requests that did not finish in time", "waited", drainTimeout)
	}
	errs := []error{n.http.Close()}
	n.stop(nil)
	n.tasks.Wait()
	// The keeper needs the transport to hand over the lead. With that gone next,
	// peers turn to others at once, and no handler runs on a closed replica.
	errs = append(errs, n.keeper.Close(), n.transport.Close())
	n.queries.Close()
	if r := n.replica.Load(); r != nil {
		errs = append(errs, r.Close())
	}
	errs = append(errs, n.keeper.Marker().Close(), n.lock.Unlock())
	n.log.Info("stopped")
	return errors.Join(errs...)
}
