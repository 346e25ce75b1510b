package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// The kinds of request.
const (
	askFiles  = iota + 1 // which files do you have?
	askBytes             // send this piece of this file
	askTails             // for a range of sources: my last hole, and a digest of the others
	askHoles             // for sources whose digests differed: all my holes
	askRecent            // comes before that, if I have sealed holes: all my others, and a digest of those
	askKept              // goes before one of those three, if some metrics have their own horizons: mine
	pullEnded = 0
)

const (
	pullSources = 1024    // in one request
	pullBytes   = 1 << 20 // roughly, in one request or one piece of a file

	// Each install builds the shard's index anew, so up to installBytes of files are gathered for it.
	installBytes = 256 << 20
	// Files of up to smallCopy bytes are written and synced together. They wait in memory, up to heldBytes.
	smallCopy, heldBytes = 256 << 10, 12 << 20
)

// Pull fetches what another replica of the shard holds and this one lacks, at a cost that follows the
// difference. Days of which this replica has little come as whole files. For the rest, confirmed
// facts never conflict, so holes alone say what is missing, and no value is compared.
//
// Send Request to the other replica's Give, pass the reply to Take, apply the facts that it returns,
// and repeat. When Request returns nil, this shard holds all that the other held at its first Give.
// A request may be sent again if its reply is lost. The giver keeps no state.
type Pull struct {
	mu     sync.Mutex // lets Close run beside Take
	shard  *Shard
	kind   byte
	closed bool

	dayBytes    map[int64]int64 // in the giver's files
	files       []partName      // still to fetch
	offset      int64           // how much of the first of them has come
	fetched     []*copied       // the last is that one, if any of it has
	done, total int64           // bytes of files

	from, upTo        model.SourceID   // the range of the current askTails
	walked            bool             // askTails has covered every source
	recent, differing []model.SourceID // are yet to be in an askRecent, and in an askHoles
	asked             int              // how many are in the current one
	failure           error            // of making the current request
}

// NewPull begins a pull. Two at once into one shard are safe, but fetch the same things twice.
func (s *Shard) NewPull() *Pull { return &Pull{shard: s, kind: askFiles} }

// Progress returns how many bytes of whole files have come, and how many will.
func (p *Pull) Progress() (done, total int64) { return p.done, p.total }

// Request returns the next request, or nil when the pull is complete.
func (p *Pull) Request() []byte {
	b := []byte{p.kind}
	switch p.kind {
	case pullEnded:
		return nil
	case askBytes:
		b = binary.AppendUvarint(binary.AppendVarint(b, p.files[0].day), p.files[0].serial)
		return binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.files[0].size)), uint64(p.offset))
	case askTails:
		ids := p.shard.sourcesFrom(p.from)
		if p.upTo = noSource; len(ids) > pullSources {
			ids, p.upTo = ids[:pullSources], ids[pullSources]
		}
		b, _, p.failure = p.describe(b, ids)
	case askRecent:
		b, p.asked, p.failure = p.describe(b, p.recent[:min(len(p.recent), pullSources)])
	case askHoles:
		b, p.asked, p.failure = p.describe(b, p.differing[:min(len(p.differing), pullSources)])
	}
	if p.failure != nil {
		return []byte{askFiles} // Take reports it
	}
	return b
}

// describe appends what this replica knows of some sources, and returns how many it had room for.
func (p *Pull) describe(b []byte, ids []model.SourceID) (_ []byte, described int, _ error) {
	r, err := p.shard.snapshot(ids, model.Span{})
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	horizons, _ := p.shard.options.horizons()
	if len(horizons) > 0 {
		b = append(horizons.append([]byte{askKept}), b...)
	}
	b = binary.AppendUvarint(b, uint64(r.horizon))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.from)), uint64(p.upTo))
	listedFrom := r.horizon
	if p.kind == askRecent {
		listedFrom = max(r.horizon, r.loader.end())
		b = binary.AppendUvarint(b, uint64(listedFrom))
	}
	var prev model.SourceID
	for i, id := range ids {
		if len(b) > pullBytes {
			return b, i, nil
		}
		t := r.Timeline(i)
		tail := t.Tail()
		for _, v := range [...]int64{int64(id - prev), t.Ending().Seq, t.Ending().Time() + 1, tail.Epoch + 1, tail.From, tail.Before} {
			b = binary.AppendUvarint(b, uint64(v))
		}
		if p.kind == askTails {
			listedFrom = tail.From
		}
		horizon := horizons.of(id, r.horizon)
		if b, err = p.describeHoles(b, r, i, horizon, max(horizon, listedFrom)); err != nil {
			return nil, 0, err
		}
		prev = id
	}
	return b, len(ids), nil
}

