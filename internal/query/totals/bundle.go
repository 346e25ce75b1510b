package totals

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Reports on months would mostly wait for memory to bring the counts of each day. So every few days have theirs added up once.

// bundleDays is how many days that is. The number of the first is a multiple of it.
const bundleDays = 8

// bundle adds up the counts of consecutive records with the same lanes. The first keeps it. It names the records and does not
// hold them, so it is simply of no use once any has been replaced.
type bundle struct {
	of     [bundleDays]uint64
	counts []byte // as codes of four bytes
}

// bundling is what a record keeps for bundles.
type bundling struct {
	serial atomic.Uint64 // 0 until a bundle has named it
	bundle atomic.Pointer[bundle]
}

var serials atomic.Uint64

func (r *record) beginsBundle() bool { return r != nil && r.midnight%(bundleDays*model.Day) == 0 }

// bundleBytes returns the memory that a record's bundle may take.
func (r *record) bundleBytes() int {
	if !r.beginsBundle() {
		return 0
	}
	return 8*bundleDays + 4*len(r.counts)
}

// bundled returns the counts of the bundle with which some consecutive records begin, or nil unless that lies inside a span.
func bundled(records []*record, span model.Span) []byte {
	first := records[0]
	if !first.beginsBundle() || span.From >= first.midnight || first.midnight+bundleDays*model.Day >= span.To {
		return nil
	}
	records = records[:bundleDays]
	known := first.bundle.Load()
	if known != nil && slices.EqualFunc(records, known.of[:], func(r *record, serial uint64) bool { return r != nil && r.serial.Load() == serial }) {
		return known.counts
	}
	if slices.ContainsFunc(records, func(r *record) bool { return r == nil || r.lanes != first.lanes }) {
		return nil
	}
	made, sums := new(bundle), make([]int32, len(first.counts))
	for i, r := range records {
		r.serial.CompareAndSwap(0, serials.Add(1))
		made.of[i] = r.serial.Load()
		vector.AddCounts(sums, r.counts)
	}
	made.counts, _ = binary.Append(nil, binary.LittleEndian, sums) // which cannot fail for numbers
	first.bundle.Store(made)
	return made.counts
}

// prefetchCounts asks memory for the counts that will be needed of some consecutive records.
func prefetchCounts(records []*record, span model.Span) {
	for i := 0; i < len(records); i++ {
		r := records[i]
		if r == nil {
			continue
		}
		known := r.bundle.Load()
		if known != nil && r.midnight > span.From && i+bundleDays < len(records) {
			vector.Prefetch(known.counts)
			i += bundleDays - 1
		} else {
			vector.Prefetch(r.counts)
		}
	}
}
