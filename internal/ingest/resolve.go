package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Every refusal is named, but only so many are explained, so that a reply is
// never much larger than its request.
const (
	maxExplained = 10_000
	unexplained  = "send it alone to learn why"
)

// resolvedWrite is a write whose facts are either refused or ready for the replicas.
type resolvedWrite struct {
	write    *wire.Write
	request  Request
	snapshot *inventory.Snapshot
	writes   []shardWrite
	refused  []refusal
	voided   []voidedFact
	// foreign has the sources of earlier terms at sites outside the token's.
	foreign map[model.SourceID]bool
	// heldBack says that one of its machines is being reset, or may be about to take a refused fact.
	heldBack bool
	// putOff is why the write is not taken as long as it states no hold.
	putOff error
	// undoubted has the time that must be doubted before facts without a hold are saved, by machine and metric.
	undoubted map[string]map[string][]wire.Span
	// breaches has the limits that must be noted as broken before its scrapes are saved, by target and metric.
	breaches map[model.SourceID]map[string]scrape.Breach
	// ownNotes must be made before its scrapes are saved too.
	ownNotes map[catalog.OwnNote]bool
	// doubtful says that a newer inventory, or a fresh look at the clocks, might take a refused fact.
	doubtful bool
	// ahead says that a fact was refused for its time, and untimely that wrong clocks may be to blame.
	ahead, untimely bool
}

type refusal struct {
	index         int
	code, message string
	// hold and since are as in [wire.Refusal].
	hold, since int64
}

// resolve turns a write into facts. What it refuses for a declaration, it judges only on an inventory that is
// certain to be current.
func (s *Service) resolve(ctx context.Context, w *wire.Write, req Request) (*resolvedWrite, error) {
	snapshot := s.inventory.Current()
	b := s.resolveOn(snapshot, w, req)
	if !b.doubtful && b.putOff == nil {
		return b, nil
	}
	fresh, err := s.inventory.Refresh(ctx)
	if err != nil {
		return nil, wire.Unavailablef(
			"the request names a source or a time that this node does not know, and it cannot confirm that its inventory is current (%v): send the request again",
			err,
		)
	}
	if fresh.Revision != snapshot.Revision || b.ahead {
		b = s.resolveOn(fresh, w, req)
	}
	if b.putOff != nil {
		return nil, b.putOff
	}
	if b.heldBack = b.heldBack || b.refusesAnnounced(); b.untimely {
		// A refusal is final, and producers drop what it names. So it needs certainty.
		return nil, cmp.Or(s.inventory.ClockTrouble(), errClocksDisagree)
	}
	return b, nil
}

// refusesAnnounced tells whether a fact is refused for a machine that a half-done declaration is about to change.
func (b *resolvedWrite) refusesAnnounced() bool {
	intent := b.snapshot.Intent()
	if intent == nil {
		return false
	}
	refused := map[string]bool{}
	for _, r := range b.refused {
		if runs := b.write.Runs; r.index < len(runs) {
			refused[runs[r.index].Machine] = true
		} else {
			refused[b.write.Marks[r.index-len(runs)].Machine] = true
		}
	}
	return slices.ContainsFunc(intent.Machines, func(m *catalog.Machine) bool { return refused[m.Name] })
}

var errClocksDisagree error = wire.Unavailablef(
	"the nodes' clocks disagree on whether a time in the request has come: send it again, and have their clocks checked",
)

// resolver checks the facts of one write against one inventory.
type resolver struct {
	*resolvedWrite
	// A fact may lie up to MaxAhead after now. It is surely too late only that far after latest.
	now, latest int64

	split       splitter
	inspector   *inspector
	resetting   string
	mayBeVoided bool
	// belief is that of the fact at hand.
	belief wire.Belief
	// offersPause is what [mayOfferPause] says of the write, and offersOneMetric that all those marks have the same metric.
	offersPause, offersOneMetric bool
	// unstatedAgentMetrics has the last machine that got a fact without a hold, for each of the [agentMetrics].
	unstatedAgentMetrics [len(agentMetrics)]*catalog.Machine

	// Consecutive facts mostly repeat the site, and use few metrics.
	site    string
	allowed bool
	metrics []metricID
}

type metricID struct {
	name string
	id   uint32
}

