package spool

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestASpoolOfFormat1MayMoveAsItIsUpgraded(t *testing.T) {
	t.Parallel()
	archive, dir := nodetest.Start(t, 3).Client(), t.TempDir()
	stamp, err := (&Spool{cfg: Config{Dir: dir}}).renewStamp()
	must(t, err)
	writeFormat1(t, filepath.Join(dir, recordlog.HeadName), append(goldenFormat1(t), stored{"meta", []byte(stampName), stamp}))
	s, err := Open(Config{Dir: dir, Limit: 1 << 20, Site: "troon", OwnMachine: true, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer s.Close()
	// The sample is years old, so its sources are moved to where they have not expired.
	start := (time.Now().UnixMilli()/30_000 - 10) * 30_000
	must(t, s.Update(func(tx *Tx) {
		for i, machine := range []string{"n0", "n1"} {
			source, _ := tx.Source(machine, "load", 30_000)
			source.Restart(start)
			source.first = start
			// n1 at that site began at another time, and so is another machine.
			_, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
				Name: machine, Site: "ayr", Start: new(start - int64(i)*30_000),
				Streams: map[string]client.Stream{"load": {Period: 30_000}},
			}}})
			must(t, err)
		}
	}))
	ctx, stop := context.WithCancel(t.Context())
	var forwarding sync.WaitGroup
	defer forwarding.Wait()
	defer stop()
	forwarding.Go(func() { _ = s.Forward(ctx, archive) })
	var moved []client.Machine
	waittest.Eventually(t, "both machines at the new site", func() bool {
		listing, err := archive.Machines(ctx, `{site="troon"}`)
		if err == nil {
			moved = listing.Machines
		}
		return len(moved) == 2
	})
	if moved[0].Name != "n0" || moved[0].Term != 2 || moved[1].Name != "n1@troon" {
		t.Errorf("got %+v", moved)
	}
}
