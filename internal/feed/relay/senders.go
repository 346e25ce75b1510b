package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
	"github.com/lacuna-archive/lacuna/wire"
)

// A relay that has its senders' addresses reads them again and again. This file takes their external labels and their rules
// from that, and listed.go their targets. See journal/reading-a-sender.md.

const (
	// A sender is read every usualReading, or every interval if that is shorter, but for at most a tenth of the time.
	usualReading = 5 * time.Second
	// A reading is given up after readingLimit, and the one that a start waits for after firstReadingLimit.
	readingLimit, firstReadingLimit = 30 * time.Second, 3 * time.Second
)

// ReadSenders tries once to read each sender, so that a new relay names the first samples rightly.
func (c *Config) ReadSenders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstReadingLimit)
	defer cancel()
	var group sync.WaitGroup
	for _, s := range c.Senders {
		group.Go(func() { _ = s.Read(ctx) }) // the relay tries again, and logs why it fails
	}
	group.Wait()
}

// keepReading reads a sender until ctx ends.
func (r *Relay) keepReading(ctx context.Context, s *sender.Reader) {
	defer s.Close()
	for pause := time.Duration(0); sleep.For(ctx, pause) == nil; {
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, readingLimit)
		err := s.Read(limited)
		cancel()
		pause = max(min(usualReading, r.Interval.Std()), 10*time.Since(began))
		if len(r.Pools) > 0 { // rosters that are far apart leave holes
			pause = max(min(usualReading, r.Interval.Std()), time.Since(began))
		}
		if err != nil && ctx.Err() == nil {
			r.warn("sender "+s.String(), "a sender cannot be read, so the relay goes by what it last showed: check --sender", "sender", s, "error", err)
			pause = time.Second
		}
	}
}

// pairLabels is the usual replica labels that the senders put on all that they send, if that isKnown. Any other label of
// such a name is a target's or an exporter's own.
type pairLabels struct {
	isKnown bool
	names   []string
}

func (p pairLabels) allows(name string) bool { return !p.isKnown || slices.Contains(p.names, name) }

// pairLabelsNow returns what the senders show. One that has yet to be read may have the labels that it had before.
func (r *Relay) pairLabelsNow() pairLabels {
	now := pairLabels{isKnown: len(r.Senders) > 0 && r.ReplicaLabels == nil}
	for _, s := range r.Senders {
		state := s.Latest()
		if state == nil {
			return r.pairLabels
		}
		for _, name := range state.ExternalLabels {
			if isUsualReplicaLabel(name) {
				now.names = append(now.names, name)
			}
		}
	}
	now.names = slices.Compact(slices.Sorted(slices.Values(now.names)))
	return now
}

// resumePairLabels settles the labels that mark a pair, before any series is identified.
func (r *Relay) resumePairLabels() {
	var n note
	if stored, err := r.Spool.Note(noteID(pairLabelsNote, name{}, 0)); err == nil && n.decode(stored) && r.ReplicaLabels == nil {
		r.pairLabels = n.pairLabels
	}
	r.pairLabels = r.pairLabelsNow()
	r.pairLabelsChanged = !r.pairLabels.equals(n.pairLabels)
}

// hasRegainedLabels tells whether a view differs from its outlet only by labels that were taken for a pair's. The outlet must
// then follow the view. It has scrapes of the view's own times, so it would pass for another target, which never goes on or ends.
func (r *Relay) hasRegainedLabels(v *view, o *outlet) bool {
	former := maps.Clone(v.labels)
	maps.DeleteFunc(former, func(name, _ string) bool { return isUsualReplicaLabel(name) && o.labels[name] == "" })
	return r.serves(o.labels, &view{labels: former})
}

func (p pairLabels) equals(other pairLabels) bool {
	return p.isKnown == other.isKnown && slices.Equal(p.names, other.names)
}

func (r *request) savePairLabels() {
	if r.pairLabelsChanged {
		r.save(0, &note{kind: pairLabelsNote, pairLabels: r.pairLabels})
		r.pairLabelsChanged, r.undo = false, append(r.undo, func() { r.pairLabelsChanged = true })
	}
}

// IsOutdated tells whether the senders show that other labels mark a pair. [Relay.Run] then returns, and a new relay must take over.
func (r *Relay) IsOutdated() bool {
	return r.ReplicaLabels == nil && !r.pairLabelsNow().equals(r.pairLabels)
}

// declareRecorded declares the labels that the senders' rules have taken off a stream's series. It tells whether the stream
// is known to be free of such a loss, as far as the relay has addresses.
func (f *feed) declareRecorded() (isWhole bool) {
	isWhole = true
	for _, s := range f.Senders {
		state := s.Latest()
		if state == nil {
			isWhole = false
			continue
		}
		// Its rule may be newer than the reading, and a stream that has been called whole stays so.
		isWhole = isWhole && len(f.stretches) > 0 && f.stretches[0].first+ordinarySkew.Milliseconds() < state.Clock.Asked.UnixMilli()
		if loss, has := state.Lossy[f.rule.Name]; has {
			named := slices.DeleteFunc(slices.Clone(loss.Labels), func(name string) bool { return wire.CheckName("a label", name) != nil })
			summed := &wire.Summed{Labels: named, Mixed: named}
			if loss.Others {
				summed.Labels = append(slices.Clip(named), wire.AnyLabel)
			}
			f.tx.Sum(f.source, summed)
			isWhole = false
		}
	}
	return isWhole
}
