package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

// The kinds of key in the spool's log. The values of sources and bundles are varints and
// length-prefixed bytes, in the order written below. The log checksums them with their keys.
const (
	kindStamp = 1 + iota
	kindSource
	kindBundle
	kindState
	kindListing
	kindList
)

var (
	stampKey     = recordlog.Key{Kind: kindStamp}
	stateKey     = recordlog.Key{Kind: kindState}
	errMalformed = errors.New("a record cannot be understood")
)

func sourceKey(id uint64) recordlog.Key { return recordlog.Key{Kind: kindSource, ID: id} }
func bundleKey(id uint64) recordlog.Key { return recordlog.Key{Kind: kindBundle, ID: id} }

func sourceChange(s *Source) recordlog.Change {
	return recordlog.Change{Key: sourceKey(s.id), Value: encodeSource(s)}
}

func appendInts(b []byte, values ...int64) []byte {
	for _, v := range values {
		b = binary.AppendVarint(b, v)
	}
	return b
}

func appendTexts(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = codec.AppendSized(b, []byte(text))
	}
	return b
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// floatInt reverses a float's bytes, which makes a short number a short varint. intFloat undoes that.
func floatInt(v float64) int64 { return int64(bits.ReverseBytes64(math.Float64bits(v))) }
func intFloat(n int64) float64 { return math.Float64frombits(bits.ReverseBytes64(uint64(n))) }

func encodeSource(s *Source) []byte {
	b := appendTexts(make([]byte, 0, 128), s.Machine, s.Metric, string(s.Memo))
	b = appendInts(b, int64(s.Period), s.Epoch, s.Seq, s.Next, s.first, flag(s.Broken))
	for _, anchors := range [][]anchor{s.claims, s.shifts} {
		b = binary.AppendUvarint(b, uint64(len(anchors)))
		for _, a := range anchors {
			b = appendInts(b, a.epoch, a.seq, a.through)
		}
	}
	// Format 1 ended here.
	b = appendTexts(b, s.local, s.site)
	b = appendInts(b, int64(s.Interval), int64(s.Hold), s.disputed, int64(s.successor), s.ahead.from, s.ahead.until)
	b = binary.AppendUvarint(b, uint64(len(s.voids)))
	for _, v := range s.voids {
		b = appendInts(b, int64(v.beforeBundle), v.from, v.until)
	}
	f := &s.applied
	b = appendInts(
		appendTexts(b, f.site),
		int64(f.labels),
		int64(f.period),
		int64(f.interval),
		floatInt(f.min),
		floatInt(f.max),
	)
	bits := flag(s.double) | flag(s.startIsGuess)<<1 | flag(s.unheld)<<2 | flag(s.spare.name != "")<<3
	bits |= flag(len(s.Labels) > 0)<<4 | flag(s.TwinUntil != 0 || f.own != "" || len(s.told)+len(s.lost) > 0)<<5
	bits |= flag(s.stranger)<<13 | flag(s.left != 0)<<14 | flag(s.asked.since != 0)<<18
	bits |= flag(len(s.mayLackParts) > 0)<<15 | flag(len(s.premature.spans) > 0)<<16 | flag(s.summed != nil)<<20
	bits |= flag(s.least != limit{} || s.most != limit{})<<7 | flag(s.siteUnknown)<<8
	bits |= flag(s.recalled.labels != 0)<<10 | flag(s.recalled.born != 0)<<11 | flag(s.target != nil)<<17
	bits |= flag(s.localMetric != "")<<21 | flag(len(s.spells) > 0)<<22 | flag(len(s.seen) > 0)<<25 | flag(len(s.placings) > 0)<<26
	hasBoot := len(s.premature.spans) > 0 && s.premature.boot != ""
	bits |= flag(hasBoot) << 30
	b = appendInts(b, bits, int64(s.term), s.recalled.since, s.periodFrom, s.misnumbered.from, s.misnumbered.until)
	if s.recalled.labels != 0 {
		b = appendInts(b, int64(s.recalled.labels))
	}
	if s.recalled.born != 0 {
		b = appendInts(b, s.recalled.born)
	}
	if s.spare.name != "" {
		b = appendInts(appendTexts(b, s.spare.name), flag(s.spare.double), s.spare.from, s.spare.until)
	}
	if len(s.Labels) > 0 {
		b = appendLabels(b, s.Labels)
	}
	b = appendSpans(appendInts(b, int64(s.Pace)), s.retracted)
	if bits&32 != 0 {
		b = appendSpans(appendSpans(appendTexts(appendInts(b, s.TwinUntil), f.own), s.told), s.lost)
	}
	if bits&128 != 0 {
		for _, l := range []limit{s.least, s.most} {
			b = appendInts(b, int64(l.through), floatInt(l.value), l.from)
		}
	}
	if len(s.mayLackParts) > 0 {
		b = appendSpans(b, s.mayLackParts)
	}
	if p := s.premature; len(p.spans) > 0 {
		b = appendInts(appendSpans(b, p.spans), p.arrived, p.lead)
	}
	if hasBoot {
		b = appendInts(appendTexts(b, s.premature.boot), s.premature.bootedAt)
	}
	if s.summed != nil {
		b = appendSummed(b, s.summed)
	}
	if s.stranger {
		b = appendInts(b, s.arrived)
	}
	if s.left != 0 {
		b = appendInts(b, s.left)
	}
	if s.target != nil {
		b = appendInts(appendTexts(b, s.target.text), int64(f.target))
	}
	if s.asked.since != 0 {
		b = appendInts(appendTexts(b, s.asked.own), s.asked.since)
	}
	if s.localMetric != "" {
		b = appendTexts(b, s.localMetric)
	}
	if len(s.spells) > 0 {
		b = appendSpells(b, s.spells)
	}
	if len(s.seen) > 0 {
		b = appendSightings(b, s)
	}
	if len(s.placings) > 0 {
		b = appendPlacings(b, s.placings)
	}
	return b
}

