package relay

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// maxVariants is how many values of its own replica labels are remembered for a series.
const maxVariants = 8

// maxTimes is how many times of samples are remembered for each, if no up names its target.
const maxTimes = 16

// ownLabels finds the replica labels that an exporter gives. A sender puts its own on everything, so on the metric
// up too. Series of one sender that differ in any other are no twins, in whichever requests they come.
type ownLabels struct {
	mu sync.Mutex
	// ofSenders has the hashes of the replica labels that have come with up.
	ofSenders map[origin][]hashedLabel
	// atAddresses has those of all targets, and a zero for each address that sends up. They count for a target that has no
	// up, such as one that pushed series name.
	atAddresses map[sentLabel]bool
	variants    map[sentSeries][]variant
	// unjudged has the time for which a series came before the up that tells whose its labels are.
	unjudged map[sentSeries]model.Span
	// resumed has what was known before the relay's start, and since when a series has had only that to show, or zero.
	resumed map[sourceLesson]int64
}

// origin is a target, as the senders at one address have it.
type origin struct {
	address string
	target  int64
}

type sentLabel struct {
	address string
	label   hashedLabel
}

// sentSeries is a series without its replica labels, from one of the senders at an address.
type sentSeries struct {
	key
	address string
	series  int64
	sender  uint64
}

// variant is the time for which a series has come with some values of its replica labels.
type variant struct {
	replica int64
	span    model.Span
	// own are those of the labels that had not come with up.
	own []hashedLabel
	// times are those of its latest samples, in order, if no up names its target.
	times []int64
	// apart tells that the variants had times of their own when that could last be told.
	apart bool
}

func (v *variant) isAround(s sample, interval int64) bool {
	return v.replica != s.replica && v.span.From-interval/2 < s.time && s.time < v.span.To+interval/2-1
}

func (v *variant) noteTime(t int64) {
	if at, known := slices.BinarySearch(v.times, t); !known {
		v.times = slices.Insert(v.times, at, t)
		v.times = slices.Delete(v.times, 0, max(len(v.times)-maxTimes, 0))
	}
}

// sharesTime tells whether another variant has the very time of a sample, as the series of one pushed page do. Twins
// that are federated have times of their own. A sample from before the times that are kept goes by the last verdict.
func sharesTime(variants []variant, s sample, interval int64) bool {
	shares := slices.ContainsFunc(variants, func(v variant) bool {
		return v.isAround(s, interval) && (slices.Contains(v.times, s.time) || !v.apart && len(v.times) == maxTimes && s.time < v.times[0])
	})
	for i := range variants {
		variants[i].apart = !shares
	}
	return shares
}

// hashedLabel is the hash of a label's name and value. An exporter's label may have the name of a sender's.
type hashedLabel uint64

func (r *request) replicaLabelsOf(labels labelSet) (found []hashedLabel) {
	for _, label := range labels {
		if r.isReplicaLabel(label.Name) {
			found = append(found, hashedLabel(xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name))))
		}
	}
	return found
}

// report takes in the replica labels of a metric up.
func (o *ownLabels) report(from origin, labels []hashedLabel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ofSenders == nil || max(len(o.ofSenders), len(o.atAddresses)) > spool.MaxSources {
		o.ofSenders, o.atAddresses = map[origin][]hashedLabel{}, map[sentLabel]bool{}
	}
	seen, known := o.ofSenders[from]
	if !known {
		o.atAddresses[sentLabel{address: from.address}] = true
	}
	for _, label := range labels {
		if !slices.Contains(seen, label) {
			seen = append(seen[max(len(seen)+1-maxVariants, 0):], label)
			o.atAddresses[sentLabel{from.address, label}] = true
		}
	}
	o.ofSenders[from] = seen
}

