package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// A dispute takes some periods, and a clone may be gone before then. Its readings would be in no total, and nothing
// would show it. So as soon as a reading of an agent's machine meets a conflict, the machine is declared under a spare
// name too, which is a tail from that slot on:
//
//	the dispute finds a rival        the machine takes the spare name, and its readings fill the tail
//	it finds none                    the spare name is retired. It stays a tail only as far as readings were dropped
//	the agent never comes back       the tail stays

// spare is a name that a source has reserved, and the time in which its readings may be another machine's.
type spare struct {
	name string
	// double says that the rival may feed the same machine, so that the name must take no reading until an administrator decides.
	double bool
	span
}

func newSuffix() string { return strings.ToLower(rand.Text()[:6]) }

// reserveSpare gives all the sources of a disputed one's machine a spare name from the time of the dispute, which moves
// back if an earlier reading is refused later. It returns the sources that it has changed.
func (s *Spool) reserveSpare(disputed *Source, t int64) (changed []*Source) {
	name, double := disputed.spare.name, disputed.spare.double
	if name == "" {
		name, double = siteName(disputed.local, s.cfg.Site)+"-"+newSuffix(), true
	}
	for _, source := range s.byName {
		from, old := source.Tick(t), source.spare
		if source.local != disputed.local || source.isAside() || source.awaitsHandover() || old.name == name && old.from <= from {
			continue
		}
		source.spare, source.spareDeclared = spare{name, double, span{from, from}}, false
		if old.until > old.from {
			source.spare.until = old.until
		}
		changed = append(changed, source)
	}
	return changed
}

// settleSpares declares the spare names that are new, and retires those that are no longer needed.
func (s *Spool) settleSpares(ctx context.Context, archive *client.Client) (err error) {
	if !s.cfg.OwnMachine {
		return nil
	}
	families := map[string][]Source{}
	s.mu.Lock()
	d := &declarer{Spool: s, archive: archive, limits: s.cfg.Limits}
	for _, source := range s.sources {
		if name := source.spare.name; name != "" {
			families[name] = append(families[name], *source)
		}
	}
	maps.DeleteFunc(s.refusedSpares, func(name string, _ time.Time) bool { return families[name] == nil })
	maps.DeleteFunc(families, func(name string, _ []Source) bool { return time.Now().Before(s.refusedSpares[name]) })
	s.mu.Unlock()
	for _, family := range families {
		err = errors.Join(err, d.settleSpare(ctx, family))
	}
	return err
}

func (d *declarer) settleSpare(ctx context.Context, family []Source) error {
	open := slices.ContainsFunc(family, func(s Source) bool {
		return s.successor == 0 && (s.disputed != 0 || s.resent > 0 || s.suspected || s.heldFrom != 0)
	})
	if open && !slices.ContainsFunc(family, func(s Source) bool { return !s.spareDeclared }) {
		return nil
	}
	name := family[0].spare.name
	known, err := d.listTerms(ctx, client.MatchMachines(name))
	if err != nil {
		return err
	}
	if len(known) == 0 && open && family[0].spare.double {
		if err := d.clearOfDoubt(ctx, family); err != nil {
			return err
		}
	}
	machine, ends := d.describeSpare(family, known[name])
	outdated := len(known) > 0 && differs(&known[name][0], &machine, family)
	if len(known) > 0 { // it stays as it was declared, whatever the flags are now
		machine.Site, machine.Labels = "", nil
	}
	dropped := slices.ContainsFunc(family, func(s Source) bool { return s.spare.until > s.spare.from })
	needed := len(known) > 0 || open || dropped
	if needed {
		err = d.declareFromFirst(ctx, []client.Machine{machine})
	}
	if err == nil && needed && !open {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: []client.Machine{ends}})
	}
	if _, refused := lastingRefusal(err); refused {
		d.cfg.Log.Error("the archive refused the spare name of a machine whose readings conflict",
			"name", name, "error", err)
	} else if err != nil {
		return err
	}
	if d.noteRefusedSpare(name, client.HasCode(err, client.CodeTooLarge)) {
		return nil
	}
	d.change(family, func(source *Source) {
		if !slices.ContainsFunc(family, func(s Source) bool { return s.id == source.id && s.spare == source.spare }) {
			return // it has changed meanwhile, and is looked at again
		}
		source.spareDeclared, source.spareOutdated = open, outdated
		if !open {
			source.spare = spare{}
		}
	})
	return nil
}

// noteRefusedSpare returns its argument. Until the archive has room for the name, unplaced.go stands in for that.
func (s *Spool) noteRefusedSpare(name string, isRefused bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, was := s.refusedSpares[name]; was != isRefused {
		s.tellRefusedAt = time.Time{}
	}
	if delete(s.refusedSpares, name); isRefused {
		s.refusedSpares[name] = time.Now().Add(retryAfter / 2)
	}
	return isRefused
}

// differs tells whether a spare name was declared under other flags than the present ones.
func differs(listed, wanted *client.Machine, family []Source) bool {
	return listed.Site != wanted.Site || !maps.Equal(listed.Labels, wanted.Labels) || slices.ContainsFunc(family, func(s Source) bool {
		stream, has := listed.Streams[s.Metric]
		return has && stream.Period != cmp.Or(s.wantedPeriod, s.Period)
	})
}

// clearOfDoubt makes a spare name that is yet to be declared one that takes readings, if there is proof.
func (d *declarer) clearOfDoubt(ctx context.Context, family []Source) error {
	proved, err := d.rivalIsAnotherMachine(ctx, family)
	if !proved {
		return err
	}
	d.change(family, func(source *Source) { source.spare.double = false })
	for i := range family {
		family[i].spare.double = false
	}
	return nil
}

// describeSpare returns the declaration of a spare name, and that of its end.
func (d *declarer) describeSpare(family []Source, known []client.Machine) (machine, ends client.Machine) {
	name := family[0].spare.name
	machine = client.Machine{Name: name, Site: d.cfg.Site, Streams: map[string]client.Stream{}}
	machine.Labels = d.declaredLabels(&family[0], name)
	if family[0].spare.double {
		machine.Labels[MaybeDoubleLabel] = "true"
	}
	ends = client.Machine{Name: name, End: new(int64), Streams: map[string]client.Stream{}}
	for i := range family {
		source := &family[i]
		stream := d.newStream(&Source{
			Counter: source.Counter, Interval: source.Interval, first: source.spare.from, double: source.spare.double, target: source.target,
		})
		if len(livesOf(known, source.Metric)) > 0 {
			stream = client.Stream{History: stream.Start, Waiting: stream.Waiting}
		}
		machine.Streams[source.Metric] = stream
		ends.Streams[source.Metric] = client.Stream{End: &source.spare.until}
		*ends.End = max(*ends.End, source.spare.until)
	}
	d.leaveOutStreams(&machine)
	return machine, ends
}
