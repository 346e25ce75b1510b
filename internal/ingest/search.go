package ingest

import (
	"context"
	"encoding/json"
	"math"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

const methodSearch = "ingest.search"

type searchRequest struct {
	Shard int
	// Revision is as in [extentsRequest].
	Revision uint64
	Sources  []searched
}

type searched struct {
	ID      model.SourceID
	Life    model.Span
	Dropped []model.Span
}

// Search returns the slots from the first to the last reading of some sources of one machine. It
// sees every fact that was acknowledged on an inventory before the snapshot.
func (s *Service) Search(
	ctx context.Context, snapshot *inventory.Snapshot, searches []catalog.Search,
) (read map[model.SourceID]model.Span, err error) {
	if len(searches) == 0 {
		return nil, nil
	}
	request := searchRequest{Shard: searches[0].Machine.Shard, Revision: snapshot.Revision}
	for _, search := range searches {
		life := model.Span{From: max(search.Start, snapshot.HorizonOf(search.Metric)), To: search.End}
		request.Sources = append(request.Sources, searched{search.ID, life, search.Dropped})
	}
	err = s.askShard(ctx, snapshot, request.Shard, methodSearch, request, &read)
	return read, err
}

func (s *Service) tellSearch(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var request searchRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	shard, err := s.settledAt(ctx, request.Shard, request.Revision)
	if err != nil {
		return nil, err
	}
	read := map[model.SourceID]model.Span{}
	for _, source := range request.Sources {
		if read[source.ID], err = source.search(shard); err != nil {
			return nil, err
		}
	}
	return json.Marshal(read)
}

func (s *searched) search(shard *replica.View) (slots model.Span, _ error) {
	left := s.Life.Intersect(model.Span{To: model.MaxTime})
	if left.Empty() {
		return slots, nil
	}
	reader := new(view.Reader)
	if err := reader.OpenOutlined(shard, []view.Outline{{ID: s.ID, End: s.Life.To}}, left, nil); err != nil {
		return slots, err
	}
	defer reader.Close()
	reach := reader.Timeline(0).Tail().From
	for _, skipped := range append(model.Union(s.Dropped, math.MaxInt), model.Span{From: reach, To: model.Forever}) {
		part := left.Intersect(model.Span{To: min(skipped.From, reach)})
		left.From = max(left.From, skipped.To)
		first, found, err := firstSlot(reader, part)
		if err != nil {
			return slots, err
		} else if !found {
			continue
		}
		if slots.Empty() {
			slots.From = first
		}
		if slots.To, err = reader.ReadTo(0, part); err != nil {
			return slots, err
		}
	}
	return slots, nil
}

// firstSlot returns the beginning of the slot of the first reading that a reader's only source has in a span.
func firstSlot(reader *view.Reader, span model.Span) (_ int64, found bool, _ error) {
	for _, day := range reader.Days() {
		part := span.Intersect(model.Span{From: day, To: day + model.Day})
		if part.Empty() {
			continue
		}
		runs, err := reader.BareRuns(0, part)
		if err != nil {
			return 0, false, err
		} else if len(runs) > 0 {
			return model.Floor(runs[0].Time, runs[0].Period), true, nil
		}
	}
	return 0, false, nil
}