func (s *Service) resolveOn(snapshot *inventory.Snapshot, w *wire.Write, req Request) *resolvedWrite {
	r := resolver{resolvedWrite: &resolvedWrite{write: w, request: req, snapshot: snapshot}, inspector: s.inspector, resetting: snapshot.Resetting()}
	r.offersPause, r.mayBeVoided = mayOfferPause(w, req), snapshot.HasCorrections()
	r.offersOneMetric = r.offersPause && !slices.ContainsFunc(w.Marks, func(m wire.Mark) bool { return m.Metric != w.Marks[0].Metric })
	r.now, r.latest = s.inventory.Present()
	machines := make([]*catalog.Machine, len(w.Runs)+len(w.Marks))
	names := finder{successors: &s.successors, snapshot: snapshot}
	r.split = newSplitter(len(snapshot.Shards), len(machines), func(i int) int {
		var m *catalog.Machine
		if i < len(w.Runs) {
			m = names.find(w.Runs[i].Machine)
		} else {
			m = names.find(w.Marks[i-len(w.Runs)].Machine)
		}
		if machines[i] = m; m == nil {
			return noShard
		}
		return m.Shard
	})
	for i := range neighboursTogether(machines) {
		var f model.Fact
		var machine, metric string
		if i < len(w.Runs) {
			run := &w.Runs[i]
			if machine, metric, r.belief = run.Machine, run.Metric, run.Belief; !r.run(i, run, &f) {
				continue
			}
		} else {
			mark := &w.Marks[i-len(w.Runs)]
			machine, metric, r.belief = mark.Machine, mark.Metric, mark.Belief
			f = model.Fact{Kind: model.Mark, Epoch: mark.Epoch, Seq: mark.Seq, Time: mark.Through}
		}
		r.route(i, machines[i], machine, metric, &f)
	}
	r.writes = slices.DeleteFunc(r.split.writes, func(p shardWrite) bool { return len(p.facts) == 0 })
	return r.resolvedWrite
}

// run turns run i of the write into a fact without a source, and tells whether it has a valid form.
func (r *resolver) run(i int, run *wire.Run, f *model.Fact) bool {
	f.Kind, f.Epoch, f.Seq, f.Time, f.Step, f.Values = model.Run, run.Epoch, run.Seq, firstTime(run), int64(run.Step), run.Values
	if len(run.Scrapes) > 0 {
		if len(run.Values) > 0 {
			return r.refuse(i, wire.CodeInvalid, "the run has values, and also scrapes: give scrapes for a target, and otherwise values")
		}
		f.Values, f.Scrapes = scrape.Digests(run.Scrapes), run.Scrapes
	}
	if len(run.Times) > 0 {
		if f.Times = run.Times; run.Time != 0 || run.Step != 0 {
			return r.refuse(
				i,
				wire.CodeInvalid,
				"the run has times, and also time or step: give either times, or time and step",
			)
		}
	}
	return true
}

// refuse notes a refusal. It returns false, for the caller to pass on.
func (b *resolvedWrite) refuse(index int, code, format string, args ...any) bool {
	message := unexplained
	if len(b.refused) < maxExplained {
		message = fmt.Sprintf(format, args...)
	}
	b.refused = append(b.refused, refusal{index: index, code: code, message: message})
	return false
}

// doubt is refuse for what a newer inventory might take.
func (b *resolvedWrite) doubt(index int, code, format string, args ...any) bool {
	b.doubtful = true
	return b.refuse(index, code, format, args...)
}

// route gives a fact to its source, or refuses it. The latest term of the machine of that name is m, or nil.
func (r *resolver) route(i int, m *catalog.Machine, machine, metric string, f *model.Fact) {
	if !r.isForThisArchive(i) {
		return
	}
	if m == nil {
		r.doubt(
			i,
			wire.CodeUnknownSource,
			"machine %.100q is not declared: declare it with POST /v1/machines first",
			machine,
		)
		return
	}
	if m.Site != r.site {
		r.site, r.allowed = m.Site, r.request.MayWrite(m.Site)
	}
	if !r.allowed {
		r.doubt(
			i,
			wire.CodeForbidden,
			"this token may not write for the site of machine %q: use a token that names its site",
			machine,
		)
		return
	}
	if r.heldBack = r.heldBack || m.Name == r.resetting; !r.knowsLatestTerm(i, m) {
		return
	}
	id := r.metricID(metric)
	source, found := m.Source(id)
	if m.Term() > 1 && (!found || f.Time <= source.Start) {
		found = r.routeByTerm(i, m, id, f)
	} else if found && r.complete(i, source, f) {
		r.file(i, source, f)
	}
	if !found {
		r.doubt(
			i,
			wire.CodeUnknownSource,
			"machine %q has no stream %.100q: declare it with POST /v1/machines first",
			machine,
			metric,
		)
	}
}

