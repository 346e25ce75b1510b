package scan

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

// A group's cells wait until its last task has ended. A scan with very many keeps them packed meanwhile, as they
// would travel. That is slower, and takes a tenth of the memory.

const (
	mostUnpacked = 1 << 18
	// packedTogether is the fewest cells that a task delivers at a time.
	packedTogether = taskCells / maxTaskSources
)

func (s *scan) packs() bool { return len(s.groups)*s.Buckets > mostUnpacked }

// gatherPacked adds cells to a stretch of some size, from some index on.
func (s *scan) gatherPacked(st *stretch, first, size int, cells []model.Cell) error {
	if st.packed == nil {
		st.packed = make([][]byte, (size-1)/packedTogether+1)
	}
	var room [packedTogether]model.Cell
	var grown int
	for len(cells) > 0 {
		k, at := first/packedTogether, first%packedTogether
		some := room[:min(packedTogether, size-k*packedTogether)]
		if err := s.unpack(some, st.packed[k]); err != nil {
			return err
		}
		n, b := min(len(cells), len(some)-at), st.packed[k][:0]
		s.Across.Merge(some[at:], cells[:n])
		for i := range some {
			b = some[i].Append(b)
		}
		st.packed[k], grown = b, grown+cap(b)-cap(st.packed[k])
		first, cells = first+n, cells[n:]
	}
	return s.growBy(&st.bytes, int64(grown))
}

func (s *scan) unpack(cells []model.Cell, packed []byte) error {
	if clear(cells); packed == nil {
		return nil
	}
	return subanswer.MergeCells(cells, s.Across, packed)
}

// unpackStretch gives a complete stretch of some size its cells.
func (s *scan) unpackStretch(st *stretch, size int) error {
	st.cells = gatheredCells.Get().(*[]model.Cell)
	*st.cells = buffers.Sized(*st.cells, size)
	for k, packed := range st.packed {
		if err := s.unpack((*st.cells)[k*packedTogether:min((k+1)*packedTogether, size)], packed); err != nil {
			return err
		}
	}
	st.packed = nil
	return nil
}

// gatherPackedShare is gatherShare for an additive question.
func (s *scan) gatherPackedShare(g *group, st *levelStretch, share *level.Share) (complete *level.Share, _ error) {
	all := gathered.Get().(*level.Share)
	all.Reset(share.Grid, share.LevelReduction, &st.walked)
	if st.added > 0 {
		if err := all.Receive(st.packed); err != nil {
			return nil, err
		}
	}
	all.Add(share)
	if st.added++; st.added == g.tasks {
		st.packed = nil
		return all, nil
	}
	defer gathered.Put(all)
	defer all.Forget()
	st.packed = all.Append(st.packed[:0], new(level.Merger), math.MaxInt64)
	return nil, s.growBy(&st.bytes, int64(cap(st.packed))-st.bytes)
}
