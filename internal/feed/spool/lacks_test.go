package spool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// A relay finds out that a stream's samples were lost only after it has declared the stream from a later sample.
func TestLostFirstSamplesLeaveAHoleInEveryTerm(t *testing.T) {
	t.Parallel()
	const slot = 1000
	target := func(metric string) client.Stream {
		return client.Stream{Period: slot, Target: &client.Target{Labels: map[string]string{"job": "node"}, Profile: []client.Rule{{Metric: metric}}}}
	}
	type streams = map[string]client.Stream
	// Terms begin 10 slots apart. Samples are due from a slot on, and want has how many sources lack each term's last slot.
	for name, story := range map[string]struct {
		terms []streams
		due   int64
		want  []int64
	}{
		"ended terms lack the stream": {[]streams{{"load": {Period: slot}}, {}, {}, {}}, 15, []int64{0, 1, 1, 1}},
		"a target has given it up":    {[]streams{{"target/node": target("jobs")}, {"target/node": target("load")}, {}}, 25, []int64{1, 0, 1}},
		"it was due before that":      {[]streams{{"target/node": target("jobs")}, {"target/node": target("load")}, {}}, 5, []int64{1, 1, 1}},
		"it was a stream before that": {
			[]streams{{"jobs": {Period: slot}, "load": {Period: slot}}, {"target/node": target("jobs")}, {"target/node": target("load")}, {}}, 35,
			[]int64{1, 1, 0, 1},
		},
	} {
		for _, mayBackdate := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", backdating ", mayBackdate), func(t *testing.T) {
				t.Parallel()
				waittest.InVirtualTime(t, func(t *testing.T) {
					must := func(err error) {
						t.Helper()
						if err != nil {
							t.Fatal(err)
						}
					}
					archive := feedtest.StartSecured(t)
					if !mayBackdate {
						feedtest.ForbidBackdating(t, archive.Admin)
					}
					origin := model.Floor(time.Now().UnixMilli(), slot) - 60*slot
					at := func(slots int64) *int64 { return new(origin + slots*slot) }
					declare := func(entry client.Machine) {
						entry.Name = "n1"
						_, err := archive.Admin.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
						must(err)
					}
					declare(client.Machine{Site: "ayr", Start: at(0), Streams: story.terms[0]})
					if story.terms[0]["jobs"].Period != 0 {
						declare(client.Machine{Streams: streams{"jobs": {End: at(10)}}})
					}
					for i, added := range story.terms[1:] {
						declare(client.Machine{Term: i + 2, Since: at(int64(i+1) * 10), Streams: added})
					}
					f := feedtest.Forward(t, config(t.TempDir(), false), archive.Writer)
					update := func(do func(*spool.Tx, *spool.Source)) {
						must(f.Update(func(tx *spool.Tx) {
							source, _ := tx.Source("n1", "jobs", slot)
							do(tx, source)
						}))
					}
					update(func(tx *spool.Tx, source *spool.Source) {
						tx.Restart(source, *at(60))
						must(tx.Take(source, *at(60), 40))
					})
					time.Sleep(10 * time.Second)
					update(func(tx *spool.Tx, source *spool.Source) { tx.Due(source, *at(story.due)) })
					time.Sleep(time.Minute)
					for i, want := range story.want {
						last := int64(i)*10 + 9
						answer, err := archive.Admin.Query(t.Context(), client.Query{Metric: "jobs", From: *at(last), To: *at(last + 1)})
						var got int64
						if err == nil && len(answer.Series) > 0 {
							got = answer.Series[0].Missing[0]
						} else if !client.HasCode(err, client.CodeNoMatch) {
							must(err)
						}
						if got != want {
							t.Errorf("term %d lacks %d readings, want %d", i+1, got, want)
						}
					}
				})
			})
		}
	}
}
