package inventory

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The types named stored are the format of a record, and gob goes by the names of their fields. A field may be added,
// but never renamed or removed. The structs in memory may change freely. Each type has a function that stores a
// value, and a method that loads it; the tests find a field that either forgets.

// storedRecord is a Change, with its machines in a form that does not repeat itself.
type storedRecord struct {
	Change    storedChange
	Machines  storedMachines
	Announced storedMachines
	// Uses names the fields that hold a value; see fields.go.
	Uses []string
}

type storedChange struct {
	Revision       uint64
	Whole          bool
	Version        uint64
	Horizon        int64
	LastMachine    uint32
	Intent         *storedIntent
	Ending         []storedFact
	Cluster        *storedCluster
	Restored       []storedSpan
	Reborn         int64
	Recovery       *storedRecovery
	Waiting        *storedWaiting
	Tokens         []storedToken
	Metrics        []string
	Slices         []storedSlice
	Spare          []storedSpare
	Dropped        []uint32
	Branches       []storedBranch
	DroppedTokens  [][32]byte
	DroppedMetrics []uint32
	Ancestors      []string
	FirstDeclared  int64
	Decisions      []storedDecision
	Parent         uint64
	Spools         []storedSpool
	Retentions     *storedRetentions
	Own            *storedOwnNotes
}

// storedRetentions is a struct so that an empty list differs from none.
type storedRetentions struct{ List []storedRetention }

type storedRetention struct {
	Name             string
	KeptFor, Horizon int64
}

func storeRetentions(all catalog.Retentions) storedRetentions {
	return storedRetentions{each(all, func(r catalog.Retention) storedRetention { return storedRetention(r) })}
}

func (s storedRetentions) load() catalog.Retentions {
	return each(s.List, func(r storedRetention) catalog.Retention { return catalog.Retention(r) })
}

type storedOwnNotes struct {
	Notes []storedOwnNote
	From  int64
}

type storedOwnNote struct{ Label, Metric string }

func storeOwnNotes(own catalog.OwnNotes) storedOwnNotes {
	return storedOwnNotes{each(own.Notes, func(n catalog.OwnNote) storedOwnNote { return storedOwnNote(n) }), own.From}
}

func (s storedOwnNotes) load() catalog.OwnNotes {
	return catalog.OwnNotes{Notes: each(s.Notes, func(n storedOwnNote) catalog.OwnNote { return catalog.OwnNote(n) }), From: s.From}
}

type storedSpool struct{ Site, ID string }

func storeChange(c *Change) *storedRecord {
	r := &storedRecord{Machines: storeMachines(c.Machines), Change: storedChange{
		Revision: c.Revision, Whole: c.Whole, Parent: c.Parent, Version: c.Version, Horizon: c.Horizon,
		LastMachine: c.LastMachine, Reborn: c.Reborn, FirstDeclared: c.FirstDeclared, Metrics: c.Metrics, Ancestors: c.Ancestors,
		Dropped: c.Dropped, DroppedTokens: c.DroppedTokens, DroppedMetrics: c.DroppedMetrics,
		Cluster:   optional(c.Cluster, storeCluster),
		Recovery:  optional(c.Recovery, storeRecovery),
		Waiting:   optional(c.Waiting, storeWaiting),
		Spools:    each(c.Spools, func(s wire.SiteSpool) storedSpool { return storedSpool(s) }),
		Restored:  each(c.Restored, storeWireSpan),
		Ending:    each(c.Ending, storeFact),
		Tokens:    each(c.Tokens, func(t Token) storedToken { return storedToken(t) }),
		Slices:    each(c.Slices, func(s catalog.SlicePlan) storedSlice { return storedSlice(s) }),
		Spare:     each(c.Spare, func(s catalog.SpareIDs) storedSpare { return storedSpare(s) }),
		Branches:  each(c.Branches, func(b Branch) storedBranch { return storedBranch(b) }),
		Decisions: each(c.Decisions, func(d Decision) storedDecision { return storedDecision(d) }),
	}}
	r.Change.Retentions, r.Change.Own = optional(c.Retentions, storeRetentions), optional(c.Own, storeOwnNotes)
	if c.Intent != nil {
		r.Change.Intent, r.Announced = &storedIntent{Metrics: c.Intent.Metrics}, storeMachines(c.Intent.Machines)
	}
	return r
}

