package keeper

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// maxDeclarations is how many declarations may be under way at a node, and wait at the leader.
	maxDeclarations = 4096
	// batchMachines is the size at which the leader adds no more declarations to a change.
	batchMachines = 20_000
	// batchEffort is the same for their [inventory.Snapshot.Effort], so that other changes get their turn.
	batchEffort = catalog.MaxEffort / 16
)

var errManyDeclarations = wire.Overloadedf("too many declarations are waiting; try again, or declare many machines in one request")

// Declare applies a declaration, whole or not at all, and returns an inventory version that holds
// it and that every later request sees. The caller checks [catalog.Catalog.CheckWriterMayBackdate].
func (k *Keeper) Declare(ctx context.Context, d wire.Declaration) (uint64, error) {
	quota := k.quota(k.Current(), authorityOf(ctx))
	quota.Reserve = func(bytes int64) error { return memory.Grow(ctx, bytes) }
	if err := catalog.AdmitPatterns(&d, quota); err != nil {
		return 0, err
	}
	if err := catalog.Validate(&d); err != nil {
		return 0, err
	}
	select {
	case k.declarations <- struct{}{}:
		defer func() { <-k.declarations }()
	default:
		return 0, errManyDeclarations
	}
	step := cmp.Or(d.Restore, new(wire.Restore))
	if step.Refit {
		return k.refit(ctx, &d)
	}
	s, draft, err := k.vet(ctx, &d)
	if s != nil && err != nil && (wire.HasCode(err, wire.CodeBackdated) || s.Intent() != nil) {
		// An earlier copy may have been in time, and lie in Raft's log alone. Once the leader has answered a
		// declaration that is behind it in the queue, it is in the inventory or never will be.
		if _, err = k.request(ctx, request{Declare: new(wire.Declaration)}); err == nil {
			s, draft, err = k.vet(ctx, &d)
		}
	}
	if err != nil {
		return 0, err
	}
	if draft.Empty() { // needs no leader
		ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
		defer cancel()
		return s.Version, k.spread(ctx, s)
	}
	// An end that is bound to fail should not hold up the writes of other sources.
	if ends := s.Ends(draft.Changed()); len(ends) > 0 {
		if err := judgeEnds(ctx, k.cfg.CheckEnds, s, ends).against(&d); err != nil {
			return 0, err
		}
	}
	if step.Try {
		return s.Version, nil
	}
	vetted := time.Now()
	out, err := k.request(ctx, request{Declare: &d})
	if err == nil {
		k.noteSpread(out.Revision)
	}
	if time.Since(vetted) > usualDeclaration {
		err = lateBy(errSlowLeader, err)
	}
	return out.Version, err
}

// usualDeclaration is the lead that a start should need at most.
const usualDeclaration = time.Second

var errSlowLeader = wire.Unavailablef("the declaration was in time, but a start or since passed while it waited for the inventory's leader; " +
	"try again, and leave out any that has passed")

// Amend declares some entries on the node's own authority, whoever's request it serves.
func (k *Keeper) Amend(ctx context.Context, entries []wire.Machine) error {
	_, err := k.Declare(context.WithValue(ctx, authorityKey{}, nil), wire.Declaration{Backdate: true, Machines: entries})
	return err
}

// vet drafts a declaration. With a refusal that an undecided declaration could overturn, it returns the snapshot too.
//
// Whatever this node decides by itself, it decides behind a barrier. A draft that only goes on to the leader needs
// none, since the leader drafts it again on the newest inventory.
func (k *Keeper) vet(ctx context.Context, d *wire.Declaration) (*inventory.Snapshot, *catalog.Draft, error) {
	if k.mayVetAtOnce(d) {
		s, draft, err := k.vetOn(ctx, k.Current(), d)
		if err == nil && !draft.Empty() && len(s.Ends(draft.Changed())) == 0 {
			return s, draft, nil
		}
	}
	s, err := k.Refresh(ctx)
	if err != nil {
		return nil, nil, err
	}
	return k.vetOn(ctx, s, d)
}

// mayVetAtOnce tells whether a declaration is cheap to draft twice, and a leader is at hand to take it.
func (k *Keeper) mayVetAtOnce(d *wire.Declaration) bool {
	const fewMachines = 64
	select {
	case <-k.admitted:
		return d.Restore == nil && len(d.Machines) <= fewMachines && k.doubt() == nil && k.peers.Healthy(k.knownLeader())
	default:
		return false
	}
}

