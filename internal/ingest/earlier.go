package ingest

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// During an upgrade, a node with the second set of features asks these of a replica before it saves a fact without a
// hold. This program only answers them.
const (
	methodRevision = "ingest.revision"
	methodHoles    = "ingest.holes"
)

// tellRevision returns a revision with every change that has been acknowledged.
func (s *Service) tellRevision(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var id int
	if err := json.Unmarshal(payload, &id); err != nil {
		return nil, err
	}
	shard, err := s.passBarrier(ctx, id)
	if err != nil {
		return nil, err
	}
	return json.Marshal(max(shard.Revision, s.inventory.Current().Revision))
}

func (s *Service) passBarrier(ctx context.Context, id int) (*replica.View, error) {
	if !s.origin.serving(id) {
		return nil, errors.New("node " + s.transport.Name() + " is behind")
	}
	shard := &(*s.origin.replica.Load()).Barrier(ctx, []int{id})[0]
	return shard, shard.Err
}

// holesOf asks for the holes of a source that some spans or facts touch.
type holesOf struct {
	Source model.SourceID
	Life   model.Span
	Facts  []byte // as [codec.AppendFacts] writes them
	Spans  []model.Span
}

func (s *Service) tellHoles(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var request struct {
		Shard   int
		Sources []holesOf
	}
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	shard, err := s.passBarrier(ctx, request.Shard)
	holes := make([][]model.Hole, len(request.Sources))
	for i := 0; i < len(holes) && err == nil; i++ {
		holes[i], err = request.Sources[i].find(shard)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(holes)
}

func (h *holesOf) find(shard view.Shard) ([]model.Hole, error) {
	if h.Spans == nil {
		facts, err := new(codec.FactBuffer).Decode(h.Facts)
		if err != nil {
			return nil, err
		}
		for _, f := range facts {
			known := f.Known()
			if f.Kind == model.Mark { // it closes the slot before it, unless its epoch begins with it
				known.From = max(f.Time-f.Period, f.Epoch)
			}
			h.Spans = append(h.Spans, model.Span{From: known.From, To: known.To})
		}
	}
	return view.ListedIn(shard, h.Source, h.Life, model.Union(h.Spans, len(h.Spans)))
}
