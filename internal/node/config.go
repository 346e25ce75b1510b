package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
)

// Config describes a node. Its errors speak of the flags of "lacuna serve".
type Config struct {
	Name, Zone string
	// CellLabel, if set, divides a new cluster into cells.
	CellLabel string
	// Dir is the data folder.
	Dir string
	// Listen and PeerListen are the addresses to listen on, for clients and for peers.
	Listen, PeerListen string
	// Peers holds the addresses at which the founding nodes reach each other, by
	// name. A node that is no founder joins the cluster of those that it names.
	Peers map[string]string
	// ReplaceAfter is how long a node may be silent before its shards are copied to others.
	ReplaceAfter time.Duration
	// SlowQuestion is how long a question takes before it is logged. Default: a second.
	SlowQuestion time.Duration
	// Retention is how long the node asks that readings be kept: zero for ever, or keeper.NoRetention.
	Retention time.Duration
	// Version names the program, for lacuna status.
	Version string
	// TrustDisk vouches that the data folder is current, for this start.
	TrustDisk bool
	// Markers keeps the marker that proves the data folder current after a restart. Without it, no start is proved.
	Markers marker.Host
	// Credentials turn on TLS and tokens. Without them the node listens only on loopback.
	Credentials *auth.Credentials
	// Guests are the other users of the machine who may read and write if there are no credentials.
	Guests localuser.Guests
	Resources
	Logger *slog.Logger

	// Tests replace the network with these. The defaults are plain TCP.
	Bind func(address string) (net.Listener, error)
	Dial func(ctx context.Context, node, address string) (net.Conn, error)
	// Now replaces the wall clock, which says what time it is. Waits and time-outs do not use it.
	Now func() time.Time
	// MachineUptime replaces the system's.
	MachineUptime func() steady.Micros
	// KernelClock, if set, tells whether a time service keeps the wall clock.
	KernelClock kernelclock.Reader
	// AlwaysKeepSteps keeps the steps of every range in PromQL, however little that gains. It is for tests.
	AlwaysKeepSteps bool
	// NoPrograms leaves all operators of an expression to the asked node. It is for tests that compare both ways.
	NoPrograms bool
	// TidyEvery replaces the minutes that pass between checkpoints, and before expiry relies on a snapshot
	// of the inventory. It is for tests in which days pass within seconds.
	TidyEvery time.Duration
	// SealAtOnce has the holes of every day leave memory after each checkpoint. It is for tests that have no months of data.
	SealAtOnce bool
	// AuditTotals has every use of running totals compared with the readings. It is for tests; see [totals.Config].
	AuditTotals bool
	// FS replaces the file system under Dir, for all but the folder's lock and Raft's own files.
	FS vfs.FS
}

func (cfg *Config) check() error {
	if err := catalog.CheckCellLabel(cfg.CellLabel); cfg.CellLabel != "" && err != nil {
		return fmt.Errorf("--cell-label: %w", err)
	}
	owners := map[string]string{}
	for name, address := range cfg.Peers {
		if other, taken := owners[address]; taken {
			return fmt.Errorf("--peers gives %q and %q the same address, %s: each node needs its own", min(name, other), max(name, other), address)
		}
		owners[address] = name
	}
	_, listed := cfg.Peers[cfg.Name]
	if len(cfg.Peers) == 0 || len(cfg.Peers) == 1 && listed {
		return errors.New("--peers names no other node, but every reading is kept on three: name them all, or try lacuna up")
	}
	if host, _, err := net.SplitHostPort(cfg.PeerListen); err == nil && !listed && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("other nodes cannot dial %s: add %s=HOST:PORT to --peers, to say where they reach this node", cfg.PeerListen, cfg.Name)
	}
	return nil
}

func (cfg *Config) listen() (clients, peers net.Listener, err error) {
	if clients, err = cfg.bind("--listen", cfg.Listen); err != nil {
		return nil, nil, err
	}
	if peers, err = cfg.bind("--peer-listen", cfg.PeerListen); err != nil {
		return nil, nil, errors.Join(err, clients.Close())
	}
	if cfg.Credentials == nil && cfg.Bind == nil { // a peer can change everything
		peers = localuser.Listener{Listener: peers}
	}
	return clients, peers, nil
}

func (cfg *Config) bind(flag, address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s must be HOST:PORT: %w", flag, err)
	}
	if cfg.Credentials == nil && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s %s can be reached from other machines, so the node needs credentials: make them with lacuna init and pass --credentials, or listen on 127.0.0.1", flag, address)
	}
	if cfg.Bind != nil {
		return cfg.Bind(address)
	}
	l, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: stop what uses the address, or choose another", flag, err)
	}
	return l, nil
}
