package query

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

func TestARecountIsLeftToTheAskerIfItHasTheShard(t *testing.T) {
	body := goldentest.Full[recountRequest]()
	goldentest.Compare(t, "recount-request", "1", append([]byte(methodRecount), encode(body)...))
	body.Scan.Question.Across = model.AcrossSum
	c := newCluster(t, 5)
	for _, asker := range c.nodes {
		reply, err := c.nodes[0].serveRecount(t.Context(), asker.name, encode(&request{Shards: []int{0}}, body))
		if holds := slices.Contains(c.latest().Shards[0].Holders(), asker.name); holds != (err != nil) {
			t.Fatalf("%s got %v", asker.name, err)
		} else if holds {
			continue
		}
		var set subanswer.Set
		shares, err := decode(reply, new(replyHead))
		must(t, err)
		must(t, set.Decode(shares))
		goldentest.Compare(t, "recount", "2", set.Groups[0].Data)
	}
}
