package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// termName names a term of a machine of the backup.
type termName struct {
	machine string
	term    int
}

// placed is terms of a machine of the backup, and their name in the archive.
type placed struct {
	terms
	as string
}

func (r *restorer) learnLives(entries []client.Machine) error {
	r.numberTerms(entries)
	for _, m := range entries {
		for metric, stream := range m.Streams {
			if stream.Period <= 0 || m.Start == nil {
				return fmt.Errorf("the backup is damaged: %s of %s has no period or start", metric, m.Name)
			}
		}
		for metric, spans := range m.Unaware {
			r.unaware[sourceName{m.Name, metric, m.Term}] = spans
		}
	}
	for _, m := range byMachine(entries) {
		r.listed[m.name()] = m
		for _, reset := range m.beyond(nil, wire.ResetAway) {
			r.firstSent = max(r.firstSent, reset.Made+1)
		}
	}
	maps.Copy(r.lives, sourceLives(entries, r.header.Waiting))
	if !r.header.PausesMeant {
		r.doubtUnchecked(entries)
	}
	return r.decideExpiredTerms(entries)
}

// upgradePatience is time for an archive to notice that its last node has been upgraded.
const upgradePatience = 10 * time.Second

var errNotUpgraded = errors.New("nothing is restored, since some of the archive's nodes run an earlier lacuna: " +
	"upgrade them first; lacuna status shows each node's version")

// upgradedCluster returns the archive's state, unless it cannot take a restore yet.
func (r *restorer) upgradedCluster(ctx context.Context) (*client.Cluster, error) {
	for giveUp := time.Now().Add(upgradePatience); ; {
		cluster, err := r.client.CurrentCluster(ctx)
		if err != nil || cluster.Corrections {
			return cluster, err
		}
		if time.Now().After(giveUp) {
			return nil, errNotUpgraded
		}
		if err := sleep.For(ctx, time.Second/2); err != nil {
			return nil, err
		}
	}
}

// declare declares a backup's machines beside those that the archive has. One that cannot be
// declared is noted, and does not stop the others.
func (r *restorer) declare(ctx context.Context, entries []client.Machine) error {
	if err := r.learnLives(entries); err != nil {
		return err
	}
	cluster, err := r.upgradedCluster(ctx)
	if err != nil {
		return err
	}
	if r.takesUnheard, err = hasFeatures(ctx, r.client, wire.UnheardFeatures); err != nil {
		return err
	}
	r.horizon, r.lineage = cluster.Horizon, cluster.Lineage
	r.latest.Store(cluster)
	if err := r.list(ctx); err != nil {
		return err
	}
	machines := byMachine(entries)
	if foreign := r.checkKin(machines); foreign != nil {
		if blank, err := r.isBlankCopy(ctx, machines); !blank {
			return cmp.Or(err, foreign)
		}
	}
	if err := r.checkOrder(); err != nil {
		return err
	}
	if err := r.checkKept(cluster, r.header, entries); err != nil && !r.own {
		return err
	}
	// Those that the archive has go first, since they may end a namesake of the others.
	var known, others []terms
	for _, m := range machines {
		homes := r.homes(m)
		r.doubtHiddenWaits(m, homes)
		for _, name := range homes {
			r.taken[name], r.known[m.name()] = true, true
		}
		if m = r.kept(m, homes); len(m) > 0 && len(homes) > 0 {
			known = append(known, m)
		} else if len(m) > 0 {
			others = append(others, m)
		}
	}
	if err := r.settleClashes(ctx, known, others); err != nil {
		return err
	}
	takeBacks := r.newTakeBacks(known)
	if err := r.step(ctx, wire.Restore{}); err != nil {
		return err
	}
	if err := r.endVanished(ctx, machines); err != nil {
		return err
	}
	if err := r.declareAll(ctx, known); err != nil {
		return err
	}
	if err := r.followRenames(ctx, known); err != nil {
		return err
	}
	if err := r.declareAll(ctx, others); err != nil {
		return err
	}
	if err := r.restoreUndeclared(ctx); err != nil {
		return err
	}
	if err := r.step(ctx, wire.Restore{Finished: true}); err != nil {
		return err
	}
	err = r.list(ctx)
	r.noteWider(takeBacks)
	r.findStandIns()
	return err
}

func (r *restorer) declareAll(ctx context.Context, machines []terms) error {
	for some := range slices.Chunk(machines, frameMachines) {
		if err := r.declareSome(ctx, some); err != nil {
			return fmt.Errorf("declaring the backup's machines: %w", err)
		}
	}
	return nil
}

// kept returns a machine's terms from the first that the archive keeps. A reading may be held beyond the end of its
// term, and an end before the horizon is news to an archive that has the term.
func (r *restorer) kept(m terms, homes []string) terms {
	if len(homes) == 0 {
		r.endAbsent(m)
	} else if r.own && m.last().End == nil && r.target.machines[homes[0]].at(sinceOf(m.last())) == nil {
		return nil // it was given an end, which has expired
	}
	first := slices.IndexFunc(m, func(term client.Machine) bool {
		for _, s := range term.Streams {
			if l, _ := lifeOf(&term, s); l.isKeptAt(r.horizon) {
				return true
			}
		}
		return slices.ContainsFunc(homes, func(name string) bool { return r.target.machines[name].at(sinceOf(&term)) != nil })
	})
	if first < 0 {
		return nil
	}
	return m[first:]
}

