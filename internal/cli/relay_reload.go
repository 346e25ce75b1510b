package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
)

var errReloads = errors.New("the flags have changed")

// keepServing runs a relay, and starts it anew in this process whenever its file gives it other flags. So a reload
// has the rules of a restart.
func (c *relayCmd) keepServing(ctx context.Context, console *Console, reread rereadFlags, log *slog.Logger) error {
	text, err := os.ReadFile(c.ConfigFile)
	if err != nil {
		return err
	}
	for former := c; ; {
		var next *relayCmd
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return c.serve(running, console) })
		group.Go(func() (err error) {
			next, text, err = c.awaitFlags(running, text, reread, log)
			return err
		})
		switch err := group.Wait(); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errReloads):
			log.Info("reloading", "file", c.ConfigFile)
			former, c = c, next
		case former == c:
			return err
		default:
			log.Error(keepsFlags, "error", err)
			c = former
		}
	}
}

const keepsFlags = "the changed --config file cannot be used, so the relay goes on as it was"

// awaitFlags returns errReloads with valid flags, when it is time to change to them. It also returns the latest text of the file.
func (c *relayCmd) awaitFlags(ctx context.Context, text []byte, reread rereadFlags, log *slog.Logger) (*relayCmd, []byte, error) {
	for {
		changed, err := awaitChange(ctx, c.ConfigFile, text)
		if err != nil {
			return nil, text, err
		}
		text = changed
		commands, err := reread()
		if err == nil {
			err = c.checkSuccessor(&commands.Relay, log)
		}
		if err != nil {
			log.Error(keepsFlags, "error", err)
			continue
		}
		if len(c.Scrape) > 0 && sleep.Until(ctx, agent.BetweenTicks(time.Now(), c.Interval)) != nil {
			return nil, text, ctx.Err()
		}
		return &commands.Relay, text, errReloads
	}
}

func (c *relayCmd) checkSuccessor(next *relayCmd, log *slog.Logger) error {
	if next.Spool != c.Spool || next.DryRun {
		return errors.New("spool and dry-run take a restart")
	}
	return next.configure(log)
}
