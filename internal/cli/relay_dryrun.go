package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// dryRun runs the relay on a spool that is never sent, and prints what it took.
func (c *relayCmd) dryRun(ctx context.Context, console *Console) error {
	listens, address := len(c.Scrape) == 0 || c.DryRunListen != "", cmp.Or(c.DryRunListen, "127.0.0.1:7691")
	if listens && address == c.Listen {
		return errors.New("a dry run drops what it is sent, so it must not take the relay's address: give another with --dry-run-listen")
	}
	dir, err := os.MkdirTemp("", "lacuna-dry-run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c.cfg.ReadSenders(ctx)
	cfg := c.cfg
	cfg.Spool, err = spool.Open(spool.Config{Dir: dir, Limit: 1 << 30, Site: c.Site, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer cfg.Spool.Close()
	trial := relay.NewTrial(cfg)
	if listens {
		c.Listen = address
		listener, scheme, err := c.listen(console)
		if err != nil {
			return err
		}
		defer listener.Close()
		cfg.Log.Info("this is a dry run, which stores nothing: give the sender the following url as a second remote_write, for three intervals")
		if err := c.answer(ctx, listener, scheme, trial.Relay, trial.Run); err != nil {
			return err
		}
	}
	return trial.Report(context.WithoutCancel(ctx), console.Out)
}
