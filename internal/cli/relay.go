package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/base/reread"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

type relayCmd struct {
	Spooling
	Naming
	Metric           []string        `sep:"none" placeholder:"SERIES[,as=NAME][,min=X][,max=X][,ends_after=DURATION]" help:"What to pass on of remote write (NAME, NAME{MATCHERS} or sum(NAME{MATCHERS})), its name in the archive, its limits, and after how long a silent series has left its sum. May be repeated."`
	Interval         client.Duration `required:"" placeholder:"DURATION" help:"The scrape interval, the sender's and the relay's own. A longer silence is unknown."`
	MachineLabel     string          `default:"instance" help:"The label that names the machine. A port is left off."`
	ReplicaLabel     []string        `placeholder:"NAME" help:"Labels that tell apart senders which scrape the same targets, or none (default: replica,*_replica,__replica__,replica_id, where the target's up has them too)."`
	Sender           []string        `sep:"none" placeholder:"URL" help:"The address of a Prometheus or vmagent that sends here, such as http://127.0.0.1:9090. The relay reads its targets, labels, filters and rules. Give one for each sender."`
	SenderSecretFile string          `placeholder:"FILE" help:"File with a bearer token for those addresses, or with the password of a user that they name."`
	SenderCA         string          `name:"sender-ca" placeholder:"FILE" help:"Their CA certificate, in PEM."`
	DistinctLabel    []string        `placeholder:"NAME" help:"Labels by which two senders' targets of one job and instance measure different things, so that both count."`
	OneSite          bool            `help:"Say that all targets belong to --site, though their own label site has several values."`
	WholeAfter       client.Duration `placeholder:"DURATION" help:"Say that the sender loses no part of a scrape, and delivers all within this time. Sums need this if the sender filters series, or does not count them."`
	WholeBefore      time.Time       `placeholder:"TIME" help:"Say that no part of the scrapes before this time was lost with another spool, or around an upgrade. An example is 2026-03-01T12:00:00Z."`
	PassLabel        []string        `placeholder:"NAME" help:"Labels of the series that become those of their machines, such as gpu,rack."`
	Pool             []string        `sep:"none" placeholder:"NAME{LABELS},size=N[,command=COMMAND]" help:"Machines that come and go, such as cloud{pool=\"cloud\"},size=2000: their labels, and the most at a time. Each is off while the --sender lists, or the bash command's output, lack it. One that lives only between two of those, and sends nothing, is never seen. May be repeated."`
	Listen           string          `default:"127.0.0.1:7690" help:"Where to listen. Beyond loopback, it takes --secret-file, --tls-cert and --tls-key."`
	SecretFile       string          `placeholder:"FILE" help:"File with the bearer token that senders must present."`
	AllowUser        []string        `placeholder:"USER" help:"Without a secret, the users who may send besides this one and root, such as prometheus; or all."`
	TLSCert          string          `name:"tls-cert" and:"tls" placeholder:"FILE" help:"The relay's certificate, in PEM."`
	TLSKey           string          `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key, in PEM."`
	ConfigFile       string          `name:"config" placeholder:"FILE" help:"A YAML file with further flags, such as interval: 30s. It is read again when it changes."`
	DryRun           bool            `help:"Store nothing, and list what would be stored or refused, and why."`
	DryRunListen     string          `placeholder:"ADDRESS" help:"Where a dry run takes remote write, which it drops (default: 127.0.0.1:7691, unless there is a --scrape)."`

	cfg    relay.Config
	limits map[string]spool.Limits
	// senders is [Console.Senders].
	senders http.RoundTripper
}

// shortestSecret keeps a secret from being guessed.
const shortestSecret = 16

func (c *relayCmd) Run(ctx context.Context, console *Console, reread rereadFlags) error {
	log := slog.New(slog.NewTextHandler(console.Err, nil))
	c.senders = console.Senders
	switch err := c.configure(log); {
	case err != nil:
		return err
	case c.DryRun:
		return c.dryRun(ctx, console)
	case c.ConfigFile != "":
		return c.keepServing(ctx, console, reread, log)
	}
	return c.serve(ctx, console)
}

// configure checks the flags, and makes the relay's settings of them.
func (c *relayCmd) configure(log *slog.Logger) error {
	if err := c.configureNames(log); err != nil {
		return err
	}
	if err := c.configureSenders(); err != nil {
		return err
	}
	if c.SecretFile != "" {
		secret, err := reread.New(parseSecret, c.SecretFile)
		if err != nil {
			return fmt.Errorf("--secret-file: %w", err)
		}
		c.cfg.Secret = secret.Get
	} else if err := localuser.Check(c.AllowUser); err != nil {
		return fmt.Errorf("%w, or give the relay a --secret-file", err)
	}
	guests, err := localuser.GuestsOf(c.AllowUser)
	c.cfg.Guests = guests
	return err
}

