package drive

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/lacuna-archive/lacuna/client"
)

// Most requests of a run go to a node without a client. They take up a renewed CA or token as a client does.

func transport(cfg client.Config) http.RoundTripper {
	if cfg.Transport != nil {
		return cfg.Transport
	}
	t := client.NewTransport(cfg.TLS)
	if cfg.RenewedRoots != nil {
		t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			config := cmp.Or(cfg.TLS, new(tls.Config)).Clone()
			config.RootCAs = cfg.RenewedRoots()
			return client.NewTransport(config).DialTLSContext(ctx, network, address)
		}
	}
	return t
}

func token(cfg client.Config) string {
	if cfg.RenewedToken != nil {
		return cfg.RenewedToken()
	}
	return cfg.Token
}
