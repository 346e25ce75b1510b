package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// readingsRequest asks for readings. It says all that the replica needs of the inventory, because a
// long stream outlives the snapshots that other nodes keep.
type readingsRequest struct {
	Span model.Span
	// Sources has a list for each of the request's shards.
	Sources [][]pageSource
	Cost    time.Duration
}

// specialRequest asks for more than a readingsRequest, with which it begins.
type specialRequest struct {
	*readingsRequest
	wants wish
	more  message // if the wish needs any
}

type wish int

const (
	// wantsAnchors asks for each [pageEntry.seamAnchor].
	wantsAnchors wish = 1 + iota
	wantsScrapes
	wantsSeries
	// wantsOutlines asks for [view.Reader.Outline]. Each entry has the digest in place of until.
	wantsOutlines
)

func (w *wish) code(c *coder) { codeNumber(c, w) }

func (r specialRequest) code(c *coder) {
	r.readingsRequest.code(c)
	r.wants.code(c)
	if r.more != nil {
		r.more.code(c)
	}
}

// pageSource is a [view.Outline] as it travels.
type pageSource struct {
	ID         model.SourceID
	Start, End int64
	StoredAs   model.SourceID
	Vouched    int64
}

func pageSourceOf(s *catalog.Source) pageSource {
	o := view.OutlineOf(s)
	return pageSource{ID: o.ID, StoredAs: o.StoredAs, Start: o.Start, End: o.End, Vouched: o.Vouched}
}

func (s *pageSource) outline() view.Outline {
	return view.Outline{ID: s.ID, StoredAs: s.StoredAs, Start: s.Start, End: s.End, Vouched: s.Vouched}
}

// code puts an id of 0, which no source has, before the fields of a part.
func (s *pageSource) code(c *coder) {
	first := s.ID
	if s.StoredAs != 0 {
		first = 0
	}
	if codeNumber(c, &first); first == 0 {
		codeNumbers(c, &s.ID, &s.StoredAs)
		codeNumber(c, &s.Vouched)
	} else if c.out == nil {
		s.ID = first
	}
	codeNumbers(c, &s.Start, &s.End)
}

// pageEntry is one state of one source. The runs stop at until; the rest is for the whole span.
type pageEntry struct {
	stored, until   int64
	least, greatest float64
	holes           []model.Hole
	runs            []model.Fact
	// seamAnchor is an empty tail, or nil. The first hole may be a gap from an earlier term, which is listed as a tail from the
	// seam. This has the epoch and the count at its end, unless a later run or hole tells them. It travels among the holes.
	seamAnchor *model.Hole
}

func holeFields(h *model.Hole) [5]*int64 {
	return [...]*int64{&h.Epoch, &h.From, &h.To, &h.Before, &h.Count}
}

func (p *pageEntry) append(b []byte, id model.SourceID) []byte {
	least, greatest := math.Float64bits(p.least), math.Float64bits(p.greatest)
	for _, v := range [...]uint64{uint64(id), uint64(p.stored), uint64(p.until), least, greatest} {
		b = binary.LittleEndian.AppendUint64(b, v)
	}
	b = binary.AppendUvarint(b, uint64(len(p.holes)))
	for i := range p.holes {
		for _, v := range holeFields(&p.holes[i]) {
			b = binary.AppendVarint(b, *v)
		}
	}
	return codec.AppendFacts(b, p.runs)
}

// read undoes append.
func (p *pageEntry) read(r *codec.Reader) model.SourceID {
	id := model.SourceID(r.Uint64())
	p.stored, p.until = int64(r.Uint64()), int64(r.Uint64())
	p.least, p.greatest = math.Float64frombits(r.Uint64()), math.Float64frombits(r.Uint64())
	p.holes = make([]model.Hole, r.Int(len(r.B)/5))
	for i := range p.holes {
		for _, v := range holeFields(&p.holes[i]) {
			*v = r.Varint()
		}
	}
	p.runs = r.Facts()
	return id
}

// describe sets the extremes and the holes to those of a reader's source i.
func (p *pageEntry) describe(reader *view.Reader, i int, span model.Span) {
	p.least, p.greatest = reader.Extremes(i)
	p.holes = reader.Sources[i].Listed(p.holes[:0], span)
}

// addSeamAnchor puts the anchor of a source with some start among the holes, if it has one.
func (p *pageEntry) addSeamAnchor(timeline *model.Timeline, start int64) {
	gap := timeline.After(start)
	switch {
	case gap.IsTail() || gap.From >= start || len(p.holes) == 0 || p.holes[0].To != gap.To:
	case len(p.runs) > 0 && p.runs[0].Epoch == gap.Epoch, len(p.holes) > 1 && p.holes[1].Epoch == gap.Epoch:
	default:
		p.holes = slices.Insert(p.holes, 1, model.Hole{Epoch: gap.Epoch, From: gap.To, To: gap.To, Before: gap.Before + gap.Count})
	}
}

// takeSeamAnchor undoes that.
func (p *pageEntry) takeSeamAnchor() {
	if len(p.holes) > 1 && p.holes[1].From == p.holes[1].To {
		p.seamAnchor, p.holes = new(p.holes[1]), slices.Delete(p.holes, 1, 2)
	}
}

func decodePage(entries map[model.SourceID]*pageEntry, b []byte) error {
	r := codec.Reader{B: b}
	for len(r.B) > 0 && r.Err() == nil {
		p := new(pageEntry)
		entries[p.read(&r)] = p
	}
	return r.Err()
}

