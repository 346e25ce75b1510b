package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// giveReadings is roughly the most readings in one reply. A fact counts as giveFactCost more.
const (
	giveReadings = 1 << 20
	giveFactCost = 16
)

// Give answers one request of another replica's Pull.
func (s *Shard) Give(request []byte) ([]byte, error) { return s.GiveGuarded(request, nil) }

// GiveGuarded is Give for a shard whose expiry mayForget holds back. A pull passes over expired days, so
// the values in them that are still needed go along unasked.
func (s *Shard) GiveGuarded(request []byte, mayForget MayForget) ([]byte, error) {
	in := codec.Reader{B: request}
	kind := in.Byte()
	var horizons Horizons
	if kind == askKept {
		horizons = readHorizons(&in)
		kind = in.Byte()
	}
	if kind == askTails || kind == askHoles || kind == askRecent {
		return s.giveFacts(kind, &in, horizons, mayForget)
	}
	r, err := s.snapshot(nil, model.Always)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	if kind == askFiles {
		return manifestOf(r.horizon, r.parts).appendFiles(nil), nil
	}
	name, offset := readPiece(&in)
	if kind != askBytes || in.Err() != nil || offset < 0 || offset >= name.size {
		return nil, codec.ErrMalformed
	}
	i := slices.IndexFunc(r.parts, func(p *part) bool { return p.partName == name })
	if i < 0 {
		return []byte{}, nil
	}
	if offset == 0 {
		if err := s.verify(name); err != nil && s.holds(r.parts[i]) {
			return nil, s.note(err)
		}
	}
	file, err := r.parts[i].open()
	if err != nil {
		return nil, s.note(err)
	}
	piece, err := file.Read(nil, offset, min(pullBytes, name.size-offset))
	return piece, s.note(err)
}

func readPiece(in *codec.Reader) (_ partName, offset int64) {
	return partName{in.Varint(), in.Uvarint(), int64(in.Uvarint())}, int64(in.Uvarint())
}

// FileBytesAsked returns how much of a whole file a request asks for, or 0 if it is of another kind.
func FileBytesAsked(request []byte) int64 {
	in := codec.Reader{B: request}
	if in.Byte() != askBytes {
		return 0
	}
	name, offset := readPiece(&in)
	return max(0, min(pullBytes, name.size-offset))
}

// wants is what a request says of one source.
type wants struct {
	id       model.SourceID
	ending   model.Ending
	tail     model.Hole
	digest   uint64 // of the holes that end by digestTo
	digestTo int64
	holes    []byte
}

var wantLists = sync.Pool{New: func() any { return new([]wants) }}

func (s *Shard) giveFacts(kind byte, in *codec.Reader, horizons Horizons, mayForget MayForget) ([]byte, error) {
	horizon, from, upTo := int64(in.Uvarint()), model.SourceID(in.Uvarint()), model.SourceID(in.Uvarint())
	var listedFrom int64
	if kind == askRecent {
		listedFrom = int64(in.Uvarint())
	}
	asked := wantLists.Get().(*[]wants)
	defer wantLists.Put(asked)
	*asked = (*asked)[:0]
	for id := model.SourceID(0); len(in.B) > 0; {
		previous := id
		id += model.SourceID(in.Uvarint())
		if id < previous {
			in.Fail()
		}
		w := wants{id: id, ending: model.NewEnding(int64(in.Uvarint()), int64(in.Uvarint())-1)}
		w.tail = model.Hole{Epoch: int64(in.Uvarint()) - 1, From: int64(in.Uvarint()), To: model.Forever, Before: int64(in.Uvarint())}
		switch kind {
		case askTails:
			w.digest, w.digestTo = in.Uint64(), w.tail.From
		case askRecent:
			w.digest, w.digestTo, w.holes = in.Uint64(), listedFrom, in.Sized()
		default:
			w.holes = in.Sized()
		}
		*asked = append(*asked, w)
	}
	if in.Err() != nil {
		return nil, in.Err()
	}
	var ids []model.SourceID
	if kind == askTails {
		ids = s.sourcesFrom(from)
		n, _ := slices.BinarySearch(ids, upTo)
		ids = ids[:n]
	} else {
		for i := range *asked {
			ids = append(ids, (*asked)[i].id)
		}
	}
	r, err := s.snapshot(ids, model.Always)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	g := gift{reader: r, room: giveReadings, memory: s.options.Room.Turn()}
	own, _ := s.options.horizons()
	next := noSource
	var differing []byte
	count, ahead := 0, *asked
	for i, id := range ids {
		var w wants
		listed := false
		for ; len(ahead) > 0 && ahead[0].id <= id; ahead = ahead[1:] {
			if ahead[0].id == id {
				w, listed = ahead[0], true
			}
		}
		t, keptFrom := r.Timeline(i), horizons.of(id, horizon)
		if kind == askTails && mayForget != nil {
			if err := g.addNeeded(i, max(keptFrom, own.of(id, r.horizon)), mayForget); err != nil {
				return nil, err
			}
		}
		switch {
		case t.Period() == 0 || t.End() <= max(horizon, r.horizon):
			continue
		case !listed:
			w.tail = new(model.Timeline).Tail()
		case kind != askHoles:
			digest, err := r.Digest(i, keptFrom, max(keptFrom, w.digestTo))
			if err != nil {
				return nil, err
			} else if digest != w.digest {
				differing, count = binary.AppendUvarint(differing, uint64(id)), count+1
				continue
			}
		}
		if err := g.addSource(i, w); err != nil {
			return nil, err
		}
		if g.room < 0 {
			next = id
			break
		}
	}
	reply := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.horizon)), uint64(next))
	return codec.AppendFacts(append(binary.AppendUvarint(reply, uint64(count)), differing...), g.facts), nil
}

