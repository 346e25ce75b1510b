package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/reread"
)

// Connection holds the flags of every command that talks to an archive. Embed it.
type Connection struct {
	URL       []string `name:"url" env:"LACUNA_URL" default:"http://127.0.0.1:7700" placeholder:"URL" group:"Connection" help:"Address of a node, or of several with commas between (default: ${default})."`
	Token     string   `env:"LACUNA_TOKEN" group:"Connection" help:"Token to send. Other users of this machine can see a flag: prefer the variable or --token-file."`
	TokenFile string   `env:"LACUNA_TOKEN_FILE" placeholder:"FILE" group:"Connection" help:"File that holds the token."`
	CA        string   `name:"ca" env:"LACUNA_CA" placeholder:"FILE" group:"Connection" help:"The cluster's CA certificate, in PEM."`

	transport http.RoundTripper
}

// AfterApply is called by the parser.
func (c *Connection) AfterApply(console *Console) error {
	c.transport = console.Transport
	return nil
}

// chooseToken leaves a command one of the token and its file. A flag beats a variable, and the two variables are refused,
// since the one that was forgotten may be an administrator's.
func chooseToken(command *kong.Context) error {
	var given, inherited []*kong.Flag
	for _, flag := range command.Flags() {
		switch {
		case flag.Name != "token" && flag.Name != "token-file", flag.Target.IsZero():
		case givenFlag(command, "--"+flag.Name) != nil:
			given = append(given, flag)
		default:
			inherited = append(inherited, flag)
		}
	}
	switch {
	case len(inherited) > 1:
		return errors.New("LACUNA_TOKEN and LACUNA_TOKEN_FILE are both set: unset one, or choose with --token-file")
	case len(given) == 1 && len(inherited) == 1:
		inherited[0].Target.SetZero()
	}
	return nil
}

// Config returns the client settings that the flags describe.
func (c *Connection) Config() (client.Config, error) {
	cfg := client.Config{URLs: c.URL, Token: c.Token, Transport: c.transport}
	if c.TokenFile != "" {
		token, err := reread.New(parseToken, c.TokenFile)
		if err != nil {
			return cfg, fmt.Errorf("--token-file: %w", err)
		}
		cfg.Token, cfg.RenewedToken = token.Get(), token.Get
	}
	if c.CA != "" {
		roots, err := reread.New(c.parseCA, c.CA)
		if err != nil {
			return cfg, fmt.Errorf("--ca: %w", err)
		}
		cfg.TLS, cfg.RenewedRoots = &tls.Config{RootCAs: roots.Get()}, roots.Get
	}
	return cfg, nil
}

func parseToken(contents [][]byte) (string, error) {
	token := strings.TrimSpace(strings.TrimPrefix(string(contents[0]), "\ufeff"))
	if token == "" {
		return "", errors.New("the file is empty: put the token in it")
	}
	return token, client.CheckToken(token)
}

func (c *Connection) parseCA(contents [][]byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(contents[0]) {
		return nil, fmt.Errorf("%s holds no PEM certificate: name the CA file that lacuna init wrote", c.CA)
	}
	return roots, nil
}

// Client returns a client for the archive that the flags describe. Close it after use.
func (c *Connection) Client() (*client.Client, error) {
	cfg, err := c.Config()
	if err != nil {
		return nil, err
	}
	return client.New(cfg)
}

// How long commands go on trying while no node will serve them.
const (
	// askingPatience is short, because a person is waiting, but it allows for one Retry-After.
	askingPatience = 1500 * time.Millisecond
	// changingPatience outlasts the election of a leader for the inventory.
	changingPatience = 30 * time.Second
)

// asker returns a client for a command that only asks.
func (c *Connection) asker() (*client.Client, error) { return c.withPatience(askingPatience) }

// changer returns a patient client, but fails quickly if no node is there at all.
func (c *Connection) changer(ctx context.Context, patience time.Duration) (*client.Client, error) {
	asker, err := c.asker()
	if err != nil {
		return nil, err
	}
	defer asker.Close()
	if _, err := asker.Cluster(ctx); err != nil && !errors.As(err, new(*client.Error)) {
		return nil, err
	}
	return c.withPatience(patience)
}

func (c *Connection) withPatience(patience time.Duration) (*client.Client, error) {
	cfg, err := c.Config()
	if err != nil {
		return nil, err
	}
	cfg.Patience = patience
	return client.New(cfg)
}
