package relay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"
)

// Books, origins and the spool's own record are kept in memory, and stored as notes of the spool.

// origin is what is known of an exporter, as the senders at one address have it. A transaction works on a copy.
type origin struct {
	// proofs has the replica labels that have come with its up.
	proofs []uint64
	// counted is the latest time for which a sender has given a count.
	counted int64
	// heard is when it last came, by the relay's clock, to within a day.
	heard int64
	// ownLabels has the proofs of upless.go, in order. firsts serves to find them, by metric, and all copies share it.
	ownLabels []uint64
	firsts    map[string][]firstSeries
	// admissions has what the exporter has said of failed collectors; see disowned.go.
	admissions []admission

	// books has the sources in whose books it is.
	books   []key
	changed bool
}

type originKey struct {
	address  string
	instance int64
}

func (s *series) origin() originKey { return originKey{s.address, s.instance} }

func (o *origin) addBook(k key) {
	if !slices.Contains(o.books, k) {
		o.books = append(slices.Clip(o.books), k)
	}
}

// keepIdle is how long an origin is kept that does not come, and a book in which nothing waits.
const keepIdle = 30 * 24 * time.Hour

// peek returns an origin that is not to be changed, or nil.
func (r *request) peek(k originKey) *origin { return cmp.Or(r.newOrigins[k], r.origins[k]) }

// origin returns the transaction's copy of an origin that has come.
func (r *request) origin(k originKey) *origin {
	o := r.newOrigins[k]
	if o == nil {
		o = new(*cmp.Or(r.origins[k], &origin{}))
		r.newOrigins[k] = o
	}
	if distance(r.now, o.heard) > (24 * time.Hour).Milliseconds() {
		o.heard, o.changed = r.now, true
	}
	return o
}

// book returns the transaction's copy of a book, or a new one.
func (r *request) book(k key) *book {
	b := r.newBooks[k]
	if b == nil {
		b = cmp.Or(r.books[k], &book{head: head{opened: r.now}}).clone()
		r.newBooks[k] = b
	}
	return b
}

// dropBook removes a book in which nothing waits.
func (r *request) dropBook(k key) {
	for _, s := range r.book(k).series {
		r.tx.SetNote(noteID(seriesNote, k.name(), s.number), nil)
	}
	r.tx.SetNote(noteID(headNote, k.name(), 0), nil)
	r.newBooks[k] = nil
}

// forgetIdle removes the books and origins that have long been idle.
func (r *request) forgetIdle() {
	maps.DeleteFunc(r.clock.callers, func(_ string, c *caller) bool { return c.last < r.now-mendWithin.Milliseconds() })
	r.forgetLabels()
	before := r.now - keepIdle.Milliseconds()
	r.forgetDowns(before)
	maps.DeleteFunc(r.soundTo, func(_ string, t int64) bool { return t < before })
	for k, b := range r.books {
		if len(b.pages) == 0 && max(b.newest, b.opened) < before {
			r.dropBook(k)
		}
	}
	for k, o := range r.origins {
		if o.heard < before && !slices.ContainsFunc(o.books, func(k key) bool { return r.books[k] != nil }) {
			r.tx.SetNote(noteID(originNote, name{machine: k.address}, k.instance), nil)
			r.newOrigins[k] = nil
		}
	}
}

// saveCopies writes what the transaction has changed in books and origins. Pages are written as they are made.
func (r *request) saveCopies() {
	for k, b := range r.newBooks {
		if b == nil {
			continue
		}
		if old := r.books[k]; old == nil || old.head != b.head {
			r.save(0, &note{kind: headNote, name: k.name(), head: b.head})
		}
		for i := range b.series {
			if s := &b.series[i]; s.changed {
				s.changed = false
				r.save(s.number, &note{kind: seriesNote, name: k.name(), series: *s})
			}
		}
	}
	for k, o := range r.newOrigins {
		if o != nil && o.changed {
			o.changed = false
			r.save(k.instance, &note{kind: originNote, name: name{machine: k.address}, instance: k.instance, origin: *o})
		}
	}
}

func (r *request) save(number int64, n *note) {
	r.tx.SetNote(noteID(n.kind, n.name, number), n.encode())
}

// keepCopies puts the transaction's copies in the place of their originals, once they are durable.
func (r *request) keepCopies() {
	for k, b := range r.newBooks {
		if old := r.books[k]; old != nil {
			r.load.add(old, -1)
		}
		if delete(r.books, k); b != nil {
			r.books[k] = b
			r.load.add(b, +1)
		}
	}
	for k, o := range r.newOrigins {
		if delete(r.origins, k); o != nil {
			r.origins[k] = o
		}
	}
	r.waitingSamples.Set(float64(r.load.samples + r.stuckSamples))
}

