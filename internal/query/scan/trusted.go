package scan

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// A scan reads facts that are newer than its inventory. One without a hold may have had its time declared unaware in
// between, and would then claim false pauses. So the scan goes by the newest doubts that its node has, and notes the
// time that it has trusted, since even those may lag behind the facts.

// trusted is the time in which a scan has believed facts of sources with a shortened hold.
type trusted struct {
	mu    sync.Mutex
	spans map[model.SourceID][]model.Span
}

const (
	trustedSourceBytes = 96
	spanBytes          = int64(unsafe.Sizeof(model.Span{}))
)

func doubtedIn(snapshot *inventory.Snapshot, id model.SourceID) []model.Span {
	if m := snapshot.MachineByID(id.Machine()); m != nil {
		if source, ok := m.Source(id.Metric()); ok {
			return source.Doubted()
		}
	}
	return nil
}

// doubtedByNow returns the spans in which a source's pauses are doubted. The source must be open already.
func (in *Input) doubtedByNow(source *catalog.Source) []model.Span {
	planned := source.Doubted()
	if in.Latest == nil {
		return planned
	}
	if latest := doubtedIn(in.Latest(), source.ID); !slices.Equal(latest, planned) {
		return model.Union(slices.Concat(planned, latest), math.MaxInt)
	}
	return planned
}

// noteTrusted notes the time of a window that is neither doubted nor in a hole.
func (in *Input) noteTrusted(id model.SourceID, window model.Span, doubted []model.Span, holes []model.Hole) error {
	unknown := slices.Clone(doubted)
	for _, h := range holes {
		unknown = append(unknown, h.Span())
	}
	var spans []model.Span
	for _, span := range view.Common(model.Union(unknown, math.MaxInt), []model.Span{window}) {
		if window.From < span.From {
			spans = append(spans, model.Span{From: window.From, To: span.From})
		}
		window.From = span.To
	}
	if !window.Empty() {
		spans = append(spans, window)
	}
	if len(spans) == 0 {
		return nil
	}
	if err := in.Memory.TryGrow(trustedSourceBytes + int64(cap(spans))*spanBytes); err != nil {
		return err
	}
	in.trusted.mu.Lock()
	defer in.trusted.mu.Unlock()
	if in.trusted.spans == nil {
		in.trusted.spans = map[model.SourceID][]model.Span{}
	}
	in.trusted.spans[id] = spans
	return nil
}

// HasTrusted tells whether a finished scan has believed any fact of a source with a shortened hold.
func (in *Input) HasTrusted() bool { return len(in.trusted.spans) > 0 }

// DoubtedIn tells whether an inventory doubts some time that a finished scan has trusted.
func (in *Input) DoubtedIn(snapshot *inventory.Snapshot) bool {
	for id, spans := range in.trusted.spans {
		if len(view.Common(spans, doubtedIn(snapshot, id))) > 0 {
			return true
		}
	}
	return false
}