func (k *Keeper) vetOn(ctx context.Context, s *inventory.Snapshot, d *wire.Declaration) (*inventory.Snapshot, *catalog.Draft, error) {
	delay, doubt := k.doubt(), k.lastingDoubt(ctx)
	draft := s.Draft(k.now())
	by := authorityOf(ctx)
	draft.SetAuthor(by.author(s))
	err := by.mayDeclare(s, draft, d)
	if err != nil {
		return nil, nil, err
	}
	quota := k.quota(s, by)
	quota.Reserve = func(bytes int64) error { return memory.TryGrow(ctx, bytes) }
	err = draft.DeclareWithin(d, quota)
	if admin := by.isAdmin(s); err == nil && (!d.Backdate || !admin) {
		latest := k.latestStart(admin)
		if err = cmp.Or(draft.CheckStarts(latest), s.CheckSince(d, latest), draft.CheckEnds()); d.Backdate {
			err = catalog.RefuseToWriter(err)
		}
	}
	// Which starts are past, and which are next, cannot be told while the time is in doubt.
	if doubt != nil && (err != nil || !draft.Empty()) {
		return nil, nil, doubt
	}
	return s, draft, lateBy(delay, err)
}

// mayDeclare checks a token's sites, and the work that it asks for. A machine can change its site, so only the draft can tell.
func (a *authority) mayDeclare(s *inventory.Snapshot, draft *catalog.Draft, d *wire.Declaration) error {
	if a.isAdmin(s) {
		return nil
	}
	token, _ := s.Token(*a)
	if err := cmp.Or(draft.CheckSites(d, token.Sites), catalog.CheckWaits(d.Waits, token.Sites)); err != nil {
		return err
	}
	return s.CheckEffort(d)
}

// quota gives the streams of write tokens half of the node's memory, of which its account is a third, and their inventory a quarter.
func (k *Keeper) quota(s *inventory.Snapshot, by *authority) catalog.Quota {
	if by.isAdmin(s) {
		return catalog.AdminQuota
	}
	quota := catalog.WriteQuota
	if k.cfg.Account != nil {
		quota.Streams = s.StreamsWithin(k.cfg.Account.Limit() / 2 * 3)
		quota.All = min(quota.All, k.cfg.Account.Limit()/4*3)
		quota.Site = quota.All / 4
	}
	return quota
}

func (k *Keeper) latestStart(admin bool) int64 {
	if admin {
		return k.now() + catalog.PlannedAhead.Milliseconds()
	}
	return k.now() + catalog.MaxAhead.Milliseconds()
}

// queued is a declaration at the leader.
type queued struct {
	*wire.Declaration
	by      *authority
	effort  int64
	refusal error
	// drafted says that some draft of its batch has held it.
	drafted bool
	done    chan struct{}
	out     outcome
	err     error
}

func (q *queued) finish(out outcome, err error) {
	q.out, q.err = out, err
	close(q.done)
}

// declare waits out a brief repeat of the time. It does so outside the queue, so that the others go on.
func (l *leader) declare(ctx context.Context, r request) (outcome, error) {
	delay, patience := l.doubt(), longestBriefRepeat
	for {
		out, err := l.enqueue(ctx, r)
		repeat, brief := errors.AsType[briefRepeat](err)
		if !brief {
			return out, lateBy(delay, err)
		}
		if delay, patience = errBriefRepeat, patience-repeat.wait; patience < 0 {
			return outcome{}, delay
		}
		if err = sleep.For(ctx, repeat.wait); err != nil {
			return outcome{}, err
		}
	}
}

// lateBy returns the cause of a delay, if any, in place of a final refusal that the delay may have brought about.
func lateBy(delay, err error) error {
	if delay != nil && wire.HasCode(err, wire.CodeBackdated) {
		return delay
	}
	return err
}

func (l *leader) enqueue(ctx context.Context, r request) (outcome, error) {
	q := &queued{Declaration: r.Declare, by: r.By, done: make(chan struct{})}
	q.effort, _ = l.Current().Effort(r.Declare)
	select {
	case l.queue <- q:
	default:
		return outcome{}, errManyDeclarations
	}
	select {
	case <-q.done:
		return q.out, q.err
	case <-l.lasting.Done():
		return outcome{}, notLeader(l.cfg.Name + " no longer leads")
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	}
}