// markRivalled marks the samples of a series for whose times its sender has also given it with other replica labels,
// or with none. Times that are under half an interval apart are one scrape's.
func (o *ownLabels) markRivalled(from origin, d *delivery, labels []hashedLabel, samples []sample, now, interval int64) {
	if len(samples) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	ofSenders, known := o.ofSenders[from]
	id := sentSeries{key: d.key, address: from.address, series: samples[0].series}
	if !known && !o.atAddresses[sentLabel{address: from.address}] {
		if len(labels) > 0 {
			o.noteUnjudged(id, samples)
		}
		return
	}
	cameWith := func(up uint64, label hashedLabel) lesson {
		return lessonOf(up, from.address, from.target, uint64(label))
	}
	isHeard := func(label hashedLabel) bool {
		return slices.Contains(ofSenders, label) || !known && o.atAddresses[sentLabel{from.address, label}]
	}
	isSenders := func(label hashedLabel) bool {
		return isHeard(label) || o.wasKnown(d.key, cameWith(onOwnUp, label)) || !known && o.wasKnown(d.key, cameWith(onOtherUp, label))
	}
	for _, label := range labels {
		if !isHeard(label) &&
			(o.leanOn(d, cameWith(onOwnUp, label), now, interval) || !known && o.leanOn(d, cameWith(onOtherUp, label), now, interval)) {
			o.noteUnjudged(id, samples)
		}
	}
	var unjudged *model.Span
	if span, ok := o.unjudged[id]; ok {
		unjudged = &span
	}
	var own []hashedLabel
	for _, label := range labels {
		if isSenders(label) {
			id.sender += uint64(label)
		} else {
			own = append(own, label)
		}
		if slices.Contains(ofSenders, label) {
			d.findings = append(d.findings, finding{cameWith(onOwnUp, label), true})
		}
		if known || o.atAddresses[sentLabel{from.address, label}] {
			d.findings = append(d.findings, finding{cameWith(onOtherUp, label), !known})
		}
	}
	if own == nil && o.variants[id] == nil {
		return
	}
	if o.variants == nil || len(o.variants) > spool.MaxSources {
		o.variants = map[sentSeries][]variant{}
	}
	// One whose label has come with up since is another sender's.
	variants := slices.DeleteFunc(o.variants[id], func(v variant) bool { return slices.ContainsFunc(v.own, isSenders) })
	apart := lessonOf(timesApart, from.address, id.series, id.sender)
	for i, s := range samples {
		if s.isStale() {
			continue
		}
		at := slices.IndexFunc(variants, func(v variant) bool { return v.replica == s.replica })
		if at < 0 {
			fresh := variant{replica: s.replica, span: instant(s.time), own: own, apart: o.wasKnown(d.key, apart)}
			if len(variants) > 0 {
				fresh.apart = variants[0].apart
			}
			variants = append(variants[max(len(variants)+1-maxVariants, 0):], fresh)
			at = len(variants) - 1
		}
		samples[i].rivalled = slices.ContainsFunc(variants, func(v variant) bool { return v.isAround(s, interval) }) &&
			(known || sharesTime(variants, s, interval))
		if samples[i].unjudged = unjudged; own != nil {
			samples[i].bare = int64(xxh3.HashString(from.address) + id.sender)
		}
		variants[at].span = model.Span{From: min(variants[at].span.From, s.time), To: max(variants[at].span.To, s.time+1)}
		if !known {
			variants[at].noteTime(s.time)
		}
	}
	if o.variants[id] = variants; len(variants) > 0 {
		d.findings = append(d.findings, finding{apart, variants[0].apart})
	}
}

func (o *ownLabels) noteUnjudged(id sentSeries, samples []sample) {
	if o.unjudged == nil || len(o.unjudged) > spool.MaxSources {
		o.unjudged = map[sentSeries]model.Span{}
	}
	span, ok := o.unjudged[id]
	if !ok {
		span = instant(samples[0].time)
	}
	for _, s := range samples {
		span = model.Span{From: min(span.From, s.time), To: max(span.To, s.time+1)}
	}
	o.unjudged[id] = span
}

// markRivalsOfBare marks the samples with an exporter's replica label for whose times the sender has given a series
// without one. Most series have none, so their times are known only to their sources.
func (f *feed) markRivalsOfBare() {
	for i, s := range f.samples {
		if s.bare == 0 || s.rivalled || !f.hasScrape(s.bare, s.time) {
			continue
		}
		if s.rivalled = true; f.rule.Sum { // the label may yet prove to be a twin's, so this costs only its own scrape
			f.mix(s, f.interval/2)
		} else {
			f.samples[i] = s
		}
	}
}

// hasScrape tells whether a sender's sample or sum is taken, or waits, under half an interval from time t.
func (f *feed) hasScrape(replica, t int64) bool {
	reach := f.interval/2 - 1
	at, _ := slices.BinarySearchFunc(f.scrapes, t-reach, func(s scrape, t int64) int { return cmp.Compare(s.time, t) })
	for ; at < len(f.scrapes) && f.scrapes[at].time <= t+reach; at++ {
		if f.scrapes[at].replica == replica && len(f.scrapes[at].added) > 0 {
			return true
		}
	}
	return t <= f.forgotten && f.forgottenReplica == replica && f.covers(t, reach) ||
		slices.ContainsFunc(f.recent, func(b beat) bool { return b.replica == replica && b.distance(t) <= reach })
}

// retractUnjudged retracts what was stored of a rivalled sample's series while its rivals passed for twins.
func (f *feed) retractUnjudged(s sample) {
	if s.unjudged == nil || !s.rivalled {
		return
	}
	stored := func(t int64) bool { return f.covers(t, f.interval/2) || f.isSettled(t) }
	span := model.Span{From: s.unjudged.From - f.interval/2, To: s.unjudged.To + f.interval/2}
	if (stored(s.unjudged.From) || stored(s.unjudged.To-1)) && !f.source.HasRetracted(span) {
		f.tx.Retract(f.source, span)
	}
}
