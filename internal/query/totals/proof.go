package totals

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Nothing tells a stored record that it no longer holds. It has a proof: a checksum of all that it was derived from. Whoever wants
// to use it works that out again, from a snapshot, and believes the record only if the two are equal. A proof covers:
//
//   - the lanes that are alive, each with its id, its limits, and what is declared of it;
//   - each of their holes that touches the day, or the reach of a hold before it, whole. Readings come only into holes;
//   - the parts of those days, with their figures of each source. So other values between the same holes are noticed too;
//   - the cluster.
//
// Which lanes are blind rests on other sources. The record says that itself, and it is compared likewise.

// proved is what the record of a day must have.
type proved struct {
	lanes, blind Lanes
	// proof is 0 if the day can have no stored record.
	proof uint64
}

// prove returns, until its next call, what the records of some lanes must have in each of some days. The snapshot must have those
// days, and the reach before them.
func (m *maker) prove(lanes Lanes, days model.Span, limits []model.Limits, declared *inventory.Snapshot) ([]proved, error) {
	r := m.roster
	m.proved = zeroed(m.proved, int(days.Length()/model.Day))
	for i := range m.proved {
		alive, _ := r.aliveOn(days.From + int64(i)*model.Day)
		m.proved[i].lanes = both(lanes, alive)
	}
	window := model.Span{From: max(days.From-r.reach, m.Span().From), To: days.To}
	m.ExpectDigests(r.metric(), window)
	for lane := range lanes.All {
		m.proveLane(lane, days.From, window, limits[lane])
	}
	for i := range m.proved {
		err := m.proveDay(&m.proved[i], days.From+int64(i)*model.Day, declared)
		if err != nil {
			return nil, err
		}
	}
	return m.proved, nil
}

// proveLane adds a lane to the proofs of the days from some midnight on.
func (m *maker) proveLane(lane int, first int64, window model.Span, limits model.Limits) {
	r, days := m.roster, m.proved
	s := &r.sources[lane]
	m.hashed = view.AppendDeclared(appendWords(m.hashed[:0], uint64(lane), math.Float64bits(limits.Min), math.Float64bits(limits.Max)), s)
	key := xxh3.Hash(m.hashed) | 1
	// An end says nothing of earlier days, but for the holes that it cuts.
	ends := min(s.End, r.until[lane])
	for i := range days {
		if !days[i].lanes.Has(lane) {
			continue
		}
		days[i].proof += key
		if ends < first+int64(i+1)*model.Day+r.width {
			days[i].proof += hashWords(key, uint64(s.End), uint64(r.until[lane]))
		}
	}
	m.holes = m.facts(lane).Timeline.Holes(m.holes[:0], model.Span{From: s.Start, To: s.End}, window)
	for k := range m.holes {
		h := &m.holes[k]
		digest := mix(mix(uint64(h.From)^key, uint64(h.To)^0xa0761d6478bd642f)^uint64(h.Count), 0xe7037ed1a0b428db)
		last := min(uint64(min(h.To, window.To)+r.reach-1-first)/model.Day, uint64(len(days)-1))
		for i := uint64(max(h.From-first, 0)) / model.Day; i <= last; i++ {
			if days[i].lanes.Has(lane) {
				days[i].proof += digest
			}
		}
	}
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// proveDay finishes a proof that has its lanes.
func (m *maker) proveDay(p *proved, midnight int64, declared *inventory.Snapshot) (err error) {
	r := m.roster
	lanes, before := p.proof, max(midnight-r.reach, 0)
	p.proof = 0
	if isEmpty(p.lanes) || before < max(r.horizon, m.Span().From) {
		return nil
	}
	var parts [2]uint64
	for i, day := 0, midnight; day >= model.Floor(before, model.Day); i, day = i+1, day-model.Day {
		digest, ok, err := m.DigestOfDay(r.metric(), day)
		if !ok {
			return err
		}
		parts[i] = digest
	}
	p.proof = 1 | hashWords(uint64(midnight), uint64(r.period), uint64(r.width), uint64(r.reach), lanes, parts[0], parts[1], xxh3.HashString(declared.ID))
	p.blind, err = m.blindIn(p.lanes, model.Span{From: midnight, To: midnight + model.Day}, declared)
	return err
}

func appendWords(b []byte, words ...uint64) []byte {
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func hashWords(words ...uint64) uint64 { return xxh3.Hash(appendWords(make([]byte, 0, 64), words...)) }
