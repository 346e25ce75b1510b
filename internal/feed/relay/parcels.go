package relay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A request that leaves a scrape incomplete is stored as it came, as a parcel, until all those scrapes are done with. A start
// reads the parcels again, under the flags that it has. These notes go with them:
//
//	of each open gathering    its first parcel. Samples of any other were done with
//	of each instance          its views and standing, and under --whole-after the histories of its series
//	of the selectors          their hash, and since when the relay has had them

// parcel is a stored request.
type parcel struct {
	number, size int64
	// came is when. It has so many samples, of which open gatherings have needed.
	came            int64
	samples, needed int
}

// share is how many samples a parcel has brought to a gathering.
type share struct {
	*parcel
	brought int
}

// packet is the body of a request.
type packet struct{ proto, body string }

// gatheredNote has the fields of those notes.
type gatheredNote struct {
	key instanceKey
	// number is that of a parcel. time is a gathering's, or when the parcel came, or how far an instance is done with.
	number, time, interval int64
	packet                 packet
	views                  []view
	superseded             []string
	standing               standing
	known                  []knownSeries
}

// knownSeries is the histories of the series of a list.
type knownSeries struct {
	list      string
	histories []history
}

func (n *gatheredNote) code(c *coder, kind noteKind) {
	c.texts(&n.key.address, &n.key.job, &n.key.instance, &n.key.machine)
	c.ints(&n.number, &n.time)
	switch kind {
	case parcelNote:
		c.ints(&n.interval)
		c.texts(&n.packet.proto, &n.packet.body)
	case exporterNote:
		c.flags(&n.standing.isWanted, &n.standing.isShort)
		fallthrough
	case instanceNote:
		codeList(c, &n.superseded, func(identity *string) { c.texts(identity) })
		codeList(c, &n.views, func(v *view) {
			codeList(c, &v.own, func(l *scrape.Label) { c.texts(&l.Name, &l.Value) })
			if kind == exporterNote {
				c.texts(&v.feeds)
			}
			c.flags(&v.implied, &v.gathers)
			c.ints(&v.first, &v.last)
			t := v.first
			codeList(c, &v.closed, func(closed *int64) { c.after(&t, closed) })
		})
	case knownNote:
		codeList(c, &n.known, func(k *knownSeries) {
			c.texts(&k.list)
			codeList(c, &k.histories, func(h *history) { c.history(n.time, h) })
		})
	}
}

func (k instanceKey) noteID(kind noteKind, number int64) uint64 {
	return noteID(kind, name{k.address + "\xff" + k.machine, k.job + "\xff" + k.instance}, number)
}

func parcelID(number int64) uint64 { return noteID(parcelNote, name{}, number) }

func (r *request) saveGathered(kind noteKind, id uint64, n gatheredNote) {
	r.tx.SetNote(id, (&note{kind: kind, gathered: n}).encode())
}

// saveGatherings writes the notes that the transaction has changed.
func (r *request) saveGatherings() {
	for _, id := range r.spentNotes {
		r.tx.SetNote(id, nil)
	}
	if r.selectorsChanged {
		r.saveGathered(selectorsNote, noteID(selectorsNote, name{}, 0), r.selectors)
		r.save(0, &note{kind: summingNote, summing: r.summing})
		r.saveOverridden()
	}
	r.saveRepacked()
	for _, g := range r.closing {
		if len(g.parcels) > 0 {
			r.tx.SetNote(g.of.noteID(gatheringNote, g.time), nil)
		}
		if g.of.knownChanged {
			r.changed = append(r.changed, g.of)
		}
	}
	saved := map[*instance]bool{}
	for _, of := range r.changed {
		if !saved[of] {
			saved[of] = true
			r.saveInstance(of)
		}
	}
	if len(r.staying) == 0 || r.packet.body == "" {
		return
	}
	r.parcel = &parcel{number: r.nextParcel, size: int64(len(r.packet.body)), came: r.now, samples: r.sent.samples + r.sent.histograms}
	r.nextParcel++
	r.saveGathered(parcelNote, parcelID(r.parcel.number), gatheredNote{
		key: instanceKey{address: r.sender}, number: r.parcel.number, time: r.now, interval: r.interval, packet: r.packet,
	})
	for _, g := range r.staying {
		if len(g.parcels) == 0 {
			r.saveGathered(gatheringNote, g.of.noteID(gatheringNote, g.time), gatheredNote{key: g.of.instanceKey, number: r.parcel.number, time: g.time})
		}
	}
}

