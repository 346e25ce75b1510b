package query

import (
	"math"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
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

func TestARecountOfAnExtremeLevelGetsItsSteps(t *testing.T) {
	c := newCluster(t, 5)
	for name, values := range map[string][]float64{"a": {9, 1e17, -1e17, 1}, "b": {9, 5, -2e17, 2}, "other": {9, 2e17, 9, 9}} {
		m := held(name, "site", minute, 1, math.Inf(-1), math.Inf(1))
		m.Labels = map[string]string{"kind": name[1:]}
		c.declare(m)
		run := c.run(name, 1, 4, 0)
		run.Values = values
		c.save(run)
	}
	snapshot, member := c.latest(), c.source("a").Machine
	snapshot.Features = placement.ToldFeatures - 1
	r := hours(1)
	r.From, r.To, r.Step, r.Over, r.Across, r.By = start-2*minute, start+4*minute, 3*wire.Minute, "", "max", []string{"kind"}
	q, err := r.question()
	must(t, err)
	body := &recountRequest{[]doubt{{member.ID, []int{1}}}, scanRequest{Question: *q, Metric: r.Metric, Slices: []uint32{member.Slice}, Sole: true}}
	shard := snapshot.Select(r.Metric, nil)[0].Slice.Shard
	holder := c.node(snapshot.Shards[shard].Holders()[0])
	reply, err := holder.serveRecount(t.Context(), "stranger", encode(&request{Revision: snapshot.Revision, Shards: []int{shard}}, body))
	must(t, err)
	shares, err := decode(reply, new(replyHead))
	must(t, err)
	var set subanswer.Set
	must(t, set.Decode(shares))
	if len(set.Groups) != 1 || set.Groups[0].Machine != member.ID || set.Groups[0].First != 1 {
		t.Fatalf("got %+v", set.Groups)
	}
	want := []byte{0}
	for i, v := range []float64{1e17, -1e17, 2} {
		want = appendTerm(want, uint64(start+int64(i+1)*minute), uint64(start+int64(i+2)*minute), v, 0)
	}
	if got := set.Groups[0].Data; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
