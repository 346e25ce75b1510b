package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// Connection holds the flags of every command that talks to an archive. Embed it.
type Connection struct {
	URL       []string `name:"url" env:"LACUNA_URL" default:"http://127.0.0.1:7700" placeholder:"URL" group:"Connection" help:"Address of a node, or of several with commas between (default: ${default})."`
	Token     string   `env:"LACUNA_TOKEN" group:"Connection" help:"Token to send. Other users of this machine can see a flag: prefer the variable or --token-file."`
	TokenFile string   `env:"LACUNA_TOKEN_FILE" placeholder:"FILE" group:"Connection" help:"File that holds the token."`
	CA        string   `name:"ca" env:"LACUNA_CA" placeholder:"FILE" group:"Connection" help:"The cluster's CA certificate, in PEM."`
}

// Config returns the client settings that the flags describe.
func (c *Connection) Config() (client.Config, error) {
	cfg := client.Config{URLs: c.URL, Token: c.Token}
	if c.TokenFile != "" {
		token, err := os.ReadFile(c.TokenFile)
		if err != nil {
			return cfg, fmt.Errorf("--token-file: %w", err)
		}
		cfg.Token = strings.TrimSpace(string(token))
	}
	if c.CA != "" {
		pem, err := os.ReadFile(c.CA)
		if err != nil {
			return cfg, fmt.Errorf("--ca: %w", err)
		}
		cfg.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !cfg.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return cfg, fmt.Errorf("--ca: %s holds no PEM certificate: name the CA file that lacuna init wrote", c.CA)
		}
	}
	return cfg, nil
}

// Client returns a client for the archive that the flags describe. Close it after use.
func (c *Connection) Client() (*client.Client, error) {
	cfg, err := c.Config()
	if err != nil {
		return nil, err
	}
	return client.New(cfg)
}