// declareQueued commits all waiting declarations together, so that their rate is not the disk's.
func (l *leader) declareQueued() {
	var batch []*queued
	for l.lasting.Err() == nil {
		if len(batch) == 0 {
			select {
			case <-l.lasting.Done():
				return
			case q := <-l.queue:
				batch = append(batch, q)
			}
		}
		size, effort := len(batch[0].Machines), batch[0].effort
		for size < batchMachines && effort < batchEffort && len(l.queue) > 0 {
			q := <-l.queue
			batch, size, effort = append(batch, q), size+len(q.Machines), effort+q.effort
		}
		s, err := l.commitBatch(slices.Clone(batch))
		var out outcome
		if err == nil {
			out, err = outcomeOf(s), unconfirmed(l.spread(s))
		}
		// A refusal waits too, since its cause may be another declaration of the batch. Whoever is refused
		// must find that in the inventory, and must not be refused if it never gets there.
		failed := map[string]bool{} // the machines of declarations that were drafted, and then refused
		batch = slices.DeleteFunc(batch, func(q *queued) bool {
			if err == nil && q.wronged(failed) {
				q.refusal, q.drafted = nil, false
				return false
			}
			q.finish(out, cmp.Or(err, q.refusal))
			return true
		})
	}
}

// wronged tells whether a declaration may have been refused for the sake of one that failed, so that it
// must be judged again. If it is such a one itself, it adds its machines to those of the others.
func (q *queued) wronged(failed map[string]bool) bool {
	if q.refusal == nil {
		return false
	}
	refusal, _ := errors.AsType[*wire.Error](q.refusal)
	wronged := refusal != nil && !refusal.Temporary() &&
		slices.ContainsFunc(q.Machines, func(m wire.Machine) bool { return failed[m.Name] })
	if q.drafted {
		for i := range q.Machines {
			failed[q.Machines[i].Name] = true
		}
	}
	return wronged
}

// commitBatch commits the declarations that it does not refuse.
func (l *leader) commitBatch(batch []*queued) (*inventory.Snapshot, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	s := l.Current()
	if !s.MeetsEveryBarrier(l.peers.Healthy) {
		// An intent would hold up queries, so open none while it may be unable to spread.
		if err := l.spread(s); err != nil {
			return nil, err
		}
	}
	if err := l.lastingDoubt(l.lasting); err != nil {
		return nil, err
	}
	began := l.now()
	now := began
	draft, batch := l.plan(s, began, now, batch, nil)
	if err := l.repeating(); err != nil && draft.Intent() != nil {
		return nil, err
	}
	unsettled := s.Ending
	for {
		announcement, ends := s.Next(), s.Ends(draft.Changed())
		announcement.Intent, announcement.Ending = draft.Intent(), slices.Concat(s.Ending, ends)
		if announcement.Intent == nil && len(ends) == 0 {
			break
		}
		var err error
		if s, err = l.announce(announcement); err != nil {
			return nil, err
		}
		// Every query from now on knows of the intent, so starts from now on falsify nothing.
		now = max(now, l.unanswered())
		announced := len(batch)
		if draft, batch = l.plan(s, began, now, batch, judgeEnds(l.lasting, l.cfg.SaveEnds, s, ends)); len(batch) == announced {
			break
		}
		// Without the refused ones, the others may mean something that was not announced.
		unsettled = s.Ending
	}
	var change *inventory.Change
	if !draft.Empty() || s.Intent() != nil {
		change = s.With(draft.Change())
		change.Ending = unsettled
	}
	return l.commit(change)
}

// announce commits a change, and spreads it if it has an intent.
func (l *leader) announce(change *inventory.Change) (*inventory.Snapshot, error) {
	s, err := l.commit(change)
	if err != nil || change.Intent == nil {
		return s, err
	}
	if err = l.spread(s); err != nil {
		_, _ = l.commit(s.Next()) // if this fails, the next leader withdraws the intent
	}
	return s, err
}

// plan drafts a batch. It notes why it refuses a declaration, and returns the others.
func (l *leader) plan(s *inventory.Snapshot, began, now int64, batch []*queued, failed failedEnds) (*catalog.Draft, []*queued) {
	draft := s.Redraft(began, now)
	return draft, slices.DeleteFunc(batch, func(q *queued) bool {
		err := cmp.Or(q.by.check(s, now), q.by.mayDeclare(s, draft, q.Declaration),
			failed.against(q.Declaration))
		if err == nil {
			draft.SetAuthor(q.by.author(s))
			err = draft.DeclareWithin(q.Declaration, l.quota(s, q.by))
		}
		q.refusal, q.drafted = err, q.drafted || err == nil
		return err != nil
	})
}