// pageBytes returns the memory that a decoded page takes.
func pageBytes(entries map[model.SourceID]*pageEntry) (bytes int64) {
	for _, p := range entries {
		bytes += int64(cap(p.holes)) * int64(unsafe.Sizeof(model.Hole{}))
		bytes += int64(cap(p.runs)) * int64(unsafe.Sizeof(model.Fact{}))
		bytes += min(p.stored, pageReadings) * readingBytes
	}
	return bytes
}

func (e *Service) servePage(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body readingsRequest
	var wants wish
	rest, err := decode(payload, &r, &body)
	if err == nil && len(rest) > 0 {
		rest, err = decode(rest, &wants)
	}
	var series seriesPage
	if err == nil && wants == wantsSeries {
		_, err = decode(rest, &series)
	}
	var digested digestFrom
	if err == nil && wants == wantsOutlines {
		_, err = decode(rest, &digested)
	}
	if err != nil {
		return nil, err
	}
	shards, v, err := admit(ctx, e, from, &r)
	if err != nil || v.stale {
		return encode(&v), err
	}
	held := e.Account.Open(ctx, r.Asker)
	defer held.Release()
	if err := held.TryGrow(int64(body.Cost/readingCost) * readingBytes); err != nil {
		return nil, err
	}
	series.held = held
	if wants == wantsSeries {
		if series.matchers, err = e.ParseMatchers(ctx, r.Asker, series.Match, held); err != nil {
			return nil, err
		}
	}
	pieces := make([][]byte, 1+len(r.Shards))
	pieces[0] = encode(&v)
	job := sched.Job{Client: r.Asker, Cost: body.Cost, Background: r.Background, Tasks: len(r.Shards)}
	job.Run = func(i int) (err error) {
		if shard := shards[r.Shards[i]]; shard != nil && pieces[1+i] == nil {
			pieces[1+i], err = readPage(ctx, e.Inventory.Current(), shard, body.Sources[i], body.Span, wants, &series, digested)
		}
		return err
	}
	if err := e.runPage(ctx, job); err != nil {
		return nil, e.explain(err, body.Span)
	}
	return bytes.Join(pieces, nil), nil
}

func readPage(
	ctx context.Context, snapshot *inventory.Snapshot, shard view.Shard, sources []pageSource, span model.Span, wants wish, series *seriesPage,
	digested digestFrom,
) (b []byte, err error) {
	slices.SortFunc(sources, func(a, b pageSource) int { return cmp.Compare(a.ID, b.ID) })
	reader, outlines := new(view.Reader), make([]view.Outline, len(sources))
	for i, s := range sources {
		outlines[i] = s.outline()
	}
	if err := reader.OpenOutlined(shard, outlines, span, snapshot); err != nil {
		return nil, err
	}
	defer reader.Close()
	var p pageEntry
	for i, s := range sources {
		if wants == wantsOutlines {
			digest, holes, err := reader.Outline(i, int64(digested))
			if err != nil {
				return nil, err
			}
			b = (&pageEntry{until: int64(digest), holes: holes}).append(b, s.ID)
			continue
		}
		if p.stored, err = reader.Count(i, span); err != nil {
			return nil, err
		}
		switch {
		case wants >= wantsScrapes && series.listed.Load() > pageListBytes: // the asker comes back for each source that is left
			p.runs, p.until = nil, span.From
		case wants == wantsScrapes:
			p.runs, p.until, err = reader.FirstRuns(i, span, int(min(max(p.stored, 64)*usualSamples, pageReadings)), series.held)
		case wants == wantsSeries:
			err = series.read(&p, s.ID, reader, i, span)
		default:
			err = p.readRuns(reader, i, span)
		}
		if packed, _ := p.listBytes(); err == nil && packed > 0 {
			series.listed.Add(packed)
			err = series.held.TryGrow(listCopies * packed)
		}
		if err != nil {
			return nil, err
		}
		if p.describe(reader, i, span); wants == wantsAnchors {
			p.addSeamAnchor(reader.Timeline(i), s.Start)
		}
		if wants == wantsSeries {
			if err := series.listFailed(ctx, &p, snapshot, outlines[i], reader, i); err != nil {
				return nil, err
			}
		}
		b = p.append(b, s.ID)
	}
	return b, nil
}

func (p *pageEntry) readRuns(reader *view.Reader, i int, span model.Span) (err error) {
	if p.stored > pageReadings {
		span.To, err = pageEnd(reader, i, span)
	}
	if err == nil {
		p.until = span.To
		p.runs, err = reader.BareRuns(i, span)
	}
	return err
}

const (
	// pageListBytes ends a page, by the lists of its scrapes.
	pageListBytes = 4 << 20
	// listCopies is how many of each a node makes while it passes them on.
	listCopies = 3
)

// listBytes returns the size of the lists of its scrapes, and what the largest takes once it is unpacked.
func (p *pageEntry) listBytes() (packed, largest int64) {
	for i := range p.runs {
		var before scrape.List
		for _, s := range p.runs[i].Scrapes {
			if s.List != before {
				before, packed, largest = s.List, packed+int64(len(s.List)), max(largest, int64(s.List.Memory()))
			}
		}
	}
	return packed, largest
}

// pageEnd returns the time before which a source has a page's worth of readings in a span.
func pageEnd(reader *view.Reader, source int, span model.Span) (until int64, err error) {
	length := sort.Search(int(span.To-span.From), func(length int) bool {
		n, failure := reader.Count(source, model.Span{From: span.From, To: span.From + int64(length)})
		err = cmp.Or(err, failure)
		return n >= pageReadings
	})
	return span.From + int64(length), err
}
