package catalog

import (
	"encoding/json"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/model/sizedcache"
	"github.com/lacuna-archive/lacuna/wire"
)

// Profile is the rules of a target, in JSON.
type Profile string

type compiledProfile struct {
	text Profile
	*scrape.Profile
}

// profiles has only valid ones.
var profiles = sizedcache.New[Profile, compiledProfile](32 << 20)

func newProfile(rules []wire.Rule) (Profile, error) {
	text, err := json.Marshal(rules)
	if err != nil {
		return "", err
	}
	p := Profile(text)
	if known, found := profiles.Get(p); found {
		return known.text, nil
	}
	if _, err := scrape.NewProfile(rules); err != nil {
		return p, err
	}
	return p.Shared(), nil
}

func (p Profile) compile() compiledProfile {
	if known, found := profiles.Get(p); found {
		return known
	}
	var rules []wire.Rule
	_ = json.Unmarshal([]byte(p), &rules) // it was made of them
	const profileBytes, ruleBytes = 512, 256
	return profiles.Add(p, compiledProfile{p, scrape.CheckedProfile(rules)}, int64(profileBytes+2*len(p)+ruleBytes*len(rules)))
}

// Shared returns an equal profile, in the memory that others have for it. It must be valid.
func (p Profile) Shared() Profile { return p.compile().text }

// Compiled is for a profile that has been declared, and so is valid.
func (p Profile) Compiled() *scrape.Profile { return p.compile().Profile }

// knownLimits is what [Profile.Limits] has found for a metric.
type knownLimits struct {
	profile Profile
	metric  string
	limits  scrape.Limits
	allowed bool
}

// recentLimits spares a question the matching of patterns for each target. It holds at most 6 MiB. A pair may take any of four
// places, or a quarter of an exporter's metrics would push each other out.
var (
	recentLimits [1 << 9][4]atomic.Pointer[knownLimits]
	limitsSeed   = maphash.MakeSeed()
)

// Limits is [scrape.Profile.Limits] for a profile that has been declared.
func (p Profile) Limits(metric string) (_ scrape.Limits, allowed bool) {
	const longestKept = 2 << 10
	if len(p) > longestKept || len(metric) > scrape.MaxNameBytes {
		return p.Compiled().Limits(metric)
	}
	places := &recentLimits[maphash.Comparable(limitsSeed, [2]string{string(p), metric})%uint64(len(recentLimits))]
	place := &places[rand.IntN(len(places))]
	for i := range places {
		known := places[i].Load()
		if known == nil {
			place = &places[i]
			break
		}
		if known.metric == metric && known.profile == p {
			return known.limits, known.allowed
		}
	}
	known := &knownLimits{profile: p, metric: strings.Clone(metric)}
	known.limits, known.allowed = p.Compiled().Limits(metric)
	place.Store(known)
	return known.limits, known.allowed
}

// sitePatternBytes is what the different patterns of a site may count as, if a write token adds one. A question about
// all sites goes through them.
const sitePatternBytes = scrape.KeptPatternBytes / 2

func errManyPatterns(whose string) error {
	return wire.TooLargef("the different patterns in the profiles of %s would take over %d MiB, the limit for this token; "+
		"use fewer and plainer ones, or have an administrator declare the targets", whose, sitePatternBytes>>20)
}

type patternSet map[string]bool

func (set patternSet) add(rules []wire.Rule) {
	for _, r := range rules {
		set[r.Pattern], set[r.Except] = true, true
	}
	delete(set, "")
}

// bytes adds up their prices, but stops beyond some.
func (set patternSet) bytes(price func(string) int64, most int64) (bytes int64) {
	for text := range set {
		if bytes += price(text); bytes > most {
			break
		}
	}
	return bytes
}

func (set patternSet) exceeds(price func(string) int64) bool {
	return set.bytes(price, sitePatternBytes) > sitePatternBytes
}

// AdmitPatterns comes before [Validate], which compiles those of a declaration.
func AdmitPatterns(d *wire.Declaration, quota Quota) error {
	set := patternSet{}
	for i := range d.Machines {
		for _, s := range d.Machines[i].Streams {
			if s.Target != nil {
				set.add(s.Target.Profile)
			}
		}
	}
	if len(set) == 0 {
		return nil
	}
	if quota.Patterns && set.exceeds(scrape.ParseBytes) {
		return errManyPatterns("the declaration")
	}
	const writtenOut = 1 << 20 // they are compiled one at a time
	if err := quota.Reserve(writtenOut + min(set.bytes(scrape.ParseBytes, scrape.KeptPatternBytes), scrape.KeptPatternBytes)); err != nil {
		return err
	}
	if quota.Patterns && set.exceeds(scrape.PatternBytes) {
		return errManyPatterns("the declaration")
	}
	return nil
}

func patternsOf(machines []*Machine) patternSet {
	set, seen := patternSet{}, map[Profile]bool{}
	for _, m := range machines {
		for i := range m.Streams {
			if t := m.Streams[i].Target; t != nil && !seen[t.Profile] {
				seen[t.Profile] = true
				set.add(t.Profile.Compiled().Rules())
			}
		}
	}
	return set
}

func (s *Slice) patterns() patternSet {
	s.patternsOnce.Do(func() { s.patternSet = patternsOf(s.Machines) })
	return s.patternSet
}

// addPatterns notes those of some changed machines, or refuses one that is too many for its site.
func (d *Draft) addPatterns(changed map[string][]*Machine) error {
	bySite, grown := map[string][]*Machine{}, map[string]patternSet{}
	for _, terms := range changed {
		for _, m := range terms {
			if hasTarget(m) {
				bySite[m.Site] = append(bySite[m.Site], m)
			}
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		set := patternSet{}
		maps.Copy(set, d.grown.patterns[site])
		for _, id := range d.base.sites[site] {
			maps.Copy(set, d.base.slices[id].patterns())
		}
		known := len(set)
		maps.Copy(set, patternsOf(bySite[site]))
		if len(set) > known && (set.exceeds(scrape.ParseBytes) || set.exceeds(scrape.PatternBytes)) {
			return errManyPatterns(fmt.Sprintf("site %q", site))
		}
		grown[site] = set
	}
	if d.grown.patterns == nil {
		d.grown.patterns = map[string]patternSet{}
	}
	maps.Copy(d.grown.patterns, grown)
	return nil
}