func appendLabels(b []byte, labels map[string]string) []byte {
	b = binary.AppendUvarint(b, uint64(len(labels)))
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		b = appendTexts(b, name, labels[name])
	}
	return b
}

func readLabels(r *codec.Reader) map[string]string {
	labels := map[string]string{}
	for range r.Int(len(r.B)) {
		name := string(r.Sized())
		labels[name] = string(r.Sized())
	}
	return labels
}

func appendSpans(b []byte, spans []model.Span) []byte {
	b = binary.AppendUvarint(b, uint64(len(spans)))
	for _, span := range spans {
		b = appendInts(b, span.From, span.To)
	}
	return b
}

func readSpans(r *codec.Reader) (spans []model.Span) {
	for range r.Int(len(r.B)) {
		spans = append(spans, model.Span{From: r.Varint(), To: r.Varint()})
	}
	return spans
}

// readNumbering reads the fields of a source that every format has.
func readNumbering(id uint64, r *codec.Reader) *Source {
	s := &Source{id: id}
	s.Machine, s.Metric, s.Memo = string(r.Sized()), string(r.Sized()), bytes.Clone(r.Sized())
	s.Period, s.Epoch, s.Seq, s.Next = client.Duration(r.Varint()), r.Varint(), r.Varint(), r.Varint()
	s.first, s.Broken = r.Varint(), r.Varint() != 0
	for _, anchors := range []*[]anchor{&s.claims, &s.shifts} {
		for range r.Int(len(r.B)) {
			*anchors = append(*anchors, anchor{r.Varint(), r.Varint(), r.Varint()})
		}
	}
	if s.Period <= 0 {
		r.Fail()
	}
	return s
}

