package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Needed is a night that no later one can stand for.
type Needed struct {
	Night
	// Why is what is wrong with the last night, as in "lacks the machine n1".
	Why string
}

// prover compares the nights of a shelf. It reads only what they do not share.
type prover struct {
	shelf Shelf
	// opened has the last few nights.
	opened []*openNight
	// sound has the names of the objects that have been verified.
	sound sync.Map
}

func (p *prover) open(ctx context.Context, night Night) (*openNight, error) {
	if i := slices.IndexFunc(p.opened, func(o *openNight) bool { return o.Name == night.Name }); i >= 0 {
		return p.opened[i], nil
	}
	opened, err := p.shelf.open(ctx, night)
	if err == nil {
		p.opened = append(p.opened[max(0, len(p.opened)-2):], opened)
	}
	return opened, err
}

// whyNeeded returns "" if one of some later nights passes a check against a night. Those have the last first.
func whyNeeded(ctx context.Context, night Night, later []Night, check func(ctx context.Context, earlier, later Night) error) (why string, _ error) {
	for _, other := range slices.Backward(later) {
		switch err := check(ctx, night, other); {
		case errors.As(err, new(*Lack)):
			why = "lacks " + err.Error()
		case isDamage(err):
			why = "is not whole, since " + err.Error()
		default:
			return "", err
		}
	}
	return why, nil
}

// checkReplaces is checkHasAll, and also returns a [Damage] if the later night has one that the earlier does not.
func (p *prover) checkReplaces(ctx context.Context, earlier, later Night) error {
	if err := p.checkHasAll(ctx, earlier, later); err != nil {
		return err
	}
	is, err := p.open(ctx, later)
	if err != nil {
		return err
	}
	own, news := p.shelf.survey(func(context.Context, ref) error { return nil }), p.shelf.Verifier()
	if was, err := p.open(ctx, earlier); err == nil {
		own.passed, news.passed = is.indexes(), was.indexes()
		if _, err := own.Lost(ctx, earlier); err != nil {
			return err
		}
		maps.Copy(news.passed, own.needed)
	}
	read := news.check
	news.check = func(ctx context.Context, r ref) error {
		if _, isSound := p.sound.Load(r.Name); isSound {
			return nil
		}
		err := read(ctx, r)
		if err == nil {
			p.sound.Store(r.Name, true)
		}
		return err
	}
	lost, err := news.Lost(ctx, later)
	if err == nil && len(lost) > 0 {
		return lost[0]
	}
	return err
}

// checkHasAll returns a [Lack] unless a later night has all that an earlier one has. A [Damage] is the later one's. Of what
// the earlier has lost, only the number of readings is known.
func (p *prover) checkHasAll(ctx context.Context, earlier, later Night) error {
	is, err := p.open(ctx, later)
	if err != nil {
		return err
	}
	c := comparison{shelf: p.shelf, replaced: later.Damaged, unbroken: later.goesOnFrom(&earlier)}
	was, err := p.open(ctx, earlier)
	if err != nil {
		return c.checkCount(err, earlier.Readings, later.Readings, "some readings")
	}
	c.succession = succession{was.snapshot, is.snapshot}
	if !slices.Equal(was.contents.Machines, is.contents.Machines) {
		if err := c.checkMachines(); err != nil {
			return err
		}
	}
	c.holders = map[sourceName][]*group{}
	for _, g := range is.groups {
		for _, source := range g.Sources {
			name := sourceName{machine: givenName(source.Machine), metric: g.Metric}
			c.holders[name] = append(c.holders[name], g)
		}
	}
	err = inParallel(ctx, len(was.groups), func(ctx context.Context, i int) error {
		g, others := was.groups[i], map[*group]bool{}
		for _, source := range g.Sources {
			for _, other := range c.holders[sourceName{machine: givenName(source.Machine), metric: g.Metric}] {
				others[other] = true
			}
		}
		return c.checkGroup(ctx, g, slices.Collect(maps.Keys(others)))
	})
	return cmp.Or(err, c.checkReaches(was, is))
}

// checkReaches returns a [Lack] if a stream's last pause is a tail in the later night.
func (c comparison) checkReaches(was, is *openNight) error {
	later := is.reaches()
	for name, earlier := range was.reaches() {
		now, listed := later[name]
		wasReset := slices.ContainsFunc(c.later.machines[name.machine], func(m terms) bool { return len(m.beyond(nil, wire.ResetAway)) > 0 })
		if listed && !wasReset && min(earlier.From, earlier.To, now.To, was.Began) > max(now.From, c.expiredBefore(name.metric)+model.Day) {
			return &Lack{fmt.Sprintf("the pause of %s of %s until %s", name.metric, name.machine, spellTime(earlier.From))}
		}
	}
	return nil
}

// reaches returns, for each metric of each [givenName], the time from the end of its facts to that of its life.
func (o *openNight) reaches() map[sourceName]model.Span {
	all, lives := map[sourceName]model.Span{}, livesOf(o.entries)
	for _, g := range o.groups {
		for _, source := range g.Sources {
			name, l := sourceName{machine: givenName(source.Machine), metric: g.Metric}, lives[g.nameOf(&source)]
			reach := model.Span{From: all[name].From, To: max(all[name].To, l.end)}
			if source.Last.From > l.begin {
				reach.From = max(reach.From, min(source.Last.From, l.end))
			}
			all[name] = reach
		}
	}
	return all
}