// loadNotes reads the spool's notes. All that waits is judged again, since the flags may be others.
func (r *Relay) loadNotes(hasSources bool) error {
	now, books, gathered := r.Now().UnixMilli(), map[name]*book{}, stored{}
	var stops []stop
	var summed *note
	err := r.Spool.EachNote(func(stored []byte) error {
		var n note
		if !n.decode(stored) {
			return errors.New("the spool has a note that this release cannot read: run the release that wrote it")
		}
		switch {
		case n.kind == clockNote:
			stops = n.stops
			return nil
		case n.kind == summingNote:
			summed = &n
			return nil
		case n.kind == overriddenNote:
			r.addOverridden(n.overridden)
			return nil
		case n.kind == labelsNote:
			r.resumeLabelsNote(&n)
			return nil
		case n.kind == pairLabelsNote, n.kind == recalledNote: // they are read elsewhere
			return nil
		case n.kind == sitesNote:
			if n.sites.selection == r.selection() {
				r.sites = n.sites
			}
			return nil
		case n.kind == sendersNote:
			r.instance(n.senders.key, now).senderOf = n.senders.senderOf
			return nil
		case n.kind == awaitedNote:
			r.resumeAwaited(&n, now)
			return nil
		case n.kind == memberNote:
			r.resumeMember(&n)
			return nil
		case n.kind == downNote:
			r.targets.resumeDown(n.name, n.down)
			return nil
		case n.kind == censusNote:
			r.resumeCensus(&n, now)
			return nil
		case n.kind >= parcelNote:
			gathered.add(&n)
			return nil
		}
		if books[n.name] == nil && n.kind != originNote && n.kind != enrolmentNote {
			books[n.name] = &book{}
		}
		switch b := books[n.name]; n.kind {
		case enrolmentNote:
			r.enrolment = n.enrolment
		case originNote:
			r.origins[originKey{n.name.machine, n.instance}] = &n.origin
		case headNote:
			b.head = n.head
		case seriesNote:
			b.series = append(b.series, n.series)
		case pageNote:
			first, last := n.entries[0].time, n.entries[len(n.entries)-1].time
			b.pages = append(b.pages, page{first: first, last: last, bytes: int64(len(stored)), samples: int64(len(n.entries)), wake: 1})
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.split(books)
	for name, b := range books {
		rule := r.ruleAs(name.metric)
		if rule == nil { // it waits for a relay that has such a rule
			rule = &Rule{As: name.metric}
		}
		r.resumeBook(key{name.machine, rule}, b, now)
	}
	r.waitingSamples.Set(float64(r.load.samples))
	used := hasSources || len(gathered) > 0 || r.enrolment.id != ""
	r.resumeSelectors(gathered[selectorsNote], now, used)
	if summed == nil {
		summed = &note{summing: r.summingOf(books)}
	}
	hasOtherSelectors := r.selectorsChanged
	sumsChanged := r.resumeSums(summed.summing, now*one(used))
	err = r.resumeGatherings(gathered, now)
	if used {
		r.clock.resume(stops, r.Now().UnixMilli())
	}
	if err == nil && (sumsChanged || summed.kind == 0 && len(r.sums) > 0) {
		r.selectorsChanged = true
		_ = (&request{Relay: r}).store() // a spool that is full stores it with the next transaction
	}
	if err == nil && hasOtherSelectors {
		err = r.resendHandedOver(gathered[parcelNote])
	}
	return err
}

func (r *Relay) resumeBook(k key, b *book, now int64) {
	slices.SortFunc(b.series, func(a, b series) int { return cmp.Compare(a.number, b.number) })
	slices.SortFunc(b.pages, func(a, b page) int { return cmp.Compare(a.first, b.first) })
	for i := range b.series {
		s := &b.series[i]
		s.heard, b.newest = now, max(b.newest, s.history.last())
		if s.labels == nil {
			continue
		}
		s.identity = r.identifyAt(s.address, s.labels)
		if s.isTarget {
			s.excluded = !k.rule.Sum || !r.mayFeed(k.rule, s.labels)
		} else if s.excluded = s.labels.get(nameLabel) != k.rule.Name || !k.rule.matches(s.labels); !s.excluded {
			r.targets.resume(k, s.instance)
		}
		if r.origins[s.origin()] == nil {
			r.origins[s.origin()] = &origin{}
		}
		r.origins[s.origin()].addBook(k)
	}
	r.books[k] = b
	r.resumeMixed(k, b, now)
	if k.rule.Name == "" {
		for i := range b.pages {
			b.pages[i].samples = 0
		}
	} else if len(b.pages) > 0 {
		r.alarms.Store(k, alarm{interval: int64(r.Interval)})
	}
	r.load.add(b, +1)
}

type noteKind int64

const (
	headNote noteKind = 1 + iota
	seriesNote
	pageNote
	originNote
	enrolmentNote
	// See parcels.go for these.
	parcelNote
	gatheringNote
	instanceNote
	knownNote
	selectorsNote
	// See resum.go, clock.go and attribute.go for these.
	summingNote
	clockNote
	overriddenNote
	// exporterNote is an instanceNote with a [standing], and takes its place.
	exporterNote
	// censusNote has the count of a short scrape as its series.
	censusNote
	labelsNote
	// See doubles.go and senders.go for these.
	sendersNote
	pairLabelsNote
	// See sites.go for this one.
	sitesNote
	// See recalled.go for this one.
	recalledNote
	// See awaited.go for this one.
	awaitedNote
	// memberNote is named by a machine and its pool; see pools.go.
	memberNote
	// See downs.go for this one.
	downNote
)

// name names a source in the spool.
type name struct{ machine, metric string }

func (k key) name() name { return name{k.machine, k.rule.As} }

func noteID(kind noteKind, of name, number int64) uint64 {
	return xxh3.HashString(fmt.Sprintf("%d %q %q %d", kind, of.machine, of.metric, number))
}

// note is one of the spool's. It is varints, in the order of [note.code], and has only the fields of its kind.
type note struct {
	kind noteKind
	// name is that of its book, or has the address of an origin.
	name       name
	head       head
	series     series
	entries    []entry
	instance   int64
	shortAt    int64
	origin     origin
	enrolment  enrolment
	gathered   gatheredNote
	stops      []stop
	overridden []jobLabel
	summing    []summing
	labels     machineLabels
	senders    sendersOf
	pairLabels pairLabels
	sites      siteValues
	recalled   recalled
	awaited    awaitedTarget
	member     string
	down       downtime
}

func (n *note) encode() []byte {
	c := &coder{}
	n.code(c)
	return c.b
}

func (n *note) decode(stored []byte) (ok bool) {
	c := &coder{b: stored, reading: true}
	if n.code(c); c.failed || len(c.b) > 0 {
		*n = note{}
		return false
	}
	return true
}

func (n *note) code(c *coder) {
	c.ints((*int64)(&n.kind))
	c.texts(&n.name.machine, &n.name.metric)
	switch n.kind {
	case headNote:
		c.ints(&n.head.opened, &n.head.begins, &n.head.forgotten, &n.head.uncounted)
		c.texts(&n.head.selector)
	case seriesNote:
		s := &n.series
		c.ints(&s.number, &s.series, &s.replica, &s.instance)
		c.flags(&s.isTarget, &s.founder)
		c.texts(&s.address)
		codeList(c, (*[]prompb.Label)(&s.labels), func(l *prompb.Label) { c.texts(&l.Name, &l.Value) })
		c.history(0, &s.history)
	case pageNote:
		var t, arrived int64
		codeList(c, &n.entries, func(e *entry) {
			c.ints(&e.series)
			c.after(&t, &e.time)
			c.after(&arrived, &e.arrived)
			c.float(&e.value)
		})
		c.failed = c.failed || len(n.entries) == 0
	case originNote:
		c.ints(&n.instance, &n.origin.counted, &n.origin.heard)
		codeList(c, &n.origin.proofs, c.hash)
		skipCounts(c)
		if o := &n.origin; c.reading && len(c.b) > 0 || len(o.ownLabels)+len(o.admissions) > 0 { // an earlier release has neither
			codeList(c, &o.ownLabels, c.hash)
			codeList(c, &o.admissions, func(a *admission) { a.code(c) })
		}
	case enrolmentNote:
		e := &n.enrolment
		c.texts(&e.id)
		c.ints(&e.made)
		c.flags(&e.answered, &e.first)
	case parcelNote, gatheringNote, instanceNote, exporterNote, knownNote, selectorsNote:
		n.gathered.code(c, n.kind)
	case summingNote:
		codeList(c, &n.summing, func(s *summing) {
			codeList(c, &s.lines, func(line *string) { c.texts(line) })
			c.ints(&s.since)
		})
	case clockNote:
		codeList(c, &n.stops, func(s *stop) { c.ints(&s.since, &s.until, &s.back) })
	case censusNote:
		c.ints(&n.shortAt)
		c.texts(&n.series.address)
		codeList(c, (*[]prompb.Label)(&n.series.labels), func(l *prompb.Label) { c.texts(&l.Name, &l.Value) })
	case labelsNote:
		n.labels.code(c)
	case pairLabelsNote:
		c.flags(&n.pairLabels.isKnown)
		codeList(c, &n.pairLabels.names, func(name *string) { c.texts(name) })
	case recalledNote:
		c.texts(&n.recalled.selection)
		c.ints(&n.recalled.to)
	case awaitedNote:
		n.awaited.code(c)
	case memberNote:
		c.texts(&n.member)
	case downNote:
		codeList(c, &n.down.metrics, func(m *downMetric) {
			c.texts(&m.name)
			c.ints(&m.since, &m.noted)
		})
		c.ints(&n.down.upSince, &n.down.heard)
	case sitesNote:
		n.sites.code(c)
	case sendersNote:
		n.senders.code(c)
	case overriddenNote:
		codeList(c, &n.overridden, func(l *jobLabel) { c.texts(&l.job, &l.instance, &l.name) })
	default:
		c.failed = true
	}
}

// skipCounts passes over the counts that an earlier release kept with an origin. The parcels have their samples.
func skipCounts(c *coder) {
	var n int64
	each := func(code func()) { codeList(c, new([]struct{}), func(*struct{}) { code() }) }
	each(func() {
		c.ints(&n, &n)
		each(func() { c.ints(&n, &n, &n, &n) })
		each(func() {
			c.ints(&n, &n)
			each(func() { c.ints(&n) })
			each(func() { c.ints(&n) })
		})
	})
}