// describeHoles appends, as far as the request has them, a digest of the holes that end by some time, and a list of the others.
func (p *Pull) describeHoles(b []byte, r *Reader, i int, horizon, listedFrom int64) ([]byte, error) {
	if p.kind != askHoles {
		digest, err := r.Digest(i, horizon, listedFrom)
		b = binary.LittleEndian.AppendUint64(b, digest)
		if err != nil || p.kind == askTails {
			return b, err
		}
	}
	if err := r.Widen(i, model.Span{From: listedFrom, To: model.Forever}); err != nil {
		return nil, err
	}
	t := r.Timeline(i)
	holes := t.Stretch(nil, listedFrom, model.Forever)
	return codec.AppendSized(b, model.AppendHoles(nil, holes[:len(holes)-1], t.Period())), nil
}

// Take handles the reply to the last request. It installs whole files itself, durably. The caller
// must apply the facts that it returns before the next Request.
func (p *Pull) Take(reply []byte) ([]model.Fact, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, ErrClosed
	}
	if err := cmp.Or(p.shard.usable(), p.failure); err != nil {
		return nil, err
	}
	switch p.kind {
	case askFiles:
		r := codec.Reader{B: reply}
		m := readFiles(&r)
		if r.Err() != nil || len(r.B) > 0 {
			return nil, codec.ErrMalformed
		}
		p.shard.raiseHorizon(m.horizon)
		p.dayBytes = map[int64]int64{}
		for _, name := range m.parts {
			p.dayBytes[name.day] += name.size
		}
		for _, name := range m.parts {
			if p.wants(name.day) {
				p.files, p.total = append(p.files, name), p.total+name.size
			}
		}
		return nil, p.nextFile()
	case askBytes:
		return nil, p.takePiece(reply)
	}
	return p.takeFacts(reply)
}

func (p *Pull) takePiece(piece []byte) error {
	name := p.files[0]
	if p.offset == 0 {
		c, err := p.shard.newCopy(name)
		if err != nil {
			return err
		}
		p.fetched = append(p.fetched, c)
	}
	last := len(p.fetched) - 1
	p.offset, p.done = p.offset+int64(len(piece)), p.done+int64(len(piece))
	if err := p.fetched[last].add(piece, name.size); err != nil {
		p.closed = true // so that the file is never installed
		return err
	}
	if p.offset < name.size && len(piece) > 0 {
		return nil
	}
	if p.offset < name.size { // the giver has merged the file away, and its facts will come one by one
		p.shard.discard(p.fetched[last:])
		p.fetched = p.fetched[:last]
	}
	p.files, p.offset = p.files[1:], 0
	if len(p.files) > 0 && p.files[0].day == name.day {
		return nil
	}
	return p.nextFile()
}

// Close removes the files of a pull that has failed, or is given up.
func (p *Pull) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shard.discard(p.fetched)
	p.fetched, p.closed = nil, true
}

func (p *Pull) wants(day int64) bool { return p.shard.wantsFiles(day, p.dayBytes[day]) }

// nextFile runs between days. It installs what has come, if that is enough or all.
func (p *Pull) nextFile() error {
	for len(p.files) > 0 && !p.wants(p.files[0].day) {
		p.files, p.done = p.files[1:], p.done+p.files[0].size
	}
	if p.kind = askBytes; len(p.files) == 0 {
		p.kind = askTails
	}
	var size, held int64
	for _, d := range p.fetched {
		size, held = size+d.size, held+int64(len(d.content))
	}
	if size == 0 || p.kind == askBytes && size < installBytes && held < heldBytes {
		return nil
	}
	fetched := p.fetched
	p.fetched = nil
	defer p.shard.discard(fetched)
	return p.shard.install(fetched)
}

func (p *Pull) takeFacts(reply []byte) ([]model.Fact, error) {
	r := codec.Reader{B: reply}
	horizon, next := int64(r.Uvarint()), model.SourceID(r.Uvarint())
	differing := make([]model.SourceID, r.Int(len(r.B)))
	for i := range differing {
		differing[i] = model.SourceID(r.Uvarint())
	}
	facts := r.Facts()
	if r.Err() != nil {
		return nil, r.Err()
	}
	for i := range facts {
		if err := facts[i].Validate(); err != nil {
			return nil, fmt.Errorf("a peer sent a bad fact: %s", err.Error())
		}
	}
	p.shard.raiseHorizon(horizon)
	afterHandled := func(ids []model.SourceID) []model.SourceID {
		handled, _ := slices.BinarySearch(ids[:p.asked], next)
		return ids[handled:]
	}
	switch p.kind {
	case askTails:
		p.from = min(next, p.upTo)
		p.walked, p.differing = p.from == noSource, differing
		if p.shard.sealedTo.Load() > 0 { // which proves that every node knows askRecent
			p.recent, p.differing = differing, nil
		}
	case askRecent:
		p.recent, p.differing = afterHandled(p.recent), append(p.differing, differing...)
	default:
		p.differing = afterHandled(p.differing)
	}
	switch {
	case len(p.recent) > 0:
		p.kind = askRecent
	case len(p.differing) > 0:
		p.kind = askHoles
	case p.walked:
		p.kind = pullEnded
	default:
		p.kind = askTails
	}
	return facts, nil
}
