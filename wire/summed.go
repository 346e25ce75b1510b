package wire

import (
	"cmp"
	"slices"
)

// Summed says that each reading of a stream is a sum of series, which had labels that the archive does not keep.
// A question that would need them is refused, and so is one that takes the sum for a counter.
type Summed struct {
	// Labels has the names of the series' labels. A question may use one only if the machine has it too.
	// [AnyLabel] among them says that there may have been others.
	Labels []string `json:"labels"`
	// Mixed has those of them in which the parts of one sum have differed. No question may use them.
	Mixed []string `json:"mixed,omitempty"`
	// Complete says that there have been no others, whatever [AnyLabel] says. Without Labels, the stream is no sum.
	Complete bool `json:"complete,omitzero"`
}

// AnyLabel stands for labels that nobody has recorded.
const AnyLabel = "*"

// LooksRelayed tells whether a stream has an interval such as a relay declares. It may then be a sum, unless its list says otherwise.
func LooksRelayed(period, interval int64) bool { return period < interval && interval <= 10*period }

// SummedFeatures is the least [Times.Features] with which an archive takes a [Summed].
const SummedFeatures = 3

// MaxSummed is the most labels that a stream may have summed away.
const MaxSummed = 256

// With returns what two declarations say together, and whether that is more than the first, which may be nil.
func (s *Summed) With(other *Summed) (_ *Summed, more bool) {
	if other == nil {
		return s, false
	}
	own := *cmp.Or(s, new(Summed))
	union := func(lists ...[]string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	}
	both := Summed{Labels: union(own.Labels, other.Labels, other.Mixed), Mixed: union(own.Mixed, other.Mixed)}
	both.Complete = own.Complete || other.Complete
	if len(both.Labels)+len(both.Mixed) == len(own.Labels)+len(own.Mixed) && both.Complete == own.Complete {
		return s, false
	}
	return &both, true
}

// SiteSpool names the spool of a relay that adds up series. The archive keeps the first of each site, and refuses any
// other as a conflict. That tells a relay whether a spool before its own may have taken some parts of its sums.
type SiteSpool struct {
	Site string `json:"site"`
	ID   string `json:"id"`
}