// configureNames does so for the flags that say what is stored, and as what.
func (c *relayCmd) configureNames(log *slog.Logger) error {
	cfg := relay.Config{MachineLabel: c.MachineLabel, ReplicaLabels: c.ReplicaLabel, Interval: c.Interval, Log: log}
	if err := c.configurePools(&cfg); err != nil {
		return err
	}
	cfg.Unnamed = c.unnamed()
	cfg.DistinctLabels, cfg.Site, cfg.OneSite = c.DistinctLabel, c.Site, c.OneSite
	if c.WholeAfter < 0 {
		return errors.New("--whole-after: give a length such as 6s")
	}
	names, err := c.told()
	if err != nil {
		return err
	}
	cfg.Names, c.names, cfg.WholeAfter, cfg.WholeBefore = names, &names, c.WholeAfter, c.WholeBefore.UnixMilli()
	labels := map[string]string{}
	for _, name := range cfg.PassLabels {
		labels[name] = "any"
	}
	maps.Copy(labels, c.Label)
	limits := map[string]spool.Limits{}
	for _, spec := range c.Metric {
		rule, err := relay.ParseRule(spec)
		if err != nil {
			return fmt.Errorf("--metric %s: %w", spec, err)
		}
		if _, taken := limits[rule.As]; taken {
			return fmt.Errorf("--metric %s: an earlier --metric has the same name in the archive: "+
				"give each its own with as=NAME", spec)
		}
		cfg.Rules, limits[rule.As] = append(cfg.Rules, rule), rule.Limits
	}
	if err := errors.Join(relay.CheckInterval(c.Interval), c.selectSeries(&cfg), checkNames(c.Site, "any", labels, limits)); err != nil {
		return err
	}
	c.cfg, c.limits = cfg, limits
	return cfg.CheckPools()
}

// serve runs a relay that has been configured, until ctx ends.
func (c *relayCmd) serve(ctx context.Context, console *Console) error {
	c.cfg.ReadSenders(ctx)
	for {
		if err := c.serveOnce(ctx, console); !errors.Is(err, errOutdated) {
			return err
		}
		c.cfg.Log.Info("starting anew, since the senders show which labels mark a pair")
	}
}

var errOutdated = errors.New("the senders' labels have changed")

func (c *relayCmd) serveOnce(ctx context.Context, console *Console) error {
	listener, scheme, err := c.listen(console)
	if err != nil {
		return err
	}
	defer listener.Close()
	return c.spoolWhile(ctx, "relay", c.limits, c.cfg.Log, func(ctx context.Context, readings *spool.Spool) error {
		cfg := c.cfg
		cfg.Spool = readings
		if console.RunCommand != nil {
			cfg.RunCommand = console.RunCommand
		}
		handler := relay.New(cfg)
		err := c.answer(ctx, listener, scheme, handler, handler.Run)
		if err == nil && ctx.Err() == nil {
			return errOutdated
		}
		return err
	})
}

// answer takes requests for as long as run lasts.
func (c *relayCmd) answer(ctx context.Context, listener net.Listener, scheme string, handler *relay.Relay, run func(context.Context)) error {
	defer handler.Close()
	server := &http.Server{
		Handler: handler, ErrorLog: slog.NewLogLogger(c.cfg.Log.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return relay.WithConnection(localuser.WithCaller(ctx, conn))
		},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 10 * time.Minute,
	}
	c.cfg.Log.Info("taking remote write", "url", scheme+"://"+listener.Addr().String()+relay.WritePath)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	run(ctx)
	closing := server.Close() // senders repeat a request that gets no answer
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return closing
}

func (c *relayCmd) selectSeries(cfg *relay.Config) (err error) {
	if len(c.Metric)+len(c.Series)+len(c.Preset) == 0 {
		return errors.New("say what to store, with --series, --preset or --metric")
	}
	cfg.Series, err = c.selectors()
	if err != nil {
		return err
	}
	host, _ := os.Hostname() // without one, a loopback address is refused
	machineOf := func(instance string) string { name, _ := cfg.Names.Name(instance); return name }
	cfg.Adviser = selection.NewAdviser(cfg.Series)
	cfg.Exporters, err = exporter.All(c.Scrape, host, machineOf, cfg.Series, cfg.Adviser)
	cfg.Series = append(cfg.Series, relay.Parts(cfg.Rules)...)
	return errors.Join(err, cfg.Series.Check())
}

func (c *relayCmd) listen(console *Console) (listener net.Listener, scheme string, err error) {
	if console.Listen != nil {
		listener, err = console.Listen(c.Listen)
		return listener, "http", err
	}
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && (c.SecretFile == "" || c.TLSCert == "") {
		return nil, "", fmt.Errorf("--listen %s would let other machines write as this site: "+
			"give --secret-file, --tls-cert and --tls-key, or run the relay beside the sender on 127.0.0.1", c.Listen)
	}
	var certificate *reread.Files[*tls.Certificate]
	if c.TLSCert != "" {
		if certificate, err = reread.New(parseKeyPair, c.TLSCert, c.TLSKey); err != nil {
			return nil, "", fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	listener, err = net.ListenTCP("tcp", address)
	if err != nil {
		return nil, "", fmt.Errorf("%w: choose another address with --listen", err)
	}
	if c.TLSCert == "" {
		return listener, "http", nil
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Get(), nil }
	return tls.NewListener(listener, &tls.Config{GetCertificate: current}), "https", nil
}

func parseKeyPair(files [][]byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(files[0], files[1])
	return &pair, err
}

func parseSecret(files [][]byte) (string, error) {
	secret := strings.TrimSpace(string(files[0]))
	if len(secret) < shortestSecret {
		return "", fmt.Errorf("the secret must have at least %d characters: make one with openssl rand -hex 24", shortestSecret)
	}
	return secret, nil
}
