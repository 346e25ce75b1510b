package pool

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A visit keeps its time a tail of the pool, until the archive counts the member from its first due reading on.

// keepFor is how long a visit or an absence is tried. A write token may date no earlier time by default.
const keepFor = 7 * model.Day

// settleArrivals ends the visits that the archive counts.
func (k *Keeper) settleArrivals(ctx context.Context) error {
	now := k.Now().UnixMilli()
	var names []string
	k.mu.Lock()
	for name, m := range k.members {
		isDue := false
		for _, v := range m.Visits {
			isDue = v.isDue(now) || isDue
		}
		if isDue {
			names = append(names, name)
		}
	}
	k.mu.Unlock()
	if len(names) == 0 {
		return nil
	}
	known, err := k.Spool.Terms(ctx, names)
	if err != nil {
		k.tryAllAgain()
		return err
	}
	now = k.Now().UnixMilli()
	standings := map[string]Standing{}
	for _, name := range names {
		standings[name] = k.Feed.Standing(name)
	}
	missed, hasChanged := map[string]int64{}, false
	k.mu.Lock()
	for _, name := range names {
		m := k.members[name] // which its visits have kept
		m.Visits = slices.DeleteFunc(m.Visits, func(v *visit) bool {
			before, counted := v.Span, int64(model.Forever)
			if !m.isEnding() { // or the listing may be outdated
				counted = k.countedFrom(v, known[name], standings[name], now)
			}
			v.To = min(v.To, counted)
			if now-v.From > keepFor && v.To != model.Forever {
				k.Listed, v.To = without(k.Listed, []model.Span{v.Span}), v.From
			}
			isSilent := counted != model.Forever || standings[name].Last < v.From // and not only waiting for the spool to declare it
			if !v.Empty() && !v.isMissed && isSilent && now > v.Due+k.Interval+2*k.Settling && missed[name] == 0 {
				missed[name], v.isMissed = min(v.Seen, v.Due), true
			}
			if v.Span != before {
				k.changed[name], hasChanged = true, true
			}
			return v.Empty()
		})
	}
	k.mu.Unlock()
	if hasChanged {
		k.store()
	}
	for name := range missed {
		k.warnMember.Do(func() {
			k.Log.Warn("a roster lists a machine that has sent nothing with the pool's labels, so its time is unknown", "pool", k.Name, "machine", name)
		})
	}
	if len(missed) == 0 {
		return nil
	}
	return k.Feed.Miss(&k.Pool, missed, slices.Sorted(maps.Keys(k.usual)))
}

// tryAllAgain forgets the attempts so far, since the archive could not be asked.
func (k *Keeper) tryAllAgain() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range k.members {
		for _, v := range m.Visits {
			v.retry = retry{}
		}
		for _, a := range m.Absences {
			a.retry = retry{}
		}
	}
}

// countedFrom returns from when a member's terms count all its streams in a visit, or Forever.
func (k *Keeper) countedFrom(v *visit, terms []client.Machine, standing Standing, now int64) int64 {
	at := slices.IndexFunc(terms, func(term client.Machine) bool {
		return (term.End == nil || *term.End > min(v.Due, v.Seen)) && k.Has(func(name string) string { return term.Labels[name] })
	})
	// While the member is listed, only an open term counts the time to come.
	if at < 0 || !standing.IsDeclared || v.To == model.Forever && terms[len(terms)-1].End != nil {
		return model.Forever
	}
	term, has := &terms[at], map[string]bool{}
	first, lastUsual := int64(model.Forever), int64(0) // a stream that is not usual may have been added later
	for metric, stream := range term.Streams {
		if stream.Target != nil && stream.Target.Aside {
			continue
		}
		begins := max(*cmp.Or(stream.History, stream.Start), term.SinceOf(stream))
		begins = min(begins, *cmp.Or(stream.Waiting, &begins))
		first, has[metric] = min(first, begins), true
		if k.usual[metric] {
			lastUsual = max(lastUsual, begins)
		}
	}
	from := max(first, lastUsual)
	// The samples of one scrape may come apart. A member that lacks a usual stream has none, if that has had time to come.
	lacksOne := k.usual == nil || slices.ContainsFunc(slices.Collect(maps.Keys(k.usual)), func(metric string) bool { return !has[metric] })
	if len(has) == 0 || lacksOne && !k.hasHadTime(v, standing, now) {
		return model.Forever
	}
	if !standing.IsFed && !spool.IsRelayed(term) {
		k.HasAgents = true
		k.learn(term)
	}
	if k.usual == nil {
		k.usual = has
	}
	maps.DeleteFunc(k.usual, func(metric string, _ bool) bool { return !has[metric] })
	if from <= v.Due+k.Interval/10 {
		return v.From
	}
	return from
}

// learn lets the pool's tails hide all that a member gives.
func (k *Keeper) learn(term *client.Machine) {
	for _, metric := range slices.Sorted(maps.Keys(term.Streams)) {
		rules := []client.Rule{{Metric: metric}}
		if target := term.Streams[metric].Target; target != nil && target.Aside {
			continue
		} else if target != nil {
			rules = target.Profile
		}
		for _, r := range rules {
			known := slices.Concat(k.Streams, k.Profile, k.Others)
			if slices.ContainsFunc(known, r.AllowsAs) || r.Metric != "" && listings.Allows(known...)(r.Metric) || len(known) == scrape.MaxRules {
				continue
			}
			k.Others, k.ranAt = append(k.Others, client.Rule{Metric: r.Metric, Pattern: r.Pattern, Except: r.Except}), 0
			k.Log.Info("a pool's holes have no limits for a metric of its members: give them with --metric or --series", "pool", k.Name, "metric", cmp.Or(r.Metric, r.Pattern))
		}
	}
}

// hasHadTime tells whether all the streams of a member's first scrape would have been declared by now.
func (k *Keeper) hasHadTime(v *visit, standing Standing, now int64) bool {
	v.listedAt = cmp.Or(v.listedAt, now)
	return !standing.IsFed || now > v.listedAt+k.Settling+k.Settling/2
}

// keepAdopting has the ledger take in the pool's machines that the archive has open and no roster has listed, so that they end too.
func (k *Keeper) keepAdopting(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause) == nil; {
		k.mu.Lock()
		clear(k.forgotten)
		k.mu.Unlock()
		began := time.Now()
		terms, err := k.Spool.Labelled(ctx, k.Labels)
		pause = max(time.Minute, 200*time.Since(began))
		if err != nil {
			pause = 10 * k.tick()
		}
		k.mu.Lock()
		for i := range terms {
			term := &terms[i]
			name := cmp.Or(term.Labels[wire.SharedName], term.Name)
			if term.End == nil && term.Labels[wire.StandsFor] == "" && !k.forgotten[name] {
				k.member(name)
			}
		}
		k.mu.Unlock()
	}
}
