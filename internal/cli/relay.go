package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

type relayCmd struct {
	Spooling
	Metric       []string        `required:"" sep:"none" placeholder:"NAME[,as=NAME][,min=X][,max=X]" help:"A metric to pass on, its name in the archive, and its limits. May be repeated."`
	Interval     client.Duration `required:"" placeholder:"DURATION" help:"The sender's scrape interval. A longer silence is unknown."`
	MachineLabel string          `default:"instance" help:"The label that names the machine. A port is left off."`
	Listen       string          `default:"127.0.0.1:7690" help:"Where to listen. Beyond loopback, it takes --secret-file, --tls-cert and --tls-key."`
	SecretFile   string          `placeholder:"FILE" help:"File with the bearer token that senders must present."`
	TLSCert      string          `name:"tls-cert" and:"tls" placeholder:"FILE" help:"The relay's certificate, in PEM."`
	TLSKey       string          `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key, in PEM."`
}

// shortestSecret keeps a secret from being guessed.
const shortestSecret = 16

func (c *relayCmd) Run(ctx context.Context, console *Console) error {
	log := slog.New(slog.NewTextHandler(console.Err, nil))
	cfg := relay.Config{Metrics: map[string]string{}, MachineLabel: c.MachineLabel, Interval: c.Interval, Log: log}
	limits := map[string]spool.Limits{}
	for _, spec := range c.Metric {
		from, to, l, err := parseRelayed(spec)
		if err != nil {
			return fmt.Errorf("--metric %s: %w", spec, err)
		}
		if _, taken := limits[to]; taken || cfg.Metrics[from] != "" {
			return fmt.Errorf("--metric %s: an earlier --metric has the same name: give each once", spec)
		}
		cfg.Metrics[from], limits[to] = to, l
	}
	if err := errors.Join(relay.CheckInterval(c.Interval), checkNames(c.Site, "any", c.Label, limits)); err != nil {
		return err
	}
	if c.SecretFile != "" {
		secret, err := os.ReadFile(c.SecretFile)
		if err != nil {
			return fmt.Errorf("--secret-file: %w", err)
		}
		if cfg.Secret = strings.TrimSpace(string(secret)); len(cfg.Secret) < shortestSecret {
			return fmt.Errorf("--secret-file: the secret must have at least %d characters: make one with openssl rand -hex 24", shortestSecret)
		}
	}
	listener, scheme, err := c.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	return c.spoolWhile(ctx, "relay", limits, log, func(ctx context.Context, readings *spool.Spool) error {
		cfg.Spool = readings
		server := &http.Server{
			Handler: relay.New(cfg), ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
			ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 10 * time.Minute,
		}
		log.Info("taking remote write", "url", scheme+"://"+listener.Addr().String()+relay.WritePath)
		failed := make(chan error, 1)
		go func() { failed <- server.Serve(listener) }()
		select {
		case err := <-failed:
			return err
		case <-ctx.Done():
			return server.Close() // senders repeat a request that gets no answer
		}
	})
}

func (c *relayCmd) listen() (_ net.Listener, scheme string, err error) {
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && (c.SecretFile == "" || c.TLSCert == "") {
		return nil, "", fmt.Errorf("--listen %s would let other machines write as this site: give --secret-file, --tls-cert and --tls-key, or run the relay beside the sender on 127.0.0.1", c.Listen)
	}
	var certificate tls.Certificate
	if c.TLSCert != "" {
		if certificate, err = tls.LoadX509KeyPair(c.TLSCert, c.TLSKey); err != nil {
			return nil, "", fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, "", fmt.Errorf("%w: choose another address with --listen", err)
	}
	if c.TLSCert == "" {
		return listener, "http", nil
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}}), "https", nil
}

// parseRelayed reads a metric's name at the sender, its name in the archive, and its limits.
func parseRelayed(spec string) (from, to string, limits spool.Limits, err error) {
	parts := strings.Split(spec, ",")
	from, to = parts[0], parts[0]
	for _, part := range parts[1:] {
		key, text, _ := strings.Cut(part, "=")
		number, err := strconv.ParseFloat(text, 64)
		switch {
		case key == "as":
			to = text
		case key == "min" && err == nil:
			limits.Min = new(client.Float(number))
		case key == "max" && err == nil:
			limits.Max = new(client.Float(number))
		default:
			return "", "", limits, fmt.Errorf("%q is none of as=NAME, min=NUMBER and max=NUMBER: give each metric its own --metric", part)
		}
	}
	return from, to, limits, nil
}
