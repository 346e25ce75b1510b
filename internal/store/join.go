package store

import (
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// knowledge is what memory holds of a shard's files.
type knowledge struct {
	sources sourceIndex
	shelf   *shelf // has their sealed holes, if any
	// thawed is the bytes of sealed volumes that are in memory all the same, since later facts have changed them.
	thawed int64
}

// join works the sources out from some volumes, and from the parts that those do not cover. It takes any volume that it
// cannot read out of the set.
func (s *Shard) join(set *volumeSet, parts []*part) (knowledge, error) {
	for sealBefore := s.options.sealBefore(); ; {
		var k knowledge
		j := joiner{folder: s.folder, parts: parts, emit: func(id model.SourceID, o *outline) { k.sources.Set(id, o.source(id)) }}
		sealed := set.before(sealBefore)
		err := j.run(*set, len(sealed), always)
		if len(j.lost) == 0 {
			k.shelf, k.thawed = newShelf(s.folder, sealed), j.thawed
			return k, err
		}
		*set = set.without(func(name volumeName) bool { return slices.Contains(j.lost, name) })
	}
}

// joiner goes through the sources of all volumes, and of newer parts, side by side.
type joiner struct {
	*folder
	parts []*part
	emit  func(model.SourceID, *outline)

	lost   []volumeName
	thawed int64

	volumes      []joinedVolume
	whole, piece outline
	anchors      anchors
	room         model.HoleRoom
	restorer     model.Restorer
	everything   cursors // once they are needed
}

type joinedVolume struct {
	*volumeReader
	place    int // on the shelf, or -1
	outlines codec.Reader
	next     model.SourceID // among them, or noSource
}

// run emits each source's outline, without the inner holes of the first so many volumes.
func (j *joiner) run(set volumeSet, sealed int, goOn func() error) error {
	defer func() {
		j.everything.rest()
		for _, v := range j.volumes {
			v.close()
		}
	}()
	newer := set.uncovered(j.parts)
	if err := j.openAll(set, sealed, newer); err != nil {
		return err
	}
	err := eachSource(newer, func(id model.SourceID, at []*cursor) error {
		if err := j.addBefore(id, goOn); err != nil {
			return err
		}
		return j.add(id, at)
	})
	if err == nil {
		err = j.addBefore(noSource, goOn)
	}
	return j.noteLoss(err)
}

func (j *joiner) noteLoss(err error) error {
	if failed, ok := errors.AsType[*volumeError](err); ok && failed.isLoss() {
		j.lost = append(j.lost, failed.name)
	}
	return err
}

func (j *joiner) openAll(set volumeSet, sealed int, newer []*part) (err error) {
	from, to := set.summarised()
	if to > sealed || slices.ContainsFunc(newer, func(p *part) bool { return set.summary.has(p.day) }) {
		from, to = 0, 0
	}
	for place := 0; place < len(set.list); place++ {
		switch {
		case place == from && from < to:
			err, place = errors.Join(err, j.open(set.summary, place)), to-1
		case place < sealed:
			err = errors.Join(err, j.open(set.list[place], place))
		default:
			err = errors.Join(err, j.open(set.list[place], -1))
		}
	}
	return err
}

func (j *joiner) open(name volumeName, place int) error {
	v, err := j.openVolume(name)
	if err != nil {
		return j.noteLoss(err)
	}
	if place < 0 {
		v.file.Expect(0, name.size)
	}
	outlines, err := v.outlines()
	first := nextSource(&outlines, 0)
	j.volumes = append(j.volumes, joinedVolume{v, place, outlines, first})
	return j.noteLoss(err)
}

// nextSource reads the one that follows another, or returns noSource.
func nextSource(r *codec.Reader, after model.SourceID) model.SourceID {
	if len(r.B) == 0 {
		return noSource
	}
	return after + model.SourceID(r.Uvarint())
}

// addBefore adds the sources before one that only volumes have.
func (j *joiner) addBefore(end model.SourceID, goOn func() error) (err error) {
	for err == nil {
		id := end
		for i := range j.volumes {
			id = min(id, j.volumes[i].next)
		}
		if id == end {
			break
		}
		err = errors.Join(j.add(id, nil), goOn())
	}
	return err
}

// add emits a source, given the cursors of the newer parts that have it.
func (j *joiner) add(id model.SourceID, at []*cursor) error {
	j.whole.reset()
	fits := true
	// addPiece adds the newer parts before some day, and what a volume of those days has, which may be nil.
	addPiece := func(end int64, v *joinedVolume) (err error) {
		n, place := 0, 0
		for n < len(at) && at[n].part.day < end {
			n++
		}
		switch {
		case v != nil:
			place, err = v.place, j.readPiece(v, n > 0)
		case n > 0:
			j.piece.reset()
		default:
			return nil
		}
		if err == nil && n > 0 && fits {
			fits, err = j.addAnchors(at[:n])
		}
		at, fits = at[n:], fits && err == nil && j.whole.join(&j.piece, place)
		return err
	}
	for i := range j.volumes {
		v := &j.volumes[i]
		if v.next != id {
			continue
		}
		if err := errors.Join(addPiece(v.name.first, nil), addPiece(v.name.end, v)); err != nil {
			return err
		}
	}
	err := addPiece(model.Forever, nil)
	if err == nil && !fits {
		err = j.readAllParts(id)
	}
	if err == nil {
		j.emit(id, &j.whole)
	}
	return err
}

// readPiece reads a volume's next outline. It has the inner holes too if they are not sealed, or about to change.
func (j *joiner) readPiece(v *joinedVolume, changes bool) error {
	id := v.next
	j.piece.read(&v.outlines)
	v.next = nextSource(&v.outlines, id)
	if err := v.outlines.Err(); err != nil {
		return v.fail(err)
	}
	if j.piece.kept == 0 || v.place >= 0 && !changes {
		return nil
	}
	inner, err := v.inner(id)
	if err == nil && !j.piece.unseal(inner, &j.room) {
		err = v.fail(codec.ErrMalformed)
	}
	if v.place >= 0 {
		j.thawed += int64(len(inner))
	}
	return err
}

// addAnchors adds the facts at some cursors to the piece, and tells whether they fit.
func (j *joiner) addAnchors(at []*cursor) (fits bool, _ error) {
	o, a := &j.piece, &j.anchors
	extremes := source{least: o.least, top: o.top}
	if err := a.read(at, &extremes); err != nil {
		return false, err
	}
	o.period, o.least, o.top = a.period, extremes.least, extremes.top
	if a.ending.Supersedes(o.ending) {
		o.ending = a.ending
	}
	holes, conflict := j.restorer.Holes(o.period, o.holes, a.known)
	o.holes = append(o.holes[:0], holes...)
	return conflict == nil, nil
}

var errUnjoinable = errors.New("the volumes of the index contradict each other")

// readAllParts is for a source whose pieces do not fit, as when facts have come from before the mark that expiry has left.
func (j *joiner) readAllParts(id model.SourceID) error {
	if j.everything == nil {
		j.everything = walk(j.parts)
	}
	at, err := j.everything.find(nil, id)
	if err != nil {
		return err
	} else if len(at) == 0 {
		return errUnjoinable
	}
	src, a := newSource(id), &j.anchors
	if err := a.read(at, src); err != nil {
		return err
	}
	src.timeline, err = model.NewTimeline(a.period, a.ending, a.known)
	j.whole.set(src)
	return contradiction(id, at, err)
}
