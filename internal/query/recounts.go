package query

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A node of the last release asks the replicas a second time about a complete cell whose terms have cancelled, since its
// own sums leave bounds that differ. This program has nothing to add to its first reply. So it has that node ask
// another replica, or keep those bounds, which are true. No node asks once [placement.ToldFeatures] are on.
const methodRecount, methodWhole = "query.recount", "query.whole"

// recountRequest names some buckets of the groups of some machines.
type recountRequest struct {
	Doubts []doubt
	Scan   scanRequest
}

type doubt struct {
	Machine uint32
	Buckets []int
}

func (r *recountRequest) code(c *coder) {
	codeList(c, &r.Doubts, func(c *coder, d *doubt) {
		codeNumber(c, &d.Machine)
		codeList(c, &d.Buckets, codeNumber)
	})
	r.Scan.code(c)
}

// serveWhole declines a shortcut. The asker then goes on to a recount.
func (e *Service) serveWhole(context.Context, string, []byte) ([]byte, error) {
	return nil, wire.TooLargef("this node does not look for whole readings")
}

var errNoRecount = errors.New("this node is upgraded, and the one that was asked is not: ask an upgraded node")

func (e *Service) serveRecount(_ context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body recountRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	q, shards := &body.Scan.Question, e.Inventory.Current().Shards
	askerLacks := func(shard int) bool { return shard >= len(shards) || !slices.Contains(shards[shard].Holders(), from) }
	// The doubts about a single machine came from a replica that can recount. An extreme level cannot be infinite.
	if !slices.ContainsFunc(r.Shards, askerLacks) || q.ByMachine() || q.Level && q.Across.Picks() {
		return nil, errNoRecount
	}
	reply := encode(&replyHead{revision: r.Revision})
	for _, d := range body.Doubts {
		for _, bucket := range d.Buckets {
			reply = subanswer.AppendShare(reply, d.Machine, bucket, func(b []byte) []byte { return appendInfiniteCell(b, q.Across) })
		}
	}
	return reply, nil
}

// appendInfiniteCell appends a share that puts a recounted cell beyond the range of float64, where the asker leaves the
// cell as it was. After its start, it has one term by weight and one by time. Each has a key, a count, and two lists of
// floats: the small ones or the extreme, and those that count 2⁶⁴ times.
func appendInfiniteCell(b []byte, across model.Across) []byte {
	extreme := math.Inf(1)
	if across == model.AcrossMin {
		extreme = math.Inf(-1)
	} else if across != model.AcrossMax {
		extreme = 0
	}
	b = binary.AppendUvarint(b, model.Forever)
	for _, key := range [...][2]uint64{{1, 1}, {0, model.Forever}} {
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, key[0]), key[1]), 1)
		for _, f := range [...]float64{extreme, 0x1p1012} {
			b = binary.LittleEndian.AppendUint64(append(b, 1), math.Float64bits(f))
		}
	}
	return b
}
