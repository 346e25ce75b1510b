package relay

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/sender"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A sender without an up does not show which labels it puts on all that it sends. So two series of one exporter may be two
// senders' copies, unless they differ in a label that is known to be the exporter's own. A label is that if one connection has
// brought two values of it for the metric, or any series with it and one without. A scrape or a sum with possible copies waits as
// a hole. See journal/two-senders.md.

const (
	// anyMetric stands for all the metrics of an exporter.
	anyMetric = ""
	// maxFirsts is of how many connections the first series of a metric is kept, and maxOwnLabels how many proofs an origin has.
	maxFirsts, maxOwnLabels = 8, 16384
)

// firstSeries is the first series of some metric that a connection has brought of an exporter.
type firstSeries struct {
	connection int64
	series     scrape.Series
}

func (o *origin) hasOwnLabel(metric, name string) bool {
	if o == nil {
		return false
	}
	_, ofAll := slices.BinarySearch(o.ownLabels, hashOf(anyMetric, name))
	_, ofMetric := slices.BinarySearch(o.ownLabels, hashOf(metric, name))
	return ofAll || ofMetric
}

func (r *Relay) originOf(k instanceKey) originKey {
	return originKey{k.address, r.identifyAt(k.address, k.labelsOf("", nil)).instance}
}

// proveOwnLabels takes in what the request shows of the labels of exporters whose scrapes no count may vouch for.
func (r *request) proveOwnLabels() {
	var of *instance
	var k originKey
	for _, in := range r.incoming {
		if of == nil || of.instanceKey != in.key {
			of, k = r.instances[in.key], r.originOf(in.key)
		}
		if r.WholeAfter == 0 && of.wholeTo != 0 {
			continue
		}
		r.compareWithFirst(k, of, anyMetric, in.series)
		if m := of.members[in.series]; m != nil && len(m.names)+len(m.sums) > 0 {
			r.compareWithFirst(k, of, in.series.Metric(), in.series)
		}
	}
	for _, d := range slices.Clone(r.deliveries) {
		for i := 0; i < len(d.arrivals) && d.rule.Sum; i++ {
			if a := &d.arrivals[i]; !a.isTarget && a.labels.get("instance") == "" { // it need not be gathered
				r.compareWithFirst(originKey{a.address, a.instance}, nil, d.rule.Name, ownSeries(a.labels))
			}
		}
	}
}

// ownSeries returns a series without its job and instance.
func ownSeries(labels labelSet) scrape.Series {
	series, _ := scrape.NewSeries(labels.get(nameLabel), ownLabels(labels)...) // it is not stored
	return series
}

// compareWithFirst records the labels in which a series differs from the first of a metric on its connection. Among all metrics,
// only a label that one of the two lacks counts: an exporter may have its own values for a sender's label.
func (r *request) compareWithFirst(k originKey, of *instance, metric string, series scrape.Series) {
	if r.mixesSenders {
		return
	}
	o := r.origin(k)
	if o.firsts == nil {
		o.firsts = map[string][]firstSeries{}
	}
	firsts := o.firsts[metric]
	at := slices.IndexFunc(firsts, func(f firstSeries) bool { return f.connection == r.carrier })
	if at < 0 {
		o.firsts[metric] = append(firsts[max(len(firsts)+1-maxFirsts, 0):], firstSeries{r.carrier, series})
		return
	}
	for _, two := range [2][2]scrape.Series{{series, firsts[at].series}, {firsts[at].series, series}} {
		for name, value := range two[0].Labels() {
			switch other := two[1].Label(name); {
			case other == value, other != "" && metric == anyMetric, o.hasOwnLabel(metric, name), len(o.ownLabels) >= maxOwnLabels:
			default:
				r.addOwnLabel(o, of, hashOf(metric, name))
			}
		}
	}
}

