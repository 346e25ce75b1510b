package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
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
		left, places := sought{}, map[int64]int{}
		metric, err := eachSource(next.packed, func(metric string, source *client.SourceReadings) {
			left.add(source.Machine, source.Runs, s.expiredBefore(metric))
			for _, place := range frames[sourceName{machine: givenName(source.Machine), metric: metric}] {
				places[place.offset] = place.size
			}
		})
		for _, offset := range slices.Sorted(maps.Keys(places)) {
			packed := make([]byte, places[offset])
			_, readErr := later.ReadAt(packed, offset)
			_, decodeErr := eachSource(packed, func(_ string, source *client.SourceReadings) { left.find(source.Machine, source.Runs) })
			err = cmp.Or(err, readErr, decodeErr)
		}
		if err := cmp.Or(err, ctx.Err(), s.checkFound(metric, left)); err != nil {
			return err
		}
	}
	return unlessDamagedFile(err)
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
	frames := map[sourceName][]framePlace{}
	machines, next, err := readMachines(file)
	for ; err == nil && next.kind != 0; next, err = nextFrame(file) {
		if next.kind != readingsFrame {
			continue
		}
		_, err := eachSource(next.packed, func(metric string, source *client.SourceReadings) {
			name := sourceName{machine: givenName(source.Machine), metric: metric}
			frames[name] = append(frames[name], framePlace{file.offset - int64(len(next.packed)), len(next.packed)})
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, nil, err
		}
	}
	return snapshotOf(&file.header, machines), frames, err
}

// eachSource passes on those of a frame of readings, and returns its metric.
func eachSource(packed []byte, each func(metric string, source *client.SourceReadings)) (string, error) {
	metric, _, stream, err := unpackReadings(packed)
	if err != nil {
		return "", err
	}
	_, err = client.DecodeReadings(bytes.NewReader(stream), func(source *client.SourceReadings) error {
		each(metric, source)
		return nil
	})
	return metric, err
}

// unlessDamagedFile lets a damaged file be replaced, but not one that is out of reach.
func unlessDamagedFile(err error) error {
	if errors.As(err, new(*fs.PathError)) {
		return err
	}
	return nil
}