func (p *storedRecord) load() (_ *Change, err error) {
	s := &p.Change
	c := &Change{
		Revision: s.Revision, Whole: s.Whole, Parent: s.Parent, DroppedTokens: s.DroppedTokens,
		Cluster:   optional(s.Cluster, storedCluster.load),
		Ending:    each(s.Ending, storedFact.load),
		Tokens:    each(s.Tokens, func(t storedToken) Token { return Token(t) }),
		Branches:  each(s.Branches, func(b storedBranch) Branch { return Branch(b) }),
		Decisions: each(s.Decisions, func(d storedDecision) Decision { return Decision(d) }),
		Change: catalog.Change{
			Version: s.Version, Horizon: s.Horizon, LastMachine: s.LastMachine, Reborn: s.Reborn, FirstDeclared: s.FirstDeclared,
			Metrics: s.Metrics, Ancestors: s.Ancestors, Dropped: s.Dropped, DroppedMetrics: s.DroppedMetrics,
			Recovery: optional(s.Recovery, storedRecovery.load),
			Waiting:  optional(s.Waiting, storedWaiting.load),
			Spools:   each(s.Spools, func(s storedSpool) wire.SiteSpool { return wire.SiteSpool(s) }),
			Restored: each(s.Restored, storedSpan.loadWire),
			Slices:   each(s.Slices, func(s storedSlice) catalog.SlicePlan { return catalog.SlicePlan(s) }),
			Spare:    each(s.Spare, func(s storedSpare) catalog.SpareIDs { return catalog.SpareIDs(s) }),
		},
	}
	c.Retentions, c.Own = optional(s.Retentions, storedRetentions.load), optional(s.Own, storedOwnNotes.load)
	if s.Intent != nil {
		c.Intent = &catalog.Intent{Metrics: s.Intent.Metrics}
		if c.Intent.Machines, err = p.Announced.load(); err != nil {
			return nil, err
		}
	}
	c.Machines, err = p.Machines.load()
	return c, err
}

// each converts a list. Nil stays nil.
func each[From, To any](list []From, convert func(From) To) []To {
	if list == nil {
		return nil
	}
	converted := make([]To, len(list))
	for i, v := range list {
		converted[i] = convert(v)
	}
	return converted
}

// optional converts what a pointer points to. Nil stays nil.
func optional[From, To any](p *From, convert func(From) To) *To {
	if p == nil {
		return nil
	}
	return new(convert(*p))
}

type storedIntent struct{ Metrics []string }

type storedFact struct {
	Source                         model.SourceID
	Kind                           model.Kind
	Period, Epoch, Seq, Time, Step int64
	Times                          []int64
	Values                         []float64
}

func storeFact(f model.Fact) storedFact {
	return storedFact{Source: f.Source, Kind: f.Kind, Period: f.Period, Epoch: f.Epoch, Seq: f.Seq, Time: f.Time, Step: f.Step, Times: f.Times, Values: f.Values}
}

func (f storedFact) load() model.Fact {
	return model.Fact{Source: f.Source, Kind: f.Kind, Period: f.Period, Epoch: f.Epoch, Seq: f.Seq, Time: f.Time, Step: f.Step, Times: f.Times, Values: f.Values}
}

type storedToken struct {
	Name    string
	Hash    [32]byte
	Role    Role
	Sites   []string
	Created int64
	Expires int64
	Revoked bool
}

type storedSlice struct {
	Site   string
	Shard  int
	Region string
}

type storedSpare struct{ Slice, First, Count uint32 }

type storedBranch struct{ First, ID uint64 }

type storedDecision struct {
	Revision uint64
	Subject  string
	Request  uint64
}

type storedSpan struct{ From, To int64 }

func storeSpan(s model.Span) storedSpan    { return storedSpan(s) }
func storeWireSpan(s wire.Span) storedSpan { return storedSpan(s) }
func (s storedSpan) load() model.Span      { return model.Span(s) }
func (s storedSpan) loadWire() wire.Span   { return wire.Span(s) }
