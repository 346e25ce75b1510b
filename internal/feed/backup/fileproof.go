package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// CheckReplaces returns a [Lack] unless a later file has all that an earlier one has, as far as that can be read.
func CheckReplaces(ctx context.Context, earlier io.Reader, later io.ReaderAt) error {
	is, frames, err := indexFile(ctx, later)
	if err != nil {
		return err
	}
	file, err := newFileReader(earlier)
	if err != nil {
		return unlessDamagedFile(err)
	}
	machines, next, err := readMachines(file)
	s := succession{snapshotOf(&file.header, machines), is}
	if file.header.Corrections { // an upgrade changes how machines are listed
		if err := s.checkMachines(); err != nil {
			return err
		}
	}
	for ; err == nil && next.kind != 0; next, err = nextFrame(file) {
		if next.kind != readingsFrame {
			continue
		}
		if err := cmp.Or(ctx.Err(), s.checkFrame(next.packed, later, frames)); err != nil {
			return err
		}
	}
	return unlessDamagedFile(err)
}

// soughtAtOnce is how many readings are gathered before they are looked for.
const soughtAtOnce = 1 << 22

// checkFrame looks for the readings of a frame in the later file.
func (s succession) checkFrame(packed []byte, later io.ReaderAt, frames map[sourceName][]framePlace) error {
	metric, _, stream, err := unpackReadings(packed)
	if err != nil {
		return err
	}
	left, places, gathered := sought{}, map[framePlace]bool{}, int64(0)
	search := func() error {
		err := searchFrames(later, places, left.find)
		clear(places)
		for machine := range left {
			for _, place := range frames[sourceName{machine: machine, metric: wire.AsideOf(metric)}] {
				places[place] = true
			}
		}
		if err := cmp.Or(err, searchFrames(later, places, left.finderAside(metric))); err != nil {
			return err
		}
		err = s.checkFound(metric, left)
		left, places, gathered = sought{}, map[framePlace]bool{}, 0
		return err
	}
	_, err = client.DecodeReadings(bytes.NewReader(stream), func(source *client.SourceReadings) error {
		left.add(source.Machine, source.Runs, s.expiredBefore(metric))
		for _, place := range frames[sourceName{machine: givenName(source.Machine), metric: metric}] {
			places[place] = true
		}
		if gathered += source.Stored; gathered < soughtAtOnce {
			return nil
		}
		return search()
	})
	return cmp.Or(err, search())
}

func searchFrames(file io.ReaderAt, places map[framePlace]bool, find finder) error {
	for place := range places {
		packed := make([]byte, place.size)
		if _, err := file.ReadAt(packed, place.offset); err != nil {
			return err
		}
		if _, err := eachSource(packed, func(_ string, source *client.SourceReadings) { find(source.Machine, source.Runs) }); err != nil {
			return err
		}
	}
	return nil
}

// framePlace is where a file has the contents of a frame.
type framePlace struct {
	offset int64
	size   int
}

// indexFile returns the frames with each metric of each [givenName].
func indexFile(ctx context.Context, in io.ReaderAt) (*snapshot, map[sourceName][]framePlace, error) {
	file, err := newFileReader(io.NewSectionReader(in, 0, math.MaxInt64))
	if err != nil {
		return nil, nil, err
	}
	machines, next, err := readMachines(file)
	s, frames := snapshotOf(&file.header, machines), map[sourceName][]framePlace{}
	for ; err == nil && next.kind != 0; next, err = nextFrame(file) {
		if next.kind != readingsFrame {
			continue
		}
		from, err := eachSource(next.packed, func(metric string, source *client.SourceReadings) {
			name := sourceName{machine: givenName(source.Machine), metric: metric}
			frames[name] = append(frames[name], framePlace{file.offset - int64(len(next.packed)), len(next.packed)})
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, nil, err
		}
		s.reaches(from)
	}
	return s, frames, err
}

// eachSource passes on those of a frame of readings, and returns the time from which they are whole.
func eachSource(packed []byte, each func(metric string, source *client.SourceReadings)) (int64, error) {
	metric, from, stream, err := unpackReadings(packed)
	if err != nil {
		return 0, err
	}
	_, err = client.DecodeReadings(bytes.NewReader(stream), func(source *client.SourceReadings) error {
		each(metric, source)
		return nil
	})
	return from, err
}

// unlessDamagedFile lets a damaged file be replaced, but not one that is out of reach.
func unlessDamagedFile(err error) error {
	if errors.As(err, new(*fs.PathError)) {
		return err
	}
	return nil
}
