package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A frame of readings has whole sources, and one of scrapes only fills gaps. So a restore that lacks either leaves holes,
// as one that is interrupted does. A frame's checksum goes on from the one in the head before it, which links the
// frame after a damaged one to the same backup. Where that link is lost, the rest could be of another, and is left out.

// ErrCutShort refuses a file that ends too soon, as after a copy was interrupted.
var ErrCutShort = errors.New("the backup is cut short or damaged")

// brokenFrame is the error of a frame that is not as it was written.
type brokenFrame struct{ error }

func (b brokenFrame) Unwrap() error { return b.error }

// Salvage is a file of which a restore takes the sound frames, and lists the others in [Restored.Lost].
type Salvage struct {
	*io.SectionReader
	name string
}

// NewSalvage returns a reader from the beginning of a file.
func NewSalvage(name string, file io.ReaderAt, size int64) *Salvage {
	return &Salvage{io.NewSectionReader(file, 0, size), name}
}

// Again returns another reader from the beginning of the file.
func (s *Salvage) Again() *Salvage { return NewSalvage(s.name, s, s.Size()) }

// Check is the function of that name, but also returns what a restore would leave out.
func (s *Salvage) Check() (Header, Totals, []*Damage, error) {
	r, err := readThrough(s.Again())
	if err != nil {
		return Header{}, Totals{}, nil, err
	}
	return r.header, *r.totals, r.lost, nil
}

var frameKinds = []byte{machinesFrame, readingsFrame, scrapesFrame, endsFrame, endFrame}

// passOver goes on after a broken frame, or returns io.EOF if all the rest is lost. Without its machines, nothing of a backup is restored.
func (r *fileReader) passOver(head, packed []byte, broken error) error {
	if r.machines < r.header.Machines {
		return broken
	}
	sums := []uint32{sumIn(head), checksum(r.sum, head, packed)} // the second holds if only the first is damaged
	next, sum, err := r.salvage.findLinked(r.offset+frameHead, sums)
	if err != nil {
		return err
	}
	switch kind := r.trueKind(head, packed); {
	case next > 0 && (kind == readingsFrame || kind == scrapesFrame):
		r.noteLost(next)
		r.in.Reset(io.NewSectionReader(r.salvage, next, r.salvage.Size()-next))
		r.sum, r.offset = sum, next
		return nil
	case next == 0 && errors.Is(broken, ErrCutShort) && (head[0] == 0 || slices.Contains(frameKinds, head[0])):
		return broken
	case r.header.Covered == nil: // format 1 gives its horizon only with the readings
		return broken
	}
	r.noteLost(r.salvage.Size()) // the readings after a frame of ends make sense only with it
	r.totals = &Totals{Sources: r.header.Sources}
	return io.EOF
}

// trueKind returns the kind with which a broken frame's checksum holds, or else the one in its head.
func (r *fileReader) trueKind(head, packed []byte) byte {
	for _, kind := range frameKinds {
		if checksum(r.sum, append([]byte{kind}, head[1:]...), packed) == sumIn(head) {
			return kind
		}
	}
	return head[0]
}

func (r *fileReader) noteLost(to int64) {
	r.lost = append(r.lost, &Damage{r.salvage.name, fmt.Sprintf("%s from byte %d to %d", isDamaged, r.offset, to)})
}

// packedMagic begins the contents of every frame.
const packedMagic = "\x28\xb5\x2f\xfd"

// findLinked returns the offset of the first frame from some offset on whose checksum goes on from one of some sums, and that sum.
// The offset is 0 if there is no such frame.
func (s *Salvage) findLinked(from int64, sums []uint32) (int64, uint32, error) {
	in := bufio.NewReader(io.NewSectionReader(s, from, maxFrame+frameHead+int64(len(packedMagic))))
	for at := from; ; at++ {
		head, err := in.Peek(frameHead + len(packedMagic))
		if endedEarly(err) {
			return 0, 0, nil
		} else if err != nil {
			return 0, 0, err
		}
		if bytes.HasSuffix(head, []byte(packedMagic)) && sizeIn(head) <= min(maxFrame, s.Size()-at-frameHead) {
			packed := make([]byte, sizeIn(head))
			if _, err := s.ReadAt(packed, at+frameHead); err != nil && !endedEarly(err) {
				return 0, 0, err
			}
			if i := slices.IndexFunc(sums, func(sum uint32) bool { return checksum(sum, head, packed) == sumIn(head) }); i >= 0 {
				return at, sums[i], nil
			}
		}
		_, _ = in.Discard(1) // it has been peeked at
	}
}