func (r *request) saveInstance(of *instance) {
	n := gatheredNote{key: of.instanceKey, time: of.closedTo, superseded: of.superseded, standing: of.standing}
	for _, v := range of.views {
		if v.isPlaced() {
			v.feeds = v.outlet.name
		} else if v.outlet != nil {
			v.feeds = ""
		}
		n.views = append(n.views, *v)
	}
	r.saveGathered(exporterNote, of.noteID(instanceNote, 0), n)
	if !of.knownChanged {
		return
	}
	of.knownChanged = false
	r.undo = append(r.undo, func() { of.knownChanged = true })
	known := slices.DeleteFunc(slices.Sorted(maps.Keys(of.members)), func(s scrape.Series) bool {
		return len(of.members[s].history) == 0 || len(s) > scrape.MaxSeriesBytes
	})
	for some := range slices.Chunk(known, scrape.MaxListBytes/(scrape.MaxSeriesBytes+1)) {
		list, _ := scrape.NewList(some) // they are in order, and few enough
		k := knownSeries{list: string(list)}
		for _, series := range some {
			k.histories = append(k.histories, of.members[series].history)
		}
		n.known = append(n.known, k)
	}
	r.saveGathered(knownNote, of.noteID(knownNote, 0), n)
}

// keepGatherings brings memory into line with a transaction that is durable.
func (r *request) keepGatherings() {
	r.spentNotes, r.selectorsChanged = nil, false
	for _, g := range r.closing {
		g.closed = true
		g.of.open = slices.DeleteFunc(g.of.open, func(other *gathering) bool { return other == g })
		for _, p := range g.parcels {
			r.need(p.parcel, -p.brought)
		}
	}
	r.keepRepacked()
	if r.parcel == nil {
		return
	}
	for _, g := range r.staying {
		g.keep(r.parcel)
	}
	r.parcelBytes += r.parcel.size
}

// keep holds on to the parcel that has brought a gathering's latest samples.
func (g *gathering) keep(p *parcel) {
	if g.fresh > 0 {
		g.parcels, p.needed, g.fresh = append(g.parcels, share{p, g.fresh}), p.needed+g.fresh, 0
	}
}

func (r *Relay) need(p *parcel, more int) {
	p.needed += more
	if p.needed == 0 {
		r.parcelBytes, r.spentNotes = r.parcelBytes-p.size, append(r.spentNotes, parcelID(p.number))
	}
}

// stored is the notes on gatherings that a spool was opened with. Those of parcels lack their bodies.
type stored map[noteKind][]gatheredNote

func (s stored) add(n *note) {
	if n.kind == instanceNote { // nothing says that it is not wanted
		n.kind, n.gathered.standing.isWanted = exporterNote, true
	}
	n.gathered.packet = packet{}
	s[n.kind] = append(s[n.kind], n.gathered)
}

// resumeSelectors notes when they have changed, if the spool has been in use. An earlier relay may have ignored part of a scrape then.
func (r *Relay) resumeSelectors(stored []gatheredNote, now int64, used bool) {
	if len(stored) > 0 {
		r.selectors = stored[0]
	}
	if hash := int64(xxh3.HashString(r.Series.String())) * one(len(r.Series) > 0); hash != r.selectors.number {
		r.selectors, r.selectorsChanged = gatheredNote{number: hash, time: now * one(used)}, true
	}
}

