package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/pool"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
)

// configureSenders gives the relay a reader for each --sender.
func (c *relayCmd) configureSenders() (err error) {
	cfg := sender.Config{Transport: c.senders, ReadsDiscovery: slices.ContainsFunc(c.cfg.Pools, func(p pool.Pool) bool { return p.Command == "" })}
	_, cfg.ReceiverPort, _ = net.SplitHostPort(c.Listen) // a wrong address is refused when the relay listens
	cfg.Secret, cfg.TLS, err = readCredentials("sender", c.SenderSecretFile, c.SenderCA)
	if err != nil {
		return err
	}
	for _, cfg.URL = range c.Sender {
		reader, err := sender.NewReader(cfg)
		if err != nil {
			return fmt.Errorf("--sender: %w", err)
		}
		c.cfg.Senders = append(c.cfg.Senders, reader)
	}
	return nil
}

// readCredentials reads the files of the flags --PREFIX-secret-file and --PREFIX-ca, if they are given.
func readCredentials(prefix, secretFile, caFile string) (secret string, config *tls.Config, _ error) {
	if secretFile != "" {
		text, err := os.ReadFile(secretFile)
		if err != nil {
			return "", nil, fmt.Errorf("--%s-secret-file: %w", prefix, err)
		}
		secret = strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		config = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return "", nil, fmt.Errorf("--%s-ca: %w", prefix, cmp.Or(err, errors.New("the file holds no PEM certificate")))
		}
	}
	return secret, config, nil
}
