package relay

import (
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
)

// One sender may have several sites, and tell them apart by a label of its targets. All would count under the relay's site. So a
// value other than that site's name counts only if it has stood alone for a whole round of scrapes. The samples of any other wait.

const (
	siteLabel = "site"
	// maxSiteValues is how many the relay remembers. Any further value waits.
	maxSiteValues = 64
	siteAdvice    = "the selected targets have several values of their own label site, and all would count under --site. " +
		`If they are of other sites, add a matcher such as {site="NAME"} to each selector, and retire their machines. If not, say so`
	oneSite = "--one-site"
)

// siteValue is a value of that label on selected targets. It has had samples from first to last. noticed is when it first came,
// by the relay's clock.
type siteValue struct {
	name                 string
	first, last, noticed int64
}

// siteValues is the content of a [sitesNote]. selection stands for the selectors and rules under which the values came.
type siteValues struct {
	selection string
	values    []siteValue
}

func (s *siteValues) code(c *coder) {
	c.texts(&s.selection)
	codeList(c, &s.values, func(v *siteValue) {
		c.texts(&v.name)
		c.ints(&v.first, &v.last, &v.noticed)
	})
}

// selection returns a text that changes with what the relay selects.
func (r *Relay) selection() string {
	lines := []string{r.Series.String()}
	for i := range r.Rules {
		lines = append(lines, r.Rules[i].selection()...)
	}
	return strings.Join(lines, "\n")
}

// noteSite notes a sample of time t, and returns what is known of its value.
func (r *request) noteSite(value string, t int64) (_ siteValue, isKnown bool) {
	at := slices.IndexFunc(r.sites.values, func(v siteValue) bool { return v.name == value })
	next := slices.Clone(r.sites.values)
	switch {
	case at >= 0 && next[at].first <= t && t < next[at].last+r.interval/2:
		return next[at], true
	case at >= 0:
		next[at].first, next[at].last = min(next[at].first, t), max(next[at].last, t)
	default:
		next = slices.DeleteFunc(next, func(v siteValue) bool { return v.last < t-longMemory.Milliseconds() })
		if len(next) >= maxSiteValues && !r.isOwnSite(value) {
			return siteValue{}, false
		}
		at, next = len(next), append(next, siteValue{strings.Clone(value), t, t, r.now})
	}
	before := r.sites
	r.undo = append(r.undo, func() { r.sites = before })
	r.sites, r.sitesChanged = siteValues{r.selection(), next}, true
	return next[at], true
}

func (r *request) saveSites() {
	if r.sitesChanged {
		r.save(0, &note{kind: sitesNote, sites: r.sites})
	}
}

func (r *Relay) isOwnSite(value string) bool { return strings.EqualFold(value, r.Site) }

// objectionOfSite returns why a sample of time t with some value of that label cannot count yet, or nil.
func (r *request) objectionOfSite(value string, t int64) *obstacle {
	if value == "" || r.OneSite {
		return nil
	}
	own, isKnown := r.noteSite(value, t)
	hold := cadence.Hold(r.interval)
	// A value that has ended before this one began was only renamed, and one that began well after it must wait itself.
	isRival := func(other siteValue) bool {
		return other.name != value && other.last >= own.first && other.last > t-longMemory.Milliseconds() &&
			(other.first <= own.first+hold || r.isOwnSite(other.name) && other.first <= t+hold)
	}
	switch round := r.clock.after("", 0, own.noticed, r.interval+r.settling()); {
	case r.isOwnSite(value):
		return nil
	case !isKnown || slices.ContainsFunc(r.sites.values, isRival):
		return &obstacle{kind: sitesUntold}
	case r.now < round && own.noticed <= r.now:
		return &obstacle{wake: min(round, r.now+r.settling())}
	}
	return nil
}

// doubtsSite tells whether a view's whole scrape waits for its site. Without an up, its selected series have the label.
func (a *assembly) doubtsSite(v *view, samples []gathered) (doubts bool) {
	values := []string{v.labels[siteLabel]}
	for i := 0; v.implied && i < len(samples); i++ {
		if value := samples[i].series.Label(siteLabel); len(samples[i].names) > 0 && !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	for _, value := range values {
		o := a.objectionOfSite(value, a.time)
		doubts = doubts || o != nil
		if o != nil && o.kind == sitesUntold {
			a.warn("sites", "scrapes wait in the spool, and their time is unknown: "+siteAdvice, "machine", v.machine, "site", value, "mend", oneSite)
		}
	}
	return doubts
}

// objectionOfSites is the objection to a scrape of a book, by the label on the ups of a sum's parts, or on the one series of a stream.
func (j *judge) objectionOfSites(t int64, all ...*series) *obstacle {
	for _, s := range all {
		if o := j.objectionOfSite(s.labels.get(siteLabel), t); o != nil {
			o.series = s
			return o
		}
	}
	return nil
}

// objectionOfPartsSites is objectionOfSites for a sum.
func (j *judge) objectionOfPartsSites(s *addition) *obstacle {
	return j.objectionOfSites(s.time, slices.DeleteFunc(slices.Clone(j.targets), func(target *series) bool {
		return j.OneSite || target.sender != s.sender || target.labels.get(siteLabel) == "" || !j.hasPartIn(target, s)
	})...)
}

// awaitsSite tells whether a delivery for a source of one series has a sample that cannot count yet.
func (r *request) awaitsSite(d *delivery) (awaits bool) {
	for _, a := range d.arrivals {
		for _, s := range a.samples {
			awaits = isReal(s) && r.objectionOfSite(a.labels.get(siteLabel), s.Timestamp) != nil || awaits
		}
	}
	return awaits
}