// addOwnLabel stores a proof, and has all that waited for it judged again. The instance may be nil.
func (r *request) addOwnLabel(o *origin, of *instance, proof uint64) {
	at, _ := slices.BinarySearch(o.ownLabels, proof)
	o.ownLabels, o.changed = slices.Insert(slices.Clip(o.ownLabels), at, proof), true
	for _, g := range cmp.Or(of, &instance{}).open {
		g.wake = 0
	}
	r.reopenSums(o)
}

// copyFinder looks for two series of one exporter and time that may be copies of each other.
type copyFinder struct {
	*Relay
	origin *origin
	// up has the labels of the target's up, if it hasUp.
	up    []scrape.Label
	hasUp bool
	// seen has the series by a hash of what is certain to be their exporter's.
	seen map[uint64]marked
}

// marked is the labels of a series that may be its sender's.
type marked struct {
	marks map[string]string
	// fitsUp says that the sender of the up may have given it.
	fitsUp bool
}

// add returns advice if a series may be a copy of an earlier one.
func (f *copyFinder) add(series scrape.Series) (advice string) {
	metric, given := series.Metric(), marked{marks: map[string]string{}, fitsUp: true}
	hash := xxh3.HashString(metric)
	for name, value := range series.Labels() {
		if !f.mayMarkSender(metric, name) {
			hash += hashOf(name, value)
			continue
		}
		given.marks[name], given.fitsUp = value, given.fitsUp && slices.Contains(f.up, scrape.Label{Name: name, Value: value})
	}
	other, isKnown := f.seen[hash]
	if !isKnown {
		f.seen[hash] = given
	} else if (!f.hasUp || given.fitsUp || other.fitsUp) && len(changesOf(given.marks, other.marks)) > 0 {
		return doubleAdvice(given.marks, other.marks)
	}
	return ""
}

// mayMarkSender tells whether a label of a metric may be a sender's. A forwarder's connection proves nothing of a label that is
// named like a pair's, or that a sender shows as external.
func (f *copyFinder) mayMarkSender(metric, name string) bool {
	isExternal := func(s *sender.Reader) bool {
		return s.Latest() != nil && slices.Contains(s.Latest().ExternalLabels, name)
	}
	return name != moduleLabel && !slices.Contains(f.DistinctLabels, name) &&
		(!f.origin.hasOwnLabel(metric, name) || !f.hasUp && (f.isReplicaLabel(name) || slices.ContainsFunc(f.Senders, isExternal)))
}

// mayHaveCopies tells whether a scrape that no count vouches for has two selected series that may be copies of each other.
func (a *assembly) mayHaveCopies(v *view, samples []gathered) bool {
	if len(samples) < 2 || a.isCountedWhole(v, samples) {
		return false
	}
	finder := copyFinder{a.Relay, a.peek(a.originOf(a.of.instanceKey)), v.own, !v.implied, map[uint64]marked{}}
	for _, s := range samples {
		if len(s.names) == 0 {
			continue
		}
		if advice := finder.add(s.series); advice != "" {
			a.warn("double", "scrapes wait in the spool, and their time is unknown: "+advice, "machine", v.machine, "series", s.series.Metric())
			return true
		}
	}
	return false
}

// objectionOfCopies keeps a sum from adding up two such series.
func (j *judge) objectionOfCopies(s *addition) *obstacle {
	if j.WholeAfter == 0 || len(s.parts) < 2 {
		return nil
	}
	type exporter struct {
		originKey
		target *series
	}
	finders := map[exporter]*copyFinder{}
	for _, p := range s.parts {
		of := exporter{p.origin(), j.targetOf(p.series, s.sender, s.time)}
		if p.labels == nil || s.verdicts[of.target] == whole {
			continue
		}
		if finders[of] == nil {
			finders[of] = &copyFinder{j.Relay, j.peek(of.originKey), ownLabels(cmp.Or(of.target, &series{}).labels), of.target != nil, map[uint64]marked{}}
		}
		if advice := finders[of].add(ownSeries(p.labels)); advice != "" {
			return &obstacle{kind: sendersUntold, series: p.series, advice: advice}
		}
	}
	return nil
}
