package wire

import "github.com/lacuna-archive/lacuna/model"

// Outlines is the reply to GET /v1/backup/outlines. Readings arrive only in holes, so two outlines of a source tell
// which it has gained in between.
type Outlines struct {
	// Series is [Receipt.Series]. Outlines of different series cannot be compared.
	Series  string    `json:"series"`
	Sources []Outline `json:"sources"`
}

// Outline is one state of a source's holes as they are stored: uncorrected, not cut to its life, and with empty tails.
type Outline struct {
	Machine string `json:"machine"`
	Term    int    `json:"term"`
	// ID stays the same when the machine is renamed, or its terms are renumbered.
	ID     uint64 `json:"id,string"`
	Period int64  `json:"period"`
	// Digest is the sum of [model.Hole.Digest] over the holes that end after the request's from, and by its to.
	Digest uint64 `json:"digest,string"`
	// Holes has the later ones but the last, as [model.AppendHoles] packs them.
	Holes []byte `json:"holes,omitempty"`
	Last  Tail   `json:"last"`
}

// LastHole returns the endless tail.
func (o *Outline) LastHole() model.Hole {
	return model.Hole{Epoch: o.Last.Epoch, From: o.Last.From, To: model.Forever, Before: o.Last.Seq}
}

// ListHoles replaces the gaps and tails of a report.
func (r *Report) ListHoles(holes []model.Hole) {
	r.Gaps, r.Tails = r.Gaps[:0], r.Tails[:0]
	for i := range holes {
		switch h := &holes[i]; {
		case !h.IsTail():
			r.Gaps = append(r.Gaps, Gap{}) // field by field: copying a literal stalls on its fresh stores
			g := &r.Gaps[len(r.Gaps)-1]
			g.Epoch, g.First, g.Last, g.From, g.To = h.Epoch, h.Before+1, h.Before+h.Count, h.From, h.To
		case h.To == model.Forever:
			r.Tails = append(r.Tails, Tail{Epoch: h.Epoch, Seq: h.Before, From: h.From})
		default:
			r.Tails = append(r.Tails, Tail{Epoch: h.Epoch, Seq: h.Before, From: h.From, To: h.To})
		}
	}
}