// list learns what the archive has of some machines, or else of all.
func (r *restorer) list(ctx context.Context, names ...string) error {
	match := client.MatchMachines(names...)
	if len(names) == 0 {
		match, r.target = "", target{map[string]terms{}, map[string][]string{}, map[string][]string{}}
	}
	listing, err := r.client.Machines(ctx, match)
	if err == nil {
		r.target.learn(listing, r.lineage.ID)
	}
	return err
}

// step sends one step of the restore.
func (r *restorer) step(ctx context.Context, step wire.Restore, machines ...client.Machine) error {
	if step.Foreign = r.foreign; !r.own {
		step.Coverage = r.header.coverage()
	}
	for i := range step.Coverage {
		if step.Finished && !r.lacksMachines {
			step.Coverage[i].Newest = r.header.backup()
		}
	}
	_, err := r.client.Declare(ctx, client.Declaration{
		Backdate: true, Machines: append([]client.Machine{}, machines...), Restore: &step, RestoredFrom: r.header.Archives,
	})
	return err
}

// place declares machines in a step, all or none, and notes where their readings go.
func (r *restorer) place(ctx context.Context, step wire.Restore, machines ...placed) error {
	step.Identities, step.Terms = map[string][]string{}, wire.TermsByTime
	var entries []client.Machine
	for _, m := range machines {
		if !r.known[m.name()] {
			step.Terms = wire.TermsAgree
		}
		if !r.own || m.as != m.name() {
			step.Identities[m.as] = r.identities(m.terms)
		}
		entries = append(entries, r.entries(m)...)
	}
	if err := r.step(ctx, step, entries...); err != nil {
		return err
	}
	for _, m := range machines {
		r.direct(m)
	}
	return nil
}

// direct notes where the readings of some terms go.
func (r *restorer) direct(m placed) {
	for _, term := range m.terms {
		r.names[termName{term.Name, term.Term}] = m.as
	}
	r.taken[m.as] = true
	if renamed := (Renamed{m.name(), m.as}); m.as != m.name() && !r.reported[renamed] {
		r.renamed, r.reported[renamed] = append(r.renamed, renamed), true
	}
}

// entries returns what declares some terms.
func (r *restorer) entries(m placed) []client.Machine {
	entries := r.withoutUndone(m)
	for i := range entries {
		e := &entries[i]
		e.Name = m.as
		r.doubtLabels(e, r.listed[m.name()])
		// An earlier start would become a history, which is how a person admits a machine that may be a double.
		undecided := e.Labels[spool.MaybeDoubleLabel] != "" && r.target.machines[m.as] != nil
		for metric, s := range e.Streams {
			if r.unheld[sourceName{m.name(), metric, e.Term}] {
				s.Hold = 0
			}
			if r.hasLostInterval(m, e, metric) {
				s.Interval = s.Period
			}
			if undecided && s.History == nil && r.target.machines[m.as].last().Streams[metric].Period != 0 {
				if s.Waiting == nil {
					s.Waiting = s.Start
				}
				s.Start, e.Start = nil, nil
			}
			e.Streams[metric] = s
		}
	}
	return entries
}

// hasLostInterval tells whether the later of two backups lists a stream without the interval of the earlier. That was then
// shortened to one period, which no listing shows.
func (r *restorer) hasLostInterval(m placed, term *client.Machine, metric string) bool {
	known := r.target.machines[m.as].counterpart(term)
	if r.own || !r.known[m.name()] || known == nil || known.Streams[metric].Period == 0 {
		return false
	}
	var restored int64
	for _, h := range r.lineage.Histories {
		restored = max(restored, h.Newest.Began)
	}
	earlier, later := known.Streams[metric], term.Streams[metric]
	if restored > r.header.Began {
		earlier, later = later, earlier
	}
	return restored != r.header.Began && earlier.Interval > earlier.Period && later.Interval == 0
}

// disagrees tells whether a declaration failed for something in it, so that a part of it may pass.
func disagrees(err error) bool {
	return client.HasCode(err, client.CodeConflict) || client.HasCode(err, client.CodeInvalid) ||
		client.HasCode(err, client.CodeTooLarge)
}

// declareSome halves a declaration that is refused, until it has found the machines that need more care.
func (r *restorer) declareSome(ctx context.Context, machines []terms) error {
	if len(machines) == 1 {
		return r.declareOne(ctx, machines[0])
	}
	var all []placed
	for _, m := range machines {
		if name, plain := r.plainPlace(m); plain {
			all = append(all, placed{m, name})
		}
	}
	if len(all) == len(machines) {
		if err := r.place(ctx, wire.Restore{}, all...); !disagrees(err) {
			return err
		}
	}
	half := len(machines) / 2
	if err := r.declareSome(ctx, machines[:half]); err != nil {
		return err
	}
	return r.declareSome(ctx, machines[half:])
}