func decodeSource(id uint64, value []byte) (*Source, error) {
	r := &codec.Reader{B: value}
	s := readNumbering(id, r)
	s.local, s.site = string(r.Sized()), string(r.Sized())
	s.Interval, s.Hold = client.Duration(r.Varint()), client.Duration(r.Varint())
	s.disputed, s.successor, s.ahead = r.Varint(), uint64(r.Varint()), span{r.Varint(), r.Varint()}
	for range r.Int(len(r.B)) {
		s.voids = append(s.voids, void{uint64(r.Varint()), span{r.Varint(), r.Varint()}})
	}
	s.applied = flags{
		string(r.Sized()), uint64(r.Varint()), client.Duration(r.Varint()), client.Duration(r.Varint()),
		intFloat(r.Varint()), intFloat(r.Varint()), "", 0,
	}
	bits := r.Varint()
	s.double, s.startIsGuess, s.unheld = bits&1 != 0, bits&2 != 0, bits&4 != 0
	s.term, s.recalled.since = int(r.Varint()), r.Varint()
	s.periodFrom, s.misnumbered = r.Varint(), span{r.Varint(), r.Varint()}
	if bits&(1<<10) != 0 {
		s.recalled.labels = uint64(r.Varint())
	}
	if bits&(1<<11) != 0 {
		s.recalled.born = r.Varint()
	}
	if bits&8 != 0 {
		s.spare = spare{string(r.Sized()), r.Varint() != 0, span{r.Varint(), r.Varint()}}
	}
	if bits&16 != 0 {
		s.Labels = readLabels(r)
	}
	s.Pace, s.retracted = client.Duration(r.Varint()), readSpans(r)
	if bits&32 != 0 {
		s.TwinUntil, s.applied.own, s.told, s.lost = r.Varint(), string(r.Sized()), readSpans(r), readSpans(r)
	}
	if s.siteUnknown = bits&256 != 0; bits&64 != 0 { // only earlier releases set this bit, and bit 12
		for _, ran := range readSpans(r) {
			s.see(sighting{Span: ran, grade: unsaved})
		}
	}
	if bits&128 != 0 {
		for _, l := range []*limit{&s.least, &s.most} {
			l.through, l.value, l.from = int(r.Varint()), intFloat(r.Varint()), r.Varint()
		}
	}
	if bits&4096 != 0 {
		since := r.Varint()
		s.see(sighting{Span: model.Span{From: since, To: since + 1}, grade: due})
	}
	if bits&(1<<15) != 0 {
		s.mayLackParts = readSpans(r)
	}
	if bits&(1<<16) != 0 {
		s.premature = premature{spans: readSpans(r), arrived: r.Varint(), lead: r.Varint()}
	}
	if bits&(1<<30) != 0 {
		s.premature.boot, s.premature.bootedAt, bits = string(r.Sized()), r.Varint(), bits&^(1<<30)
	}
	if bits&(1<<20) != 0 {
		s.summed, bits = readSummed(r), bits&^(1<<20)
	}
	if bits&(1<<13) != 0 {
		s.stranger, s.arrived = true, r.Varint()
	}
	if bits&(1<<14) != 0 {
		s.left = r.Varint()
	}
	if bits&(1<<17) != 0 {
		s.target, s.applied.target = readTarget(r), uint64(r.Varint())
	}
	if bits&(1<<18) != 0 {
		s.asked = askedLabels{string(r.Sized()), r.Varint()}
	}
	if bits&(1<<21) != 0 {
		s.localMetric = string(r.Sized())
	}
	if bits&(1<<22) != 0 {
		s.spells = readSpells(r)
	}
	if bits&(1<<25) != 0 {
		s.seen = readSightings(r, s.target)
	}
	if bits&(1<<26) != 0 {
		s.placings = readPlacings(r)
	}
	if r.Err() != nil || len(r.B) > 0 || bits&^(511|31<<10|15<<15|3<<21|3<<25) != 0 {
		return nil, errMalformed
	}
	return s, nil
}

func encodeBundle(entries []entry) []byte {
	b := binary.AppendUvarint(make([]byte, 0, 24*len(entries)), uint64(len(entries)))
	var last int64
	for _, e := range entries {
		b = appendInts(b, int64(e.source)<<2|int64(e.attempt), e.time-last, e.time-e.epoch, e.seq)
		b = binary.AppendUvarint(b, uint64(floatInt(e.value)))
		if last = e.time; e.attempt == inOwnEpoch {
			b = appendInts(b, e.ownEpoch)
		}
	}
	// The holds follow, if there are any: for each stretch of entries that share one, the hold and their number.
	// Then come the scrapes.
	if !slices.ContainsFunc(entries, func(e entry) bool { return e.hold != 0 || e.scrape != nil }) {
		return b
	}
	for i, n := 0, 0; i < len(entries); i += n {
		for n = 1; i+n < len(entries) && entries[i+n].hold == entries[i].hold; {
			n++
		}
		b = binary.AppendUvarint(appendInts(b, int64(entries[i].hold)), uint64(n))
	}
	return appendScrapes(b, entries)
}

func decodeBundle(value []byte) ([]entry, error) {
	r := &codec.Reader{B: value}
	entries := make([]entry, r.Int(len(r.B)))
	var last int64
	for i := range entries {
		id := uint64(r.Varint())
		last += r.Varint()
		entries[i] = entry{
			source: id >> 2, attempt: attempt(id & 3), time: last, epoch: last - r.Varint(), seq: r.Varint(),
			value: intFloat(int64(r.Uvarint())),
		}
		if entries[i].attempt == inOwnEpoch {
			entries[i].ownEpoch = r.Varint()
		}
	}
	for rest := entries; len(rest) > 0 && len(r.B) > 0 && r.Err() == nil; {
		hold := client.Duration(r.Varint())
		for range r.Int(len(rest)) {
			rest[0].hold, rest = hold, rest[1:]
		}
	}
	readScrapes(r, entries)
	if r.Err() != nil || len(r.B) > 0 {
		return nil, errMalformed
	}
	return entries, nil
}
