package ingest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	methodExtents = "ingest.extents"
	// extentsPatience is how long one replica gets, and extentsRounds how often each is asked.
	extentsPatience = 3 * time.Second
	extentsRounds   = 20
)

type extentsRequest struct {
	Shard int
	// Revision must be on the disks of both replicas before their barrier. A write that was acknowledged without
	// it was then settled on one of the two before.
	Revision uint64
	Now      int64
	Horizon  int64
	Sources  []model.SourceID
	// Ends has the end of each source. What lies beyond it is hidden already, and so is not ahead.
	Ends map[model.SourceID]int64
}

// Extents returns how far the facts of some sources of one machine reach, as seen from a time. It sees every
// fact that was acknowledged on an inventory before the snapshot.
func (s *Service) Extents(
	ctx context.Context, snapshot *inventory.Snapshot, sources []inventory.Source, now int64,
) (extents map[model.SourceID]inventory.Extent, err error) {
	if len(sources) == 0 {
		return nil, nil
	}
	request := extentsRequest{Shard: sources[0].Machine.Shard, Revision: snapshot.Revision, Now: now, Horizon: snapshot.Horizon}
	request.Ends = map[model.SourceID]int64{}
	for _, source := range sources {
		request.Sources, request.Ends[source.ID] = append(request.Sources, source.ID), source.End
	}
	payload, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	err = errors.New("none answers")
	for round := 0; round < extentsRounds && ctx.Err() == nil; round++ {
		for _, node := range snapshot.Shards[request.Shard].Holders() {
			if !s.transport.Healthy(node) {
				continue
			}
			var reply []byte
			if reply, err = s.askExtents(ctx, node, payload); err == nil {
				return extents, json.Unmarshal(reply, &extents)
			}
		}
		_ = sleep.For(ctx, retryPause) // the loop tests ctx
	}
	return nil, shardUnavailable(request.Shard, err.Error())
}

func (s *Service) askExtents(ctx context.Context, node string, payload []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, extentsPatience)
	defer cancel()
	return s.transport.Call(ctx, node, peer.Query, methodExtents, payload)
}

func (s *Service) tellExtents(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var request extentsRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	if !s.origin.serving(request.Shard) || s.inventory.Durable() < request.Revision {
		return nil, errors.New("node " + s.transport.Name() + " is behind")
	}
	view := (*s.origin.replica.Load()).Barrier(ctx, []int{request.Shard})[0]
	if view.Err == nil && view.Revision < request.Revision {
		return nil, errors.New("node " + view.Peer + " is behind")
	}
	extents := map[model.SourceID]inventory.Extent{}
	for _, id := range request.Sources {
		var err error
		if extents[id], err = request.extentOf(&view, id); err != nil {
			return nil, err
		}
	}
	return json.Marshal(extents)
}

func (r *extentsRequest) extentOf(view *replica.View, id model.SourceID) (extent inventory.Extent, _ error) {
	past := model.Span{From: max(r.Horizon, 0), To: r.Now + 1}
	present := r.Now + inventory.SoonAfter
	reader, err := view.Read([]model.SourceID{id}, model.Span{From: past.From, To: present})
	if err != nil {
		return extent, err
	}
	defer reader.Close()
	if err := reader.EndAt(0, cmp.Or(r.Ends[id], inventory.NoEnd)); err != nil {
		return extent, err
	}
	timeline := reader.Timeline(0)
	period := timeline.Period()
	if period == 0 {
		return extent, nil
	}
	// The present slot is over only by a reading that has come to pass. A mark or a later reading would keep the true one out.
	soon := model.Floor(present, period)
	if taken, err := reader.Count(0, model.Span{From: max(soon, past.From), To: present}); err != nil {
		return extent, err
	} else if taken > 0 {
		soon += period
	}
	extent.Ahead = timeline.Tail().From > soon
	if next := timeline.After(soon); next.From <= soon {
		extent.Kept, extent.Claims = next.From, !next.IsTail()
		return extent, nil
	}
	// Readings or a pause run from the past into the future, so the pause after the last reading so far is in doubt.
	extent.Kept, extent.Claims = model.Floor(past.From, period), true
	for _, day := range slices.Backward(reader.Days()) {
		runs, err := reader.Runs(0, past.Intersect(model.Span{From: day, To: day + model.Day}))
		if err != nil || len(runs) > 0 {
			for i := range runs {
				extent.Kept = runs[i].Known().To
			}
			return extent, err
		}
	}
	return extent, nil
}
