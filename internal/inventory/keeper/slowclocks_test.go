package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/wire"
)

// skews says how far each clock is off. The sender's is not told if it is nil, and start, from the true time, is left out.
type skews struct {
	n1, others, producer, asker time.Duration
	sender, start               *time.Duration
}

// begins returns how far from the true time a machine begins.
func (s skews) begins(t *testing.T) (lead time.Duration) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		cluster := formed(t, 3, func(cfg *Config) {
			off := map[bool]time.Duration{true: s.n1, false: s.others}[cfg.Name == "n1"]
			cfg.Now = func() time.Time { return time.Now().Add(off) }
		})
		cluster.declare("n1", "first")
		time.Sleep(5 * time.Second)
		now, ctx, asked := time.Now(), t.Context(), cluster.node("n2")
		cluster.node("n3").NoteReading(now.Add(s.producer - 3*time.Second).UnixMilli())
		if err := cluster.node("n1").Recorded(ctx, now.Add(s.asker).UnixMilli()); err != nil {
			t.Fatal(err)
		}
		if s.sender != nil {
			ctx = asked.WithSenderTime(ctx, now.Add(*s.sender))
		}
		machine := wire.Machine{Name: "second", Site: "ayr", Streams: map[string]wire.Stream{"jobs": {Period: 1000}}}
		if s.start != nil {
			machine.Start = new(now.Add(*s.start).UnixMilli())
		}
		if _, err := asked.Declare(ctx, wire.Declaration{Machines: []wire.Machine{machine}}); err != nil {
			t.Fatal(err)
		}
		lead = time.UnixMilli(asked.Current().Machine("second").Streams[0].Start).Sub(now)
	})
	return lead
}

func TestAMachineBeginsAtTheTrueTime(t *testing.T) {
	t.Parallel()
	right := new(time.Duration)
	for name, s := range map[string]skews{
		"two slow nodes":                          {others: -time.Minute},
		"two slow nodes and a slow producer":      {others: -time.Minute, producer: -time.Minute, sender: right},
		"a fast node":                             {n1: time.Minute},
		"a fast producer and a fast sender":       {producer: time.Minute, sender: new(time.Minute)},
		"a fast node with its own producer":       {n1: time.Minute, producer: time.Minute},
		"that, and a question about all of today": {n1: time.Minute, producer: time.Minute, asker: time.Hour},
		"a fast node with its own asker":          {n1: time.Minute, asker: time.Minute},
		"a fast node with both":                   {n1: time.Minute, producer: time.Minute, asker: time.Minute, sender: right},
		"a node and a producer that have leapt":   {n1: 8 * time.Minute, producer: 8 * time.Minute},
	} {
		if lead := s.begins(t); lead < 0 || lead > 5*time.Second {
			t.Errorf("with %s, a machine begins %v from now", name, lead)
		}
	}
}

// Producers with right clocks have made answers complete up to the true time.
func TestKnownIssueOfSlowClocksThatPassForRight(t *testing.T) {
	t.Parallel()
	for _, s := range []skews{{n1: -time.Minute, others: -time.Minute}, {others: -time.Minute, start: new(-30 * time.Second)}} {
		var found error
		if s.begins(t) < 0 {
			found = errors.New("a machine begins in the past")
		}
		knowntest.Open(t, "begins in the past", found)
	}
}

func TestKnownIssueOfAFastMachineThatPassesForTheRightOne(t *testing.T) {
	t.Parallel()
	var found error
	if (skews{n1: time.Minute, producer: time.Minute, asker: time.Minute}).begins(t) > 5*time.Second {
		found = errors.New("a machine begins late")
	}
	knowntest.Open(t, "begins late", found)
}