// resumeGatherings takes up the scrapes that were not done with. Without any selector, they wait for a relay that has one.
func (r *Relay) resumeGatherings(s stored, now int64) error {
	if len(r.Series)+len(r.sums) == 0 {
		return nil
	}
	for _, n := range s[exporterNote] {
		of := r.instance(n.key, now)
		of.closedTo, of.newest, of.heard, of.born, of.superseded = n.time, n.time, min(n.time, now), 0, n.superseded
		if of.standing = n.standing; !of.isShort {
			of.wholeTo = of.closedTo
			r.noteSound(of.address, of.closedTo)
		}
		for _, v := range n.views {
			r.resolveView(of, &v)
			of.views = append(of.views, &v)
			switch o := r.outletNamed(v.machine, v.feeds); {
			case o == nil:
			case r.serves(o.labels, &v): // siblings may be declared alike
				o.identity = v.identity
			case r.pairLabelsChanged && r.hasRegainedLabels(&v, o):
				o.identity, o.labels = v.identity, v.labels
			}
		}
	}
	for _, n := range s[knownNote] {
		if err := r.resumeKnown(r.instance(n.key, now), n.known, now); err != nil {
			return err
		}
	}
	firsts := map[uint64]int64{}
	for _, n := range s[gatheringNote] {
		firsts[n.key.noteID(gatheringNote, n.time)], r.nextParcel = n.number, max(r.nextParcel, n.number+1)
	}
	slices.SortFunc(s[parcelNote], func(a, b gatheredNote) int { return cmp.Compare(a.number, b.number) })
	for _, n := range s[parcelNote] {
		if err := r.replay(n.number, firsts); err != nil {
			return fmt.Errorf("reading a request that waits in the spool: %w", err)
		}
	}
	var all []*gathering
	for _, of := range r.instances {
		all = append(all, of.open...)
		for _, g := range of.open {
			g.arrived = now // the flags may be others, so it gets all its time again
			g.isResumed = true
			delete(firsts, of.noteID(gatheringNote, g.time))
		}
	}
	r.measureRoom(all, now)
	r.spentNotes = slices.AppendSeq(r.spentNotes, maps.Keys(firsts))
	return nil
}

// resumeKnown gives an instance's members their histories. A run that goes on was stored only when it began.
func (r *Relay) resumeKnown(of *instance, known []knownSeries, now int64) error {
	if r.WholeAfter == 0 {
		r.spentNotes = append(r.spentNotes, of.noteID(knownNote, 0))
		return nil
	}
	for _, k := range known {
		all, err := scrape.List(k.list).Series()
		if err != nil {
			return err
		}
		for i, series := range all {
			m, h := r.member(of, series), k.histories[i]
			if h.goesOn() {
				h[len(h)-1].last = max(h.last(), of.closedTo)
			}
			if len(m.names) > 0 {
				m.history, m.heard = h, now
			}
		}
	}
	return nil
}

// replay gathers a parcel again. firsts has the first parcel of each open gathering, by the id of its note.
func (r *Relay) replay(number int64, firsts map[uint64]int64) error {
	r.nextParcel = max(r.nextParcel, number+1)
	came, err := r.readParcel(number)
	if came == nil {
		return err
	}
	in := &request{Relay: r, now: came.time, interval: came.interval, sender: came.key.address, interests: map[instanceKey]interest{}}
	in.wasOpen = func(k instanceKey, t int64) bool {
		first, open := firsts[k.noteID(gatheringNote, t)]
		return open && first <= number
	}
	p := &parcel{number: number, size: int64(len(came.packet.body)), came: came.time}
	err = came.packet.each(func(s *sent) {
		p.samples += len(s.samples) + len(s.histograms)
		in.bring(s.labels.get(nameLabel), s, false)
	})
	if err != nil {
		return err
	}
	in.gather()
	for _, g := range in.due {
		g.keep(p)
	}
	r.parcelBytes += p.size
	r.need(p, 0)
	return nil
}

// readParcel returns nil for one that is damaged.
func (r *Relay) readParcel(number int64) (*gatheredNote, error) {
	var n note
	value, err := r.Spool.Note(parcelID(number))
	if err != nil || !n.decode(value) {
		return nil, err
	}
	return &n.gathered, nil
}

// each visits the series of a request that has been taken.
func (p packet) each(visit func(*sent)) error {
	message, err := snappy.Decode(nil, []byte(p.body))
	if err != nil {
		return err
	}
	return decoders[p.proto](message, visit)
}
