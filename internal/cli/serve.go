package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/reread"
	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

type serveCmd struct {
	Name         string          `required:"" help:"This node's name, which never changes."`
	Data         string          `required:"" placeholder:"DIR" help:"Folder for this node's data. It is made if it is missing."`
	Listen       string          `required:"" placeholder:"HOST:PORT" help:"Address to listen on for clients."`
	PeerListen   string          `required:"" placeholder:"HOST:PORT" help:"Address to listen on for other nodes."`
	Peers        []string        `required:"" placeholder:"NAME=HOST:PORT" help:"Where the founding nodes reach each other; the same at every start. A node that is not a founder joins their cluster."`
	Zone         string          `help:"Failure zone, such as a rack. A shard's replicas go to different zones."`
	CellLabel    string          `placeholder:"LABEL" help:"Divide a new cluster into cells of six nodes or more, and keep machines that share this label's value in one."`
	Retention    *retention      `placeholder:"DURATION" help:"How long to keep readings, or forever. A new cluster records it (default: 90d); later it can only lengthen that."`
	ReplaceAfter client.Duration `default:"10m" help:"How long a node may be silent before its shards are copied to others (default: ${default})."`
	SlowQuestion client.Duration `default:"1s" help:"Log the questions that take this long (default: ${default})."`
	Credentials  string          `env:"LACUNA_CREDENTIALS" placeholder:"DIR" help:"Folder that lacuna init made. Needed to listen beyond loopback."`
	TLSCert      string          `name:"tls-cert" and:"tls" placeholder:"FILE" help:"A public certificate, which browsers get if they ask for a name that node.pem lacks."`
	TLSKey       string          `name:"tls-key" and:"tls" placeholder:"FILE" help:"Its key."`
	AllowUser    []string        `placeholder:"USER" help:"Without credentials, the users who may read and write besides this one and root, or all."`
	TrustDisk    bool            `help:"For this start, vouch that no later data folder of this node is to be had, and go on without peers that are away or have lost data. On an older copy, this gives up what was saved since."`
	MarkerDir    marker.Folder   `env:"LACUNA_MARKER_DIR" placeholder:"DIR" help:"Folder on a tmpfs for the marker, which proves after a restart that the data folder is current (default: /dev/shm/lacuna-UID)."`
	LogFormat    string          `enum:"text,json" default:"text" help:"Format of the log on standard error: text or json."`
	LogLevel     string          `enum:"debug,info,warn,error" default:"info" help:"Least level to log: debug, info, warn or error."`
	// StopWithStdin ties a node to the process that started it; see package localcluster.
	StopWithStdin bool `hidden:"" env:"LACUNA_STOP_WITH_STDIN"`
}

// retention is a duration, or zero for "forever".
type retention time.Duration

func (r *retention) UnmarshalText(text []byte) error {
	ms, err := placement.ParseRetention(string(text))
	if *r = 0; ms <= math.MaxInt64/int64(time.Millisecond) { // a time.Duration ends at 292 years
		*r = retention(time.Duration(ms) * time.Millisecond)
	}
	return err
}

// Run serves until ctx ends.
func (c *serveCmd) Run(ctx context.Context, console *Console) (err error) {
	cfg := node.Config{
		Name: c.Name, Zone: c.Zone, Dir: c.Data, Listen: c.Listen, PeerListen: c.PeerListen,
		ReplaceAfter: c.ReplaceAfter.Std(), Retention: keeper.NoRetention, TrustDisk: c.TrustDisk,
		SlowQuestion: c.SlowQuestion.Std(), CellLabel: c.CellLabel, Markers: cmp.Or(c.MarkerDir, marker.UsersFolder()),
		KernelClock: kernelclock.System,
	}
	if c.Retention != nil {
		cfg.Retention = time.Duration(*c.Retention)
	}
	cfg.Version = programVersion()
	if cfg.Logger, err = c.logger(console.Err); err != nil {
		return err
	}
	if cfg.Peers, err = parsePeers(c.Peers); err != nil {
		return err
	}
	if c.Credentials != "" {
		if cfg.Credentials, err = auth.Load(c.Credentials); err != nil {
			return fmt.Errorf("--credentials: %w", err)
		}
	} else if err := localuser.Check(c.AllowUser); err != nil {
		return fmt.Errorf("%w, or make credentials with lacuna init and pass --credentials", err)
	}
	if err := c.showPublic(cfg.Credentials); err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.StopWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, console.In) // an error is an end too
			stop()
		}()
	}
	if cfg.Resources, err = node.TuneProcess(); err != nil {
		return err
	}
	if cfg.Guests, err = localuser.GuestsOf(c.AllowUser); err != nil {
		return err
	}
	return node.Serve(ctx, cfg)
}

func (c *serveCmd) showPublic(credentials *auth.Credentials) error {
	if c.TLSCert == "" {
		return nil
	}
	if credentials == nil {
		return errors.New("they need --credentials too")
	}
	public, err := reread.New(parseKeyPair, c.TLSCert, c.TLSKey)
	if err != nil {
		return err
	}
	return credentials.ShowPublic(public)
}

func (c *serveCmd) logger(out io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(c.LogLevel)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(out, options)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(out, options)
	}
	return slog.New(handler).With("node", c.Name), nil
}

func parsePeers(entries []string) (map[string]string, error) {
	peers := map[string]string{}
	for _, entry := range entries {
		name, address, ok := strings.Cut(strings.TrimSpace(entry), "=")
		if _, _, err := net.SplitHostPort(address); !ok || name == "" || err != nil {
			return nil, fmt.Errorf("--peers: %q is not NAME=HOST:PORT", entry)
		}
		if _, twice := peers[name]; twice {
			return nil, fmt.Errorf("--peers names %q twice: give each node a name of its own", name)
		}
		peers[name] = address
	}
	return peers, nil
}