// gift gathers the facts of one reply, until it has no room left.
type gift struct {
	reader *Reader
	facts  []model.Fact
	room   int
	memory series.Memory
}

func (g *gift) add(f model.Fact) {
	g.facts, g.room = append(g.facts, f), g.room-f.Weight()-giveFactCost
}

// addNeeded adds the least and the greatest reading of a source before a horizon, if they may not be
// forgotten. They take no room, or a reply might get no further than the one before.
func (g *gift) addNeeded(i int, horizon int64, mayForget MayForget) error {
	id := g.reader.sources[i].id
	if skipHole(g.reader.Timeline(i), 0) >= horizon {
		return nil
	}
	if least, greatest := g.reader.Extremes(i); least > greatest || mayForget(id, least, greatest) != ForgetNothing {
		return nil
	}
	var least, greatest model.Fact
	err := g.eachStretch(i, model.Span{To: horizon}, func(runs []model.Fact) bool {
		for _, run := range runs {
			for j, v := range run.Values {
				if least.Len() == 0 || v < least.Values[0] {
					least = run.Slice(j, j+1)
				}
				if greatest.Len() == 0 || v > greatest.Values[0] {
					greatest = run.Slice(j, j+1)
				}
			}
		}
		return true
	})
	if err == nil && least.Len() > 0 && mayForget(id, least.Values[0], greatest.Values[0]) == ForgetNothing {
		g.facts = append(g.facts, least, greatest)
	}
	return err
}

// eachStretch visits the readings of a source in a span, a week or less at a time, until visit returns false.
func (g *gift) eachStretch(i int, span model.Span, visit func(runs []model.Fact) bool) error {
	t := g.reader.Timeline(i)
	for span = span.Intersect(model.Span{To: t.Tail().From}); !span.Empty(); {
		span.From = max(span.From, skipHole(t, span.From))
		week := span.Intersect(model.Span{To: span.From + min(7*model.Day, giveReadings*min(t.Period(), model.Day))})
		runs, until, err := g.reader.FirstRuns(i, week, giveReadings/4, g.memory)
		if err != nil || !visit(runs) {
			return err
		}
		span.From = until
	}
	return nil
}

func (g *gift) addSource(i int, w wants) error {
	t, id := g.reader.Timeline(i), g.reader.sources[i].id
	if ending := t.Ending(); ending.Supersedes(w.ending) {
		g.add(endFact(id, t.Period(), ending))
	}
	var room [4]model.Hole
	holes := append(model.UnpackHoles(room[:0], w.holes, t.Period(), -1, model.Forever), w.tail)
	if err := g.reader.Widen(i, model.Span{From: holes[0].From - 1, To: model.Forever}); err != nil {
		return err
	}
	for _, h := range holes {
		if g.room < 0 {
			break
		}
		if err := g.addHole(i, h); err != nil {
			return err
		}
	}
	return nil
}

// addHole adds what this replica knows inside a hole of the other: readings, and then a mark for
// each of its own anchors that those readings do not imply.
func (g *gift) addHole(i int, h model.Hole) error {
	t, id := g.reader.Timeline(i), g.reader.sources[i].id
	var room [4]model.Hole
	own := t.Stretch(room[:0], h.From-1, h.To)
	if slices.Contains(own, h) {
		return nil
	}
	var sent model.Timeline
	err := g.eachStretch(i, h.Span(), func(runs []model.Fact) bool {
		for j := range runs {
			sent.Add(&runs[j], func(f model.Fact, _ model.Span) { g.add(f) })
		}
		return g.room >= 0
	})
	if err != nil || g.room < 0 {
		return err
	}
	anchor := func(epoch, at, count int64) {
		if epoch != model.NoEpoch && h.From <= at && at <= h.To && (epoch != h.Epoch || at != h.From) {
			mark := markAt(id, t.Period(), epoch, at, count)
			sent.Add(&mark, func(f model.Fact, _ model.Span) { g.add(f) })
		}
	}
	for _, o := range own {
		if anchor(o.Epoch, o.From, o.Before); !o.IsTail() {
			anchor(o.Epoch, o.To, o.Before+o.Count)
		}
	}
	return nil
}

// skipHole returns the end of the hole that holds a time, or 0 if none does.
func skipHole(t *model.Timeline, time int64) int64 {
	if h := t.After(time); h.From <= time && h.To != model.Forever {
		return h.To
	}
	return 0
}

// Digest returns a checksum of all that the shard knows since its horizons. Replicas with the same
// facts and horizons have the same digest, however their files are arranged. It is 0 if the shard cannot be read.
func (s *Shard) Digest() (sum uint64) {
	r, err := s.snapshot(s.Sources(), model.Span{})
	if err != nil {
		return 0
	}
	defer r.Close()
	horizons, _ := s.options.horizons()
	for i, id := range r.ids {
		digest, err := r.Digest(i, horizons.of(id, r.horizon), model.Forever)
		if err != nil {
			return 0
		} else if end := r.Timeline(i).End(); end > r.horizon {
			sum += (digest + uint64(end)) * (2*uint64(id) + 1)
		}
	}
	return sum
}