// checkCount judges an object of an earlier night that gave an error, by its number of readings and that in the later one.
func (c comparison) checkCount(err error, was, is int64, what string) error {
	damage, ok := errors.AsType[*Damage](err)
	switch {
	case !ok:
		return err
	case damage.mayPass() && !slices.Contains(c.replaced, damage.Object):
		return fmt.Errorf("%s: make it readable, or remove it if it is lost for good", damage.Error())
	case is < was && !c.unbroken:
		return &Lack{what}
	}
	return nil
}

// comparison looks for the readings of one night in another.
type comparison struct {
	succession
	shelf Shelf
	// replaced is the later night's [Night.Damaged].
	replaced []string
	unbroken bool
	// holders has the later night's groups with each metric of each [givenName].
	holders map[sourceName][]*group
}

// checkGroup looks for a group's readings in some of the later night. It begins with the newest, which are the first to be lost.
func (c comparison) checkGroup(ctx context.Context, g *group, others []*group) error {
	from := max(g.Horizon, c.expiredBefore(g.Metric))
	// Two groups share an object only if its ids stand for the same machines in both.
	heirs := slices.DeleteFunc(slices.Clone(others), func(other *group) bool { return g.renames(other.Sources) })
	for _, m := range slices.Backward(g.Months) {
		isShared := func(other *group) bool { return other.monthAt(m.From).ref == m.ref }
		if m.From+monthLength <= from || m.Readings == 0 || slices.ContainsFunc(heirs, isShared) {
			continue
		}
		var readings int64
		theirs, shared := map[*group]*month{}, map[ref]bool{}
		for _, other := range others {
			r := other.monthAt(m.From)
			if r.Name == "" {
				continue
			}
			read, err := getJSON[month](ctx, c.shelf, r.ref)
			if err != nil {
				return err
			}
			theirs[other], readings = read, readings+r.Readings
			for _, d := range read.Days {
				shared[d.ref] = slices.Contains(heirs, other)
			}
		}
		own, err := getJSON[month](ctx, c.shelf, m.ref)
		if err != nil {
			own, err = new(month), c.checkCount(err, m.Readings, readings, "readings of "+g.Metric)
		}
		for _, d := range slices.Backward(own.daysFrom(from)) {
			if err == nil && !d.Scrapes && !shared[d.ref] { // a scrape's digest is among the readings
				err = c.checkDay(ctx, g, d, from, own, theirs)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c comparison) checkDay(ctx context.Context, g *group, d dayRef, from int64, own *month, theirs map[*group]*month) error {
	left := sought{}
	err := c.shelf.readDay(ctx, g, d, func(machine string, runs []client.StoredRun) { left.add(machine, runs, from) })
	if err != nil {
		var readings int64
		for _, m := range theirs {
			readings += m.readingsOf(d.Day)
		}
		what := fmt.Sprintf("readings of %s of %s", g.Metric, time.UnixMilli(d.Day).UTC().Format(time.DateOnly))
		return c.checkCount(err, own.readingsOf(d.Day), readings, what)
	}
	for other, m := range theirs {
		err = cmp.Or(err, c.searchDay(ctx, other, m, d.Day, left, left.find))
	}
	return cmp.Or(err, c.searchAside(ctx, g.Metric, d.Day, left), c.checkFound(g.Metric, left))
}

// searchAside looks for some readings of a day among those that the later night has set aside.
func (c comparison) searchAside(ctx context.Context, metric string, day int64, left sought) error {
	groups := map[*group]bool{}
	for machine := range left {
		for _, g := range c.holders[sourceName{machine: machine, metric: wire.AsideOf(metric)}] {
			groups[g] = true
		}
	}
	for g := range groups {
		r := g.monthAt(model.Floor(day, monthLength))
		if r.Name == "" {
			continue
		}
		m, err := getJSON[month](ctx, c.shelf, r.ref)
		if err == nil {
			err = c.searchDay(ctx, g, m, day, left, left.finderAside(metric))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c comparison) searchDay(ctx context.Context, g *group, m *month, day int64, left sought, find finder) (err error) {
	for _, d := range m.daysFrom(g.Horizon) {
		if d.Day == day && !d.Scrapes && len(left) > 0 {
			err = cmp.Or(err, c.shelf.readDay(ctx, g, d, find))
		}
	}
	return err
}

// Unsurpassed returns the nights before the last that have something which no later one has, the newest first.
func (s Shelf) Unsurpassed(ctx context.Context, all Nights) (needed []Needed, _ error) {
	if i := slices.IndexFunc(all.Unreadable, func(d *Damage) bool { return d.mayPass() || d.Problem == isMissing }); i >= 0 {
		return nil, all.Unreadable[i]
	}
	p := prover{shelf: s}
	var later []Night
	for _, night := range slices.Backward(all.Finished) {
		why, err := whyNeeded(ctx, night, later, p.checkHasAll)
		if err != nil {
			return nil, fmt.Errorf("comparing night %s with the later ones: %w", night.Name, err)
		} else if why != "" {
			needed = append(needed, Needed{night, why})
		}
		later = append(later, night)
	}
	roots, err := s.listRoots(ctx) // a prune may have run meanwhile
	return slices.DeleteFunc(needed, func(n Needed) bool { return roots[rootName(n.Name)] == 0 }), err
}
