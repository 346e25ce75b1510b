package relay

import (
	"slices"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Namer tells what a relay would call a sender's series, so that their history can be stored under the same names.
// It is safe for concurrent use.
type Namer struct{ r *Relay }

// NewNamer returns the namer of a relay's settings.
func NewNamer(cfg Config) Namer { return Namer{&Relay{Config: cfg}} }

// Target is a target as one sender has it.
type Target struct {
	// Identity is a text for the Labels. Twins differ only in Replica.
	Machine, Identity string
	Labels            map[string]string
	Replica           int64

	own  []scrape.Label
	of   *instance
	view *view
}

func ownLabels(all []prompb.Label) (own []scrape.Label) {
	for _, l := range all {
		if l.Name != nameLabel && l.Name != "job" && l.Name != "instance" {
			own = append(own, scrape.Label{Name: l.Name, Value: l.Value})
		}
	}
	return own
}

// Target returns the target of an up.
func (n Namer) Target(up []prompb.Label) *Target { return n.target(up, ownLabels(up)) }

// Implied returns the target of a series whose sender has no up.
func (n Namer) Implied(series []prompb.Label) *Target {
	return n.target(series, n.r.impliedBy(ownLabels(series)))
}

func (n Namer) target(all labelSet, own []scrape.Label) *Target {
	of, v := &instance{instanceKey: instanceKey{job: all.get("job"), instance: all.get("instance")}}, &view{own: own}
	n.r.resolveView(of, v)
	return &Target{v.machine, identityOf(v.labels), v.labels, v.replica, own, of, v}
}

// Fit is the greater, the likelier it is that the target has given a series, among those of its job and instance.
// A series may have lost labels of its target, or have others of its own in their place.
func (t *Target) Fit(series []prompb.Label) (fit int) {
	const agrees, lacks, differs = 1, -1 << 10, -1 << 20
	for _, l := range t.own {
		switch labelSet(series).get(l.Name) {
		case l.Value:
			fit += agrees
		case "":
			fit += lacks
		default:
			fit += differs
		}
	}
	return fit
}

// Contradicts tells whether a series has another value for any label of the target.
func (t *Target) Contradicts(series []prompb.Label) bool {
	return slices.ContainsFunc(t.own, func(l scrape.Label) bool {
		value := labelSet(series).get(l.Name)
		return value != "" && value != l.Value
	})
}

// Stored returns the series as which one of a target's is stored: none, if it is not selected.
func (n Namer) Stored(t *Target, series []prompb.Label) (stored []scrape.Series, _ error) {
	given, fault := scrape.NewSeries(labelSet(series).get(nameLabel), ownLabels(series)...)
	if given == "" {
		return nil, fault
	}
	for _, name := range n.r.Series.Names(given, t.of.labels()) {
		one, err := n.r.strip(t.of, t.view, name, ownLabels(series))
		if err != nil {
			return nil, err
		}
		stored = append(stored, one)
	}
	return stored, nil
}

// Stripped returns a series of a target, without the labels of that.
func (n Namer) Stripped(t *Target, series []prompb.Label) (scrape.Series, error) {
	return n.r.strip(t.of, t.view, labelSet(series).get(nameLabel), ownLabels(series))
}

// DoubtOfDoubles returns the mends for two targets of one job and instance, or nothing if their labels tell them apart.
func (n Namer) DoubtOfDoubles(a, b *Target) string {
	if n.r.areToldApart(a.Labels, b.Labels) {
		return ""
	}
	return doubleAdvice(a.Labels, b.Labels)
}

// Machine returns the machine whose plain streams a series feeds.
func (n Namer) Machine(series []prompb.Label) string { return n.r.machineIn(series) }

// Identify returns a hash that a series shares with its twins, and one that tells them apart.
func (n Namer) Identify(series []prompb.Label) (shared, replica int64) {
	id := n.r.identifyAt("", series)
	return id.series, id.replica
}

// Summed returns what a stream must declare of the parts of a sum.
func (n Namer) Summed(parts [][]prompb.Label) *client.Summed {
	var all []*series
	for _, labels := range parts {
		all = append(all, &series{labels: labels})
	}
	return &client.Summed{Labels: n.r.namesOf(all), Mixed: n.r.differences(all)}
}

// Takes tells whether a series feeds the rule.
func (r *Rule) Takes(series []prompb.Label) bool {
	return labelSet(series).get(nameLabel) == r.Name && r.matches(series)
}

// StreamFor returns the period, hold and interval that a relay declares for a new source.
func StreamFor(interval int64) client.Stream {
	return spool.Paced(client.Duration(periodFor(interval)), client.Duration(cadence.Hold(interval)), client.Duration(interval))
}

// MarkerSlack returns how long after its scrape a stale marker may be dated.
func MarkerSlack(interval int64) int64 { return markerSlack(interval) }

// EndsAfter returns after how long a silence a series of a target has ended, or zero.
func (n Namer) EndsAfter(t *Target, series []prompb.Label) int64 {
	given, _ := scrape.NewSeries(labelSet(series).get(nameLabel), ownLabels(series)...) // no selector passes one without a name
	return int64(n.r.Series.EndsAfter(given, t.of.labels()))
}

// Together returns how far apart the scrapes of several exporters may be that count as one.
func Together(interval int64) int64 { return min(interval/100, 50) }