// complete fills in a fact from its source's declaration, and tells whether it is valid.
func (r *resolver) complete(i int, source catalog.Source, f *model.Fact) bool {
	f.Source, f.Period = source.ID, source.Period
	if f.Kind == model.Run && f.Times == nil {
		f.Step = cmp.Or(f.Step, source.Period)
	}
	if f.Epoch = cmp.Or(f.Epoch, source.FirstEpoch); f.Epoch > 0 {
		f.Epoch = model.Floor(f.Epoch, source.Period)
	}
	horizon := r.snapshot.HorizonOf(source.Metric)
	// Producers cut their runs only at the cluster's horizon, and drop all of one that is refused as expired.
	if f.Time < horizon && f.Time >= r.snapshot.Horizon && horizon <= r.now && canCut(f) && f.Validate() == nil && f.Last() >= horizon {
		*f = f.Slice(f.Before(horizon), f.Len())
	}
	if start := source.TakesFrom(f); f.Time < start || f.Epoch < start {
		// An epoch may have begun in an earlier term. A time in one that is no longer kept has expired.
		origin := min(model.Floor(source.Origin(), source.Period), start)
		if f.Time < origin || f.Epoch < origin {
			return r.doubt(i, wire.CodeInvalid, "%s", tooEarly(f, origin))
		}
		if f.Time < start && f.Time >= horizon {
			return r.doubt(i, wire.CodeInvalid, "%s", betweenTerms(f, source))
		}
	}
	// A time that is both ahead and in conflict with its number is first of all ahead.
	err := f.Validate()
	if _, conflict := errors.AsType[*model.Conflict](err); err != nil && !conflict {
		return r.doubt(i, wire.CodeInvalid, "%v", err) // a newer term may have a shorter period
	}
	switch last := f.Last(); {
	case liesBeyond(f, source.End):
		return r.doubt(i, wire.CodeInvalid,
			"time %s lies beyond the source's end, %s: to bring it back, begin a new term of the machine",
			stamp(last), stamp(source.End))
	case last > r.now+catalog.MaxAhead.Milliseconds():
		r.doubtful, r.ahead = true, true
		r.untimely = r.untimely || last <= r.latest+catalog.MaxAhead.Milliseconds()
		return r.refuse(
			i,
			wire.CodeFuture,
			"time %s is over 10 minutes ahead of the archive's time: correct the producer's clock, or send it when it is due",
			stamp(last),
		)
	case f.Time < horizon:
		if horizon > r.now {
			r.doubtful, r.ahead, r.untimely = true, true, true
		}
		return r.refuse(
			i,
			wire.CodeExpired,
			"time %s lies before the oldest kept day, %s: send only what lies from then on",
			stamp(f.Time),
			stamp(horizon),
		)
	case err != nil:
		return r.doubt(i, wire.CodeConflict, "%v", err)
	}
	return true
}

// metricID returns 0 for a metric that no machine has.
func (r *resolver) metricID(name string) uint32 {
	for _, m := range r.metrics {
		if m.name == name {
			return m.id
		}
	}
	id, _ := r.snapshot.MetricID(name)
	if len(r.metrics) < 16 {
		r.metrics = append(r.metrics, metricID{name, id})
	}
	return id
}

func tooEarly(f *model.Fact, start int64) string {
	what, t := "time", f.Time
	if t >= start {
		what, t = "epoch", f.Epoch
	}
	remedy := "send only what lies from then on, or have an administrator declare its history"
	if t < start/100 && t > 0 {
		remedy = "it looks like seconds, but times are Unix milliseconds, so multiply by 1000"
	}
	return fmt.Sprintf("%s %s lies before the source's start, %s: %s", what, stamp(t), stamp(start), remedy)
}

// stamp spells a time both as it was sent and as people read it.
func stamp(ms int64) string {
	return fmt.Sprintf("%d (%s)", ms, time.UnixMilli(ms).UTC().Format(time.RFC3339))
}

// errForeignConflict stands for a verdict that would tell what a token may not read.
var errForeignConflict = &model.Conflict{Reason: "it contradicts what is saved of a term at another site"}

// result puts the reply together, once every shard write has its verdicts.
func (b *resolvedWrite) result() wire.WriteResult {
	for _, p := range b.writes {
		for i, verdict := range p.verdicts {
			if verdict == nil {
				continue
			}
			if b.foreign[p.facts[i].Source] {
				verdict = errForeignConflict
			}
			b.refuse(int(p.index[i]), wire.CodeConflict, "%v, and one with facts in the future needs lacuna machines reset", verdict)
		}
	}
	b.refuseVoided()
	slices.SortStableFunc(b.refused, func(x, y refusal) int { return x.index - y.index })
	// A run over a seam may be refused in each of its terms.
	b.refused = slices.CompactFunc(b.refused, func(x, y refusal) bool { return x.index == y.index })
	result := wire.WriteResult{Saved: int64(b.write.Readings())}
	for _, r := range b.refused {
		named := wire.Refusal{Code: r.code, Message: r.message, Hold: wire.Duration(r.hold), Since: r.since}
		if runs := b.write.Runs; r.index < len(runs) {
			named.Run = new(r.index)
			result.Saved -= int64(runs[r.index].Len())
		} else {
			named.Mark = new(r.index - len(runs))
		}
		result.Refused = append(result.Refused, named)
	}
	return result
}
