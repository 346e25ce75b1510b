package query

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// A restore, or a wait for one, leaves open which machines there are. No bounds can allow for machines that nobody has
// declared, so a question that they could change is refused. See [catalog.Recovery] and [catalog.Waiting].

// tolerance is what an asker takes in place of that refusal.
type tolerance int

const (
	// markDoubt gives the figures of the declared machines, in a partial answer.
	markDoubt tolerance = iota + 1
	// copyDoubt gives readings as they are stored, as incomplete. A backup needs those, and so does an operator who is
	// to vouch for a restore.
	copyDoubt
	// listDoubt gives the labels of whichever series are stored.
	listDoubt
)

func tolerating(ctx context.Context, t tolerance) context.Context {
	return withOptions(ctx, func(o *options) { o.tolerance = t })
}

// ByLabels marks the questions of an expression that groups or joins their rows by labels other than site and machine.
func ByLabels(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.byLabels = true })
}

// context marks the context of a request that takes a partial answer.
func (r *Request) context(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) {
		o.takesTargets, o.grouping, o.perMachine = true, r.By, o.perMachine || r.PerMachine
		if r.Partial {
			o.tolerance = markDoubt
		}
	})
}

// checkKnown notes in a plan where machines may be undeclared, and refuses it unless the asker tolerates that.
func (p *plan) checkKnown(ctx context.Context, s wire.Selection, matchers catalog.Matchers) error {
	visible, err := limitToSites(ctx, matchers)
	if err != nil {
		return err
	}
	doubt, restored := p.snapshot.LastDoubt(s.Metric, matchers, wire.Span{From: s.From, To: s.To})
	waits := p.snapshot.WaitsAmong(visible)
	if restored {
		p.undeclared = append(p.undeclared, wire.Group{Labels: map[string]string{}})
	}
	for _, w := range slices.CompactFunc(slices.Clone(waits), func(a, b wire.Wait) bool { return a.Site == b.Site }) {
		p.undeclared = append(p.undeclared, wire.Group{Labels: map[string]string{catalog.SiteLabel: w.Site}})
	}
	by := optionsOf(ctx).grouping
	unlabelled := p.snapshot.Unlabelled(s.Metric, visible, by, wire.Span{From: s.From, To: s.To})
	for _, m := range unlabelled {
		p.doubtSite(m.Site)
	}
	refused := p.snapshot.RefusedAmong(s.Metric, visible, wire.Span{From: s.From, To: s.To})
	if optionsOf(ctx).tolerance == 0 && p.hasTailsFor(ctx, refused, matchers) {
		refused = nil
	}
	for i := range refused {
		p.doubtSite(refused[i].Site)
	}
	var unheard []*catalog.Machine
	if catalog.GoesByLabels(matchers, nil) || catalog.GoesByLabels(nil, by) && !slices.Contains(by, catalog.MachineLabel) || optionsOf(ctx).byLabels {
		unheard = p.snapshot.UnheardAmong(s.Metric, visible, wire.Span{From: s.From, To: s.To})
	}
	for _, m := range unheard {
		p.doubtSite(m.Site)
	}
	t := optionsOf(ctx).tolerance
	var missed []*catalog.Machine
	if t != copyDoubt && !optionsOf(ctx).asStored {
		missed = p.snapshot.MissedHistory(s.Metric, visible, wire.Span{From: s.From, To: s.To})
	}
	for _, m := range missed {
		p.doubtSite(m.Site)
	}
	switch {
	case t == copyDoubt:
		return checkCopy(s, matchers, p.snapshot)
	case t == markDoubt && p.sources > 0, t == listDoubt:
		return nil
	case len(waits) > 0:
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
			"producers of site %q have fed archive %s, and wait to declare their machines in this one: %s. "+
				"Until then, match other sites, or add partial=true", waits[0].Site, waits[0].Archive, waits[0].Mend())
	case restored:
		return errInDoubt(doubt)
	case len(refused) > 0:
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
			"a producer of site %q has readings from %s on that the archive has refused to declare, at a limit: %s. "+
				"Until then, match other sites, or add partial=true",
			refused[0].Site, time.UnixMilli(refused[0].From).UTC().Format(time.RFC3339), refused[0].Mend())
	case len(unlabelled) > 0:
		return errUnlabelled(unlabelled[0])
	case len(unheard) > 0:
		return errUnheard(unheard[0])
	case len(missed) > 0:
		return errMissedHistory(missed[0])
	}
	return nil
}

