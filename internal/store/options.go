package store

import (
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// NewestFormat is the latest format of parts that this program writes.
const NewestFormat = 3

// Options is what a shard needs to know of its cluster. Its functions must be safe for concurrent use, and may be nil.
type Options struct {
	// Format returns that of new parts: 2 while any node may go back to a program that reads no later one.
	Format func() int
	// Cohorts sets dst[i] to a number that ids[i] shares with the sources that are asked for together with it, if it knows one.
	Cohorts func(ids []model.SourceID, dst []uint64)
	// MayConvert tells whether the disk has room to convert files of so many bytes. Nil means yes.
	MayConvert func(bytes int64) bool
	// HasRoom tells whether it has so many bytes to spare for running totals. Nil means yes.
	HasRoom func(bytes int64) bool
	// SealBefore returns the time before which holes are to stay on disk, and parts closed. Nil means never.
	SealBefore func() int64
	// Horizons returns those of single metrics: by told, pulls ask for nothing earlier, and by due, [Shard.Thin] deletes.
	// There must be none while any node may go back to a program without format 3.
	Horizons func() (told, due Horizons)
	// Recalled returns a horizon, unless that lies in the future and the inventory has an earlier one. It must be quick.
	Recalled func(horizon int64) int64
	// Room is the memory for series that the shard shares with the others of its node. Nil has no limits.
	Room *series.Room
	// VolumeDays is how many days a volume of the index has, if not 16. It is for tests.
	VolumeDays int64
}

// format returns that of new parts. A peer's part of format 3 proves that no node can go back, before the options may know.
func (s *Shard) format() byte {
	if s.options.Format != nil && s.options.Format() == NewestFormat {
		return NewestFormat
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return newestFormatOf(s.parts)
}

func newestFormatOf(parts []*part) byte {
	format := byte(2)
	for _, p := range parts {
		format = max(format, p.format)
	}
	return format
}
