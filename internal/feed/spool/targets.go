package spool

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A scrape says that all else which its target's profile allows is absent. So it counts only in a term that has its
// labels, and allows no more than was selected for it. Unlike other flags, those are therefore compared with the listing.

// Target is the labels and the profile of a source whose readings are scrapes. It never changes.
type Target struct {
	client.Target
	// text is all of it in JSON, and shape a hash that leaves out the limits.
	text  string
	shape uint64
}

// NewTarget returns one with a valid profile.
func NewTarget(labels map[string]string, profile []client.Rule) *Target {
	return newTarget(&client.Target{Labels: labels, Profile: profile})
}

func newTarget(t *client.Target) *Target {
	t = bare(t)
	text, _ := json.Marshal(t, json.Deterministic(true)) // its texts and limits are valid
	return &Target{*t, string(text), shapeOf(t)}
}

func readTarget(r *codec.Reader) *Target {
	var t client.Target
	if json.Unmarshal(r.Sized(), &t, json.RejectUnknownMembers(true)) != nil {
		r.Fail()
	}
	return newTarget(&t)
}

// bare returns what any token may declare of a target, with nothing left to carry over. It may be nil.
func bare(t *client.Target) *client.Target {
	if t == nil {
		return nil
	}
	labels := map[string]string{}
	maps.Copy(labels, t.Labels)
	return &client.Target{Labels: labels, Profile: t.Profile, Aside: t.Aside}
}

func shapeOf(t *client.Target) uint64 {
	if t == nil {
		return 0
	}
	b := appendLabels(nil, t.Labels)
	for _, rule := range t.Profile {
		b = appendTexts(b, rule.Metric, rule.Pattern, rule.Except)
	}
	return xxh3.Hash(b)
}

// sum is a hash of all of a target, which may be nil.
func (t *Target) sum() uint64 {
	if t == nil {
		return 0
	}
	return xxh3.HashString(t.text)
}

// declaration returns nil for a source that is no target.
func (t *Target) declaration() *client.Target {
	if t == nil {
		return nil
	}
	return bare(&t.Target)
}

// Anonymous returns the target that stands for this one where its machine is not known, and a name for it. It may stand
// for any number, so only the limits of a sample hold.
func (t *Target) Anonymous() (name string, _ *Target) {
	profile := slices.Clone(t.Profile)
	for i := range profile {
		profile[i].TotalMax, profile[i].MaxSeries = nil, 0
	}
	anonymous := NewTarget(nil, profile)
	return fmt.Sprintf("%s%016x", client.TargetPrefix, anonymous.shape), anonymous
}

// Define says what a source's next scrapes are of. A change begins a term, unless it only widens limits.
func (tx *Tx) Define(s *Source, t *Target) {
	if s.target != nil && s.target.text == t.text {
		return
	}
	s.target = t
	if s.Start != 0 {
		tx.spool.redeclare(s)
	}
}

// DefineSince is Define for a caller that has seen the target's labels from some time on, and may have yet to give those scrapes.
func (tx *Tx) DefineSince(s *Source, t *Target, since int64) {
	if s.target != nil && s.target.shape != t.shape && !maps.Equal(s.target.Labels, t.Labels) && since > cmp.Or(s.scrapedAt, s.Next) {
		tx.spool.noteScraped(s, t, since)
	}
	tx.Define(s, t)
}

// Target returns nil for a plain stream.
func (s *Source) Target() *Target { return s.target }

// isMisdeclared tells whether a source's readings have no place in its machine's latest term.
func (s *Source) isMisdeclared() bool {
	n := len(s.holds)
	return s.awaitsHandover() || s.leavesDropped || s.target != nil && n > 0 && s.holds[n-1].shape != s.target.shape && !s.hasEnded()
}

// changedTarget returns what a new term must say of a listed target, or nil.
func (s *Source) changedTarget(listed *client.Target, old, now flags) *client.Target {
	if s.target == nil || listed == nil || s.wantedPeriod == 0 {
		return nil
	}
	narrows := now.target != old.target && !reflect.DeepEqual(scrape.Widest(s.target.Profile, listed.Profile), s.target.Profile)
	if shapeOf(listed) == s.target.shape && !narrows {
		return nil
	}
	return s.target.declaration()
}

// widerProfile returns the limits that a listed target lacks, or nil.
func (s *Source) widerProfile(listed *client.Target) *client.Target {
	if s.target == nil || shapeOf(listed) != s.target.shape {
		return nil
	}
	widest := scrape.Widest(listed.Profile, s.target.Profile)
	if reflect.DeepEqual(widest, listed.Profile) {
		return nil
	}
	return &client.Target{Profile: widest}
}

// declaredAt returns the target that takes a source's scrape of time t, and its shape.
func (s *Source) declaredAt(t int64) (*client.Target, uint64) {
	if p := s.displacedAt(t); p != nil {
		return p.Streams[s.Metric].Target, shapeOf(p.Streams[s.Metric].Target)
	}
	term := termAt(s.holds, t)
	return term.target, term.shape
}

// misfits tells whether an entry, whose list has been read, was taken for another target than its term has.
func (s *Source) misfits(e entry) bool {
	if e.scrape == nil {
		return false
	}
	declared, shape := s.declaredAt(e.time)
	return declared != nil && !s.isAside() && shape != e.scrape.list.target.shape
}

// countsIn tells whether a scrape for the target has all that a listed one allows, under the same labels.
func (t *Target) countsIn(listed *client.Target) bool {
	return len(listings.Beyond(listed, &t.Target)) == 0
}

// refit returns what takes the place of such an entry: as much as counts in its term, and the whole in a substitute, or else the rest set aside.
func (s *Spool) refit(source *Source, e entry) []entry {
	declared, _ := source.declaredAt(e.time)
	taken, samples := e.scrape.list.target, e.scrape.samples()
	if source.displacedAt(e.time) != nil && len(labelsBeyond(declared.Labels, taken.Labels)) == 0 {
		taken, samples = NewTarget(declared.Labels, taken.Profile), withLabels(samples, labelsBeyond(taken.Labels, declared.Labels))
	}
	moved, isMoved := s.substitute(source, e)
	if !taken.countsIn(declared) {
		s.noteDropped(source, e)
		s.unsaved[source] = true
		if isMoved {
			return []entry{moved}
		}
		return s.setAside(source, e.time, taken.Labels, samples)
	}
	allowed, rest := partition(samples, listings.Allows(declared.Profile...))
	trimmed, _ := scrape.New(allowed...) // they are part of one
	e.value, e.scrape = trimmed.Digest(), source.pack(newTarget(declared), trimmed)
	if isMoved {
		return []entry{moved, e}
	}
	return append(s.setAside(source, e.time, taken.Labels, rest), e)
}

// labelsBeyond returns those of some labels that others lack, or have another value for.
func labelsBeyond(labels, others map[string]string) map[string]string {
	beyond := maps.Clone(labels)
	maps.DeleteFunc(beyond, func(name, value string) bool { return others[name] == value })
	return beyond
}

func partition(samples []scrape.Sample, allows func(metric string) bool) (allowed, rest []scrape.Sample) {
	for _, sample := range samples {
		if metric := sample.Series.Metric(); metric == scrape.FailedMetric || allows(metric) {
			allowed = append(allowed, sample)
		} else {
			rest = append(rest, sample)
		}
	}
	return allowed, rest
}

// Allows returns the test of whether its profile allows a metric.
func (t *Target) Allows() func(metric string) bool { return listings.Allows(t.Profile...) }