// hasTailsFor tells whether a plan counts some refusals as tails, and has other sites whose figures are worth an answer.
func (p *plan) hasTailsFor(ctx context.Context, refused []wire.Refused, matchers catalog.Matchers) bool {
	lacksTail := func(r wire.Refused) bool { return !p.snapshot.HasTailFor(&r, matchers) }
	isElsewhere := func(s catalog.Selected) bool {
		return !slices.ContainsFunc(refused, func(r wire.Refused) bool { return r.Site == s.Slice.Site })
	}
	return len(refused) > 0 && optionsOf(ctx).takesTargets && len(p.targets) > 0 && !slices.ContainsFunc(refused, lacksTail) &&
		(slices.ContainsFunc(p.selected, isElsewhere) || slices.ContainsFunc(p.targets, isElsewhere))
}

func (p *plan) doubtSite(site string) {
	if !slices.ContainsFunc(p.undeclared, func(g wire.Group) bool { return g.Labels[catalog.SiteLabel] == site }) {
		p.undeclared = append(p.undeclared, wire.Group{Labels: map[string]string{catalog.SiteLabel: site}})
	}
}

// checkCopy refuses the readings of forgotten time, unless they are those of named machines.
func checkCopy(s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot) error {
	for _, span := range slices.Backward(snapshot.Forgotten()) {
		if s.From < span.To && span.From < s.To && !snapshot.NamesKnownMachines(matchers) {
			return errInDoubt(catalog.Doubt{Span: span, Forgotten: true})
		}
	}
	return nil
}

func errUnlabelled(standIn *catalog.Machine) error {
	machine := cmp.Or(standIn.Label(wire.StandsFor), standIn.Name)
	mend := "repeat the lacuna machines change " + machine + " that the log of its agent or relay gives"
	if standIn.End != catalog.NoEnd {
		mend = "ask about the time after " + time.UnixMilli(standIn.End).UTC().Format(time.RFC3339Nano)
	}
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"the archive has lost labels of machine %q of site %q, so it is not known where that counts: %s. "+
			"Or select and group by site alone, match other sites, or add partial=true", machine, standIn.Site, mend)
}

func errUnheard(m *catalog.Machine) error {
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"machine %q of site %q may have got other labels since the restored backup of %s, and its agent or relay has not connected to tell: "+
			"start that, or see lacuna machines vouch --unheard '*'. Until then, go by site and machine alone, match other sites, or add partial=true",
		m.Name, m.Site, time.UnixMilli(m.Unheard).UTC().Format(time.RFC3339))
}

func errInDoubt(doubt catalog.Doubt) error {
	refuse := func(format string, args ...any) error {
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired, format, args...)
	}
	until := time.UnixMilli(doubt.To).UTC().Format(time.RFC3339)
	switch {
	case doubt.Forgotten && doubt.To == wire.MaxTime:
		return refuse("a restore has yet to declare some of its machines: wait for it, or run it again if it has stopped")
	case doubt.Forgotten:
		return refuse("the range reaches before %s, into days that had expired when the restored backup was made, so their "+
			"machines are not all known: begin at %d or later, restore an older backup too, "+
			"or see lacuna machines vouch", until, doubt.To)
	case doubt.To == wire.MaxTime:
		return refuse("the archive has taken the place of another, and may lack the machines and retractions that no restored backup has: " +
			"declare those again and run lacuna machines vouch --yes. With --from now, that allows only questions from then on. " +
			"Until then, partial=true gives the figures of the declared machines")
	}
	return refuse("the range reaches before %s, and may lack the machines and retractions that no restored backup "+
		"has: begin at %d or later, add partial=true, or declare those again and run lacuna machines vouch --yes", until, doubt.To)
}

// mark names an answer's corrections, and makes it partial if its plan has machines that may be undeclared.
func (p *plan) mark(a *wire.Answer) {
	a.Corrections = nameOnce(p.corrections)
	if len(p.undeclared) > 0 {
		a.Unavailable, a.Complete, a.Counts = append(a.Unavailable, p.undeclared...), false, wire.Counts{}
	}
}
